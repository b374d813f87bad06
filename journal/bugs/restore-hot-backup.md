# Backups of running hosts restored a group that stayed down

**Found by.** An independent tester (a model), on a cell.

**How it showed.** `tar` copied each running host's `state` under load. After all 7 copies were restored, the cell had a coordinator, and the
group had 0 members and `data_missing` for good. Backups of stopped hosts worked.

**Cause.** `replicas/` is read before `wormhole/`, so the newest log named batches that no backup held. The cold start takes that log, and
`DeliveryQueue` never skips a batch.

**Fix.** `cold-start --accept-data-loss` [truncates the log](../log-truncation.md), also when the cell has a coordinator. In the tester's script it
gave up 60 entries, in 5 s. The runbook says how to take a backup.

**Can the order of a file copy make it restorable?** Not in general. This is from the code, and was not measured.

| order | restores if | fails if |
| --- | --- | --- |
| `wormhole/` first | each `state.dat` is read within two checkpoints of the log, or 10 to 20 s. The newer watermark needs a forced start. | it is read later: the log knows no root of what it then holds |
| `replicas/` first | the log is read within 32 checkpoints of `state.dat`, or about 5 minutes. It needs the truncation. | it is read later |
| either | | reading one `state.dat` takes longer than two checkpoints, since the nodes of each tree are then overwritten during the read |

So the runbook requires a stopped host or a snapshot, and names the second order as the better chance.

**Tests.** `MissingBatchScenarioTest.restoreOfBackupsOfRunningHostsRestoresTheGroup` and
`returnsToTheBackupsCheckpointIfTheEntriesAfterItAreDiscarded`, and `ForeignDiskIT.coldStartGivesUpWhatNoReplicaHas`.
