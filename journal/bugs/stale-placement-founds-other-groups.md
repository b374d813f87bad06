# A host with an old placement founds other groups after a format

**Open.** Found by an independent reviewer (a model), from reading. The simulator reproduces it with 1, 3, 4 and 6 such hosts. It was not run on real hosts.

**Symptom.** A host missed a move or an added group, and then the whole cell was formatted. Its replicas compute another first checkpoint than the others.
From reading, the minority exits as diverged and is rebuilt. If the old files are the majority, a moved group is paused until a restore or `group move`. The cell has no data at that time.

**Cause.** `GroupQueue.resumeFrom` takes a new shard's groups from the host's placement, and not from the log.

**Considered.**

| option | why not |
| --- | --- |
| Found the groups of the first placement. | A later placement does not tell them, and each moved group would begin paused. |
| Let a group begin empty in the target of a complete move. | A shard cannot tell a format from disks that were restored to before the move. There the source has the only rows. |
| Found no group before the first `PLACEMENT` record. | It is the fix. It changes what the first entries of every new shard compute, also for images of 0.4.0, and needs a record for version 1. Not attempted. |

**Avoid it.** The [restore's steps](../../docs/tasks/backup.md#restore) now copy one placement to all hosts before `format`.

**Test.** `MoveRecoveryScenarioTest.replicasAgreeAfterFormatIfOneHostHasMissedAMove` is expected to fail.
