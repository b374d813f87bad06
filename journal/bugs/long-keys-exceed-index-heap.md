# The indexes of long keys exceeded their part of the heap

**Found by.** An independent tester (a model), from reading. Measured in a unit test; no shard was filled.

**Cause.** The heap allowed a 16th of the state for indexes. Keys of 256 bytes that differ only at their end take 8 to 10.3%, since a block's separator is then a whole key, and replaced rows add a quarter.
A shard of several full groups with such keys would exhaust every replica's heap.

**Fix.** The heap's limit allows a seventh.

**Cost.** The limit rises by 411 MiB for each group of 5 GiB. The heap grows only with its live data, and the host's limits on memory are unchanged.

**What remains.** A merge of all runs holds the indexes of its inputs until two more checkpoints have committed. That peak was not measured.

**Tests.** `MergePolicyTest.indexesOfTheLongestKeysTakeAboutATenthOfTheState` and `ResourceLimitsTest.heapHoldsTheIndexesOfAFullShardWithTheLongestKeys`.
