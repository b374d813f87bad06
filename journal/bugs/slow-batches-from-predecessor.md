# Batches that only the replaced directory held returned slowly

Suspected by a reader of the code (a model), and reproduced in a unit test. Fixed.

**Symptom and cause.** `BatchFetcher` searches for 64 batches at a time, and each search waited its own 2 s before it read the replaced
directory. A thousand batches took over 30 s.

**Fix.** The first search that times out starts one pass over the directory, which serves all searches. It has no cost.

**Test.** `DeliveryTest.recoversAllBatchesOfTheReplacedDirectoryAfterOneTimeout`.
