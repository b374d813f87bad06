# Restored disks that undo two moves leave the group paused for good

**Found** by an independent tester (a model), on real hosts.

**Symptom.** A group moved from shard 0 to 1 and then to 2, and all hosts' disks were put back. Shard 0 froze the group, and no `group move` could resume it.
Moving it back after one undone move, or after a truncation of its source, had the same effect.

**Cause.** The placement keeps only the last assignment, and the command trusted it for where the rows are.

**Fix.** The command decides from the ownership that the shards have committed (`GroupCopies`). If the source and the target do not settle it, it asks all shards, and takes the rows that arrived last.
If the target holds those, or older ones, it replaces the assignment by one whose target is empty, and then goes on to the requested shard. No replicated rule has changed, so it also repairs shards that run 0.4.0.

A shard that lacks a group answers no order, and neither does one that is down. Silence therefore counts only from a shard that commits 4 placements, 2 s apart, meanwhile (`AbsenceProbe`).

**Cost.** Such a repeat takes about 10 s more, and needs all shards of the cell.

**Tests.** `MoveRecoveryScenarioTest.resumesFromThirdShardAfterTwoMovesAreUndone` and `resumesAfterMoveBackToTheShardThatAnUndoneMoveHasFrozen`.
