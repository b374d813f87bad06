# Exits on a disk without inodes counted as crashes

**Found by.** An independent tester (a model), on real hosts: the exits raised `crash_loop`, which makes a slot a suspect.

**Cause.** The wormhole judged a full disk by its free bytes alone.

**Fix.** The JDK cannot count inodes, so each start of a replica creates [32 files](last-inodes-make-suspects.md), off the event loop. After ENOSPC the disk counts as full until a [repeated check](free-inodes-are-noticed-late.md) succeeds.
The first exit still counts as a crash, and it takes three to make a suspect.

**Not traced.** In that run one wormhole also kept exiting.

**Cost.** The files are created and deleted at each start.

**Test.** `HostFaultTest.diskWithoutInodesHasNoFreeSpace`, which failed before. The tester's run was not repeated.
