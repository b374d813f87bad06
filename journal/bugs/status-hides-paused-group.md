# `status` says `healthy` for a group that a move has left paused

**Found** by an independent tester (a model).

**Cause.** A group's health came from its shard's members alone.

**Fix.** A member reports a group as paused once the placement has routed it there for 3 s without its serving. That includes a group that the shard has deleted.
Each host raises `group_paused` on its replica's word, with the command to run. The group is `unavailable` on the word of 3 replicas, or of all whose counters the command has.

**Cost.** The file `groups.counters` has version 2, and hosts read both. A host of 0.4.0 cannot read the new one, so hosts are upgraded before the rollout.

**Tests.** `MoveRecoveryScenarioTest.reportsPauseUntilTheMoveIsRepeated`, `SharedShardTest.reportsPausedGroupAsUnavailable` and `readsCountersOfVersion1`.
