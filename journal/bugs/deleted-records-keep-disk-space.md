# Deleted or shortened large records kept their disk space

**Found by.** An independent tester (a model). 100 s after 2,400 records of 60,000 bytes were deleted, a state of 4.6 MiB still had 197 MiB of files.

**Cause.** `MergePolicy.isFullMergeDue` counts a tombstone as the oldest run's average row, and an overwrite as its new size. The space returned only once new writes reached a quarter of the old size.

**Fix.** While the application's rows are 8 MiB below their peak, at each checkpoint the executor gives the store the size of the application's rows and the shared streams, which are replicated counts. A merge of all runs starts if the files exceed 1.8 times that by 30 MiB,
and a quarter of them are large values. A second merge copies the last values out of sparse files. The manifest is replicated, so this needs the [revised rules](../rules-of-a-version.md).

**Rejected.** Storing the superseded bytes in each run changes the manifest's format. Counting each newer row as a large value would merge a mixed state at every checkpoint.

**What failed.** Without the condition on the peak, every group read its streams' headers at each checkpoint. That changed the simulator's timing, and a distant joiner needed 20.1 s, against a limit of 20.

**Cost.** Stored replies and outboxes are not counted. A shrunken group in which they exceed that margin merges all runs after each checkpoint with a write. Such a merge copies no value of a dense file.
A shard without any entry takes no checkpoint, so its second merge waits for the next rebuild or message.

**Tests.** `MergePolicyTest.freesLargeValuesThatShortOnesHaveReplaced`, which was expected to fail and now passes the live size, `idleGroupFreesFilesThatKeepOneOfTheirValues`
and `idleGroupStopsMergingAlthoughItsLiveBytesAreUnderestimated`; `StateQuotaTest.liveBytesAreKnownOnlyAfterDeletionsUnderTheRevisedRules`.
The original script passed on 7 real hosts, with 39 MiB of files, before the condition on the peak was added.
