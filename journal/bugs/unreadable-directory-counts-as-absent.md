# An unreadable replica directory counted as absent

**Found by.** An independent tester (a model), by reading. A unit test reproduced the wrong answer. No loss was shown on a real cell.

**How it would show.** After a restore, a directory that the log assigns to a rebuild may hold the shard's only copy, and `WipeDeferral` keeps it. A read error of its inode at that decision let the wipe proceed.

**Cause.** `ReplicaDirectories.hasDirectory` used `Files.exists`, which is false after any error.

**Fix.** Only ENOENT counts as absence.

**Cost.** The wipe of an unreadable directory waits for a running quorum, like that of a readable one.

**Test.** `HostFaultTest.unreadableDirectoryCountsAsPresent`, which failed before. `WipeDeferralTest` covers the rule.
