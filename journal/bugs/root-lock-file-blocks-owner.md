# Root's lock file locked the directory's owner out

Found by an independent tester (a model) of [the new lock](concurrent-adds-drop-group.md). It also saw `upgrade` refuse a directory that `init` was changing, instead of waiting.

**Cause.** The file belonged to whoever took the lock first. `init` and `upgrade` took the lock that refuses before the one that waits.

**Fix.** Root gives a lock file the directory's owner, and the lock that waits is taken first.

**Test.** `DirectoryLockTest` and `GridcastCommandTest.upgradeWaitsBeforeItTakesTheLockOfInit`.
