# Sealing gave root a file that the predecessor could still write

Found by an independent tester (a model). Fixed, but for one race, which is **open**.

**Symptom.** A predecessor kept a file with a state file's name open during a rebuild. Root became its owner, and no quota limited the predecessor's `fallocate`.

**Cause.** `seal.pl` changed the owner before it took the lease and checked its limits, and never changed it back.

**Fix.** The lease and the limits come first. A file that is not linked after all, or whose link is replaced or deleted, goes back to the predecessor before its lease ends and admits a late writer.
One inode is leased under one name only: otherwise the deletion of a junk name would return a file that is in use.

The script's deadlines now use a monotonic clock. By reading, a backward step of the wall clock could admit a writer before the successor was killed. That has no test.

**What remains.** An `open` that passed its permission check before the seal, and stays preempted within the kernel until the successor has exited, gets a file of root. The next launch replaces that file by a copy and
gives it back, and the monitor counts it throughout. A test cannot stop a thread between those two steps of one system call, so `SealTest` stands in for it by lifting the file's mode for one `open`. These fixes were weighed on paper, and not built:

| option | why not |
| --- | --- |
| Give the files back when the successor exits. | They are still linked into its directory, so the predecessor could change what the next launch has verified. |
| First unlink or copy them. | Unlinking can lose the last copy. Copying needs the whole state's space, also after an exit for a full disk. Neither runs if the script is killed with its sandbox. |
| Kill the predecessor when a successor exits. | A faulty image would then remove a correct member. |
| Hold the leases until the predecessor has ended. | The script ends with its successor's sandbox, so a process outside it would have to hold them, through every restart of the host. |
| Use group quotas, since a sealed file keeps its group. | That closes the gap, but every deployment would have to set up its quotas again. |

**Cost.** None.

**Tests.** `SealTest.leavesEachFileThatItDoesNotLinkToThePredecessorsQuota`, `admitsALateWriterOnlyToAFileOfThePredecessor` and `linksAFileUnderOneNameOnly`, which failed before. The test kernel has no quotas, so they judge the owner.
`admitsALateWriterOnlyToAFileOfThePredecessorAfterTheSuccessorsExit` is expected to fail.

**The attacker of `FileTamperingTest`** waited for each file's own sealing. A file with a writer is now never sealed, so it truncated none, and the test's control failed.
It now attacks those files once any other is sealed. The test itself is unchanged.
