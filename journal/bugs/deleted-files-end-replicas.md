# Deleting the files while a table was written ended every replica

**Found by.** An independent tester (a model), on 7 real hosts. 2 of 6 deletions lost the shard's whole state.

**Cause.** A finished file was closed, renamed and opened again by name. If it had been deleted, the replica exited before the next check for deleted files, and its descriptors were the last copy.
All members write the same table at the same time.

**Fix.** A file stays open until it is open under its final name. A rename or a reopening first restores a deleted file from its descriptor. Any other failure restores all deleted files before the exit.

**The same mistake elsewhere.** An interrupted restore of a batch segment leaves `batches-N.tmp`. The next incarnation used it as a segment, and the next restore of `batches-N` overwrote it. It is now renamed at the start.

**Cost.** A rename searches the process's open files.

**Tests.** `DeletedFilesTest`, and `SegmentedBatchLogTest.keepsTheBatchesOfAnInterruptedRestoreThroughTheNextOne`. The restore before an exit has no test.
