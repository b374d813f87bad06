# Exits on a disk with a few free inodes counted as crashes

**Found by.** An independent tester (a model), on real hosts: `reproductions/fixes-of-disks/last-inodes-make-suspects`.

**How it showed.** With 1 to 4 free inodes on each disk, exits with ENOSPC were `DOWN:CRASHED`. Up to 6 slots raised `crash_loop`, and a correct slot was excluded and rebuilt. No data was lost.

**Cause.** The [check for inodes](missing-inodes-count-as-crashes.md) created one file, but a replica's start and a checkpoint need several.

**Fix.** The check creates 32 files, and deletes them. A disk that refuses one counts as full.

**Not tried.** A check at each exit. The event loop must not wait for the disk, so it would delay the report of every crash. The first exit after the inodes have run out therefore still counts as a crash.
By reading, so does an exit of a replica that needs more than 32 inodes at once and frees them before the next check.

**Cost.** 32 empty files at each start, without a sync of their own. With fewer than 32 free inodes, the check takes them all for a moment each second, so another write may fail then.

**Test.** `HostFaultTest.diskWithoutInodesHasNoFreeSpace`, which failed before. It had required that one free inode suffices. It now requires that 1 to 31 do not, and that 32 do.
The script had shown the bug in 2 of the tester's 3 runs. It passed in 2 of 2 with the fix: each slot had 1 crash, and the other 28 and 56 exits were `DISK_FULL`.
