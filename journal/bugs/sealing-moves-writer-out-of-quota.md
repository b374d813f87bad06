# Sealing gave root a file that the predecessor could still write

Found by an independent tester (a model). Fixed.

**Symptom.** A predecessor kept a file with a state file's name open during a rebuild. Root became its owner, and no quota limited the predecessor's `fallocate`.

**Cause.** `seal.pl` changed the owner before it took the lease and checked its limits, and never changed it back.

**Fix.** The lease and the limits come first. A file that is not linked after all, or whose link is replaced or deleted, goes back to the predecessor before its lease ends and admits a late writer.
One inode is leased under one name only: otherwise the deletion of a junk name would return a file that is in use.

The script's deadlines now use a monotonic clock. By reading, a backward step of the wall clock could admit a writer before the successor was killed. That has no test.

**What remains.** An `open` that passed its permission check before the seal, and stays preempted within the kernel until the successor has exited, gets a file of root. The next launch replaces that file by a copy and
gives it back, and the monitor counts it throughout.

**Cost.** None.

**Tests.** `SealTest.leavesEachFileThatItDoesNotLinkToThePredecessorsQuota`, `admitsALateWriterOnlyToAFileOfThePredecessor` and `linksAFileUnderOneNameOnly`, which failed before. The test kernel has no quotas, so they judge the owner.

**The attacker of `FileTamperingTest`** waited for each file's own sealing. A file with a writer is now never sealed, so it truncated none, and the test's control failed.
It now attacks those files once any other is sealed. The test itself is unchanged.
