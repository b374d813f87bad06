# After a forced start, one missing batch kept a group down for good

**Found by.** An independent tester (a model), on a cell.

**How it showed.** After a power failure 3 hosts had their disks, and their replicas were 50 ms behind. `cold-start --accept-data-loss`
succeeded, and the group had 0 members and `data_missing` for good. Three disks held all but the last batches, and no command reached them.

**Cause.** The cell log's quorum and a batch's voters are different sets of hosts, so the surviving logs named batches that only the lost
disks held. A forced start keeps every entry, and `DeliveryQueue` never skips a batch.

**Fix.** The command now waits for each group, and [truncates the log](../log-truncation.md) of one whose replicas all lack the same entry.

**Cost.** The command returns once the groups serve, not once the cell has a coordinator.

**Tests.** `MissingBatchScenarioTest.forcedStartFromThreeDisksThatLackTheLastBatchesRestoresTheGroup`, which also shows that the group stays
down without the order, and `ForeignDiskIT.coldStartGivesUpWhatNoReplicaHas`. In the tester's script the command gave up 30 entries, and the group had 7 members 2 s later.
