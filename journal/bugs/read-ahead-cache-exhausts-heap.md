# The caches of the read-ahead instance exhausted the heap

**Found by.** An independent tester (a model), as a regression of [the fix for the training run's reloads](kotlin-application-reloads.md). No release had it.

**How it showed.** An application put 16 KiB for each message in a `WeakHashMap`. At 1,000 updates/s on state outside the page cache, all 7 replicas ended
with `OutOfMemoryError` after 49 to 60 s, in 2 of 2 runs.

**Cause.** `MeteredApplication.resetFields` kept the instance for local calls until its 64th failed reset. Read prediction calls that instance for nearly every
message while reads reach the device, and an application's weak references are strong, so its cache grew for 64 checkpoints.

**Fix.** The local instance is dropped whenever its reset fails.

**Cost.** An application that cannot be reset in place needs a second load at each checkpoint while reads are predicted. Only one instance is loaded in advance,
so a call can wait for the second. The delay was not measured.

**Test.** `InstanceReplacementTest.releasesTheCacheOfTheLocalInstanceAtEachCheckpoint`. The tester's run on a real cell was not repeated.
