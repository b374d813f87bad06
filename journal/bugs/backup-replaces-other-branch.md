# A scheduled backup replaced the only copy of another branch

**Found by.** An independent tester (a model), on a real cell.

**How it showed.** Restored disks forked the log, and the new branch was backed up to a second path. The operator later restored the first path. The next scheduled backup to the second
path exited with 0, and deleted the only copy of that branch's confirmed writes.

**Cause.** `Backup.checkContinuity` compared indexes of different branches. It looked for forks that the group has and the backup lacks, never for the reverse.

**Fix.** The last fork below the backup's last index must be among the group's forks. **Cost.** A backup that is more than 256 cold starts and moves old is also refused, since nothing
shows that the group continues it. The operator then uses another path.

**Test.** `BackupContinuityTest.refusesGroupThatLacksTheBackupsBranch`.
