# A crafted directory could occupy its successor

Suspected by a reader of the code (a model), and reproduced in unit tests. Fixed.

**Symptom and cause.** The first batch that no peer supplied made the ordering thread read and index up to 2 GiB of the replaced directory in
one call, with an object for each 512 bytes, and keep its files open. A missing node queued one task for each 64 MiB of `state.dat`, ahead of
the tasks that store the peers' nodes. Forged headers make each such task hash a thousand times its size.

**Fix.** `PredecessorScanner` searches batch files in steps of 4 MiB, failed hashes included. It verifies only missing batches, keeps no index,
and pauses while the peers supply batches. The scan of `state.dat` takes one worker, and ends with the restore.

**Rejected.** A limit on the failed hashes of `NodeRecords.scanRecords`, or on the files read. Stale headers and clients' values look like forged
ones, so a limit could hide a correct directory's last copy.

**Cost.** A correct predecessor's `state.dat` is scanned by one thread instead of several, which only a last resort needs.

**Tests.** `PredecessorScanTest`, and two in `SegmentedBatchLogTest`: `forgedHeadersCountTowardTheStepAndHideNoBatch`, and
`scansAPredecessorOfAnySizeInBoundedSteps`, which replaces a test of the limit on the files read.

**The index.** It takes up to 128 bytes of direct memory for each valid record of `state.dat`, so about 3 GiB of 512-byte records would end a successor whose peers were
silent for 5 s. The scan now indexes at most one record for each 300 bytes of the heap limit, 2.6 million by default. A restore needs a second index, so a correct state with
more nodes would hardly fit either. `PredecessorScanTest.predecessorFileWithManyRecordsDoesNotExhaustTheMemory` shows it with a heap of 32 MiB, and failed before.
