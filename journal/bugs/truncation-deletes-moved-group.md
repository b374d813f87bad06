# A truncation to before a move deletes the whole group

**Found** by an independent tester (a model), on real hosts.

**Symptom.** The target shard's directories were old copies from before a move, on every host. `cold-start --accept-data-loss` said that it gave up the messages since a time.
It also lost all earlier data of the moved group, whose source had deleted its copy. The group never served again, and neither `group move` nor `restore` could resume it.

**Cause.** The command knew nothing of adoptions in the discarded range, and a reserved group took only the snapshot of its move.

**Fix.** A replica that reports a missing entry has applied exactly what the truncation keeps, and now tells its host which groups it holds. If a moved group has rows in no local replica,
the command names it and truncates nothing, until `--discard-groups` names it too. If the source still has its frozen copy, a repeated move [finds it](rollback-of-two-moves-pauses-group.md).
Otherwise a reserved group now takes a restore, under the revised rules. `restore --groups` fills it from a backup, and `group move --accept-data-loss` restores an empty state, once no shard has answered with rows.
It refuses an export, so that a scheduled backup does not replace its last copy with nothing.

**What failed.** The first version passed its unit tests and truncated all the same on real hosts. A replica that had not yet restored its checkpoint reported every routed group as serving. It now reports none,
and the command waits 5 s for a report before it refuses.

**Not done: keeping the source's copy** until the target's 32 older checkpoints follow the adoption. The source cannot see the target's checkpoints, so it takes a later command, or a timeout that a stopped target outlasts.
Heaps, quotas and the rebuild deadline also follow the placement, so a drained shard would be sized for none of the copies that it holds. Forcing 32 checkpoints before the release is worse:
the old copies of the target's other groups would be out of reach. The loss needs every host's directory of the shard to be old, which exceeds the fault bounds.
Within them the copy is never needed: the release follows a checkpoint of the target that 4 members have synced after the adoption, and hostile members and lost disks together take at most 3.

**Limit.** The warning rests on the word of the local host's replicas. A hostile one can claim rows that it lacks.

**Tests.** `ShardRecovererTest.truncatesToBeforeAMoveOnlyIfItsGroupIsNamed`, `SharedShardTest.listsMovedGroupOfWhichNoShardHasRows`, `MoveRecoveryScenarioTest.startsGroupEmptyOnlyOnRequestIfNoShardHasItsRows` and `restoringReplicaReportsNoOwnership`.
