# After a forced start, one missing batch keeps a group down for good

**This bug is open.**

**Found by.** An independent tester (a model), on a cell.

**How it shows.** After a power failure 3 hosts have their disks, and their replicas were 50 ms behind. `cold-start --accept-data-loss`
succeeds, and the group has 0 members and `data_missing` for good. Three disks hold all but the last batches, and no command reaches them.

**Cause.** The cell log's quorum and a batch's voters are different sets of hosts, so the surviving logs name batches that only the lost
disks held. A forced start keeps every entry, and `DeliveryQueue` never skips a batch.

**The fix that is missing.** An operator's order that cuts a group back to the last entry that a surviving replica can supply, and tells
clients of the fork. It has not been tried. [Restoring backups of running hosts](bug-restore-hot-backup.md) needs the same order.

**Test.** `MissingBatchScenarioTest.forcedStartFromThreeDisksThatLackTheLastBatchesRestoresTheGroup` is expected to fail. It will have to
give that order, and the simulator's checkers will have to accept the cut. The same steps without the lag pass.
