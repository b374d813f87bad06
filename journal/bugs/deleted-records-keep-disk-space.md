# Deleted or shortened large records keep their disk space

**Open.** No fix has been tried.

**Found by.** An independent tester (a model). 100 s after 2,400 records of 60,000 bytes were deleted, a state of 4.6 MiB still had 197 MiB of files.

**Cause.** `MergePolicy.isFullMergeDue` counts a tombstone as the oldest run's average row, and an overwrite as its new size. The space returns only once new writes reach a quarter of the old size.

**Fix to try.** Store in each run the bytes that it supersedes. The manifest is replicated state, so the store must first learn the active version's rules, which only the executor knows.

**Test.** `MergePolicyTest.freesLargeValuesThatShortOnesHaveReplaced` is expected to fail.
