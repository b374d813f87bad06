# `replay` accepted a serving shard whose first group was paused

**Found by.** An independent tester (a model), on real hosts.

**How it showed.** With a new image pinned and a move interrupted, `replay` stopped all replicas of a shard whose other group was healthy, and forked its log.

**Cause.** The command took the health of the shard's first group for that of the shard. A group's health had since come to include its own pause. The final wait had the same test.

**Fix.** Both use `GroupReport.isShardStoppedOrDiverged`, which reads only the shard's state. It costs nothing.

**Elsewhere.** `IncidentLog`, `DeploymentStatus.isReady`, `StatusTable` and `rebuild` also take one group's report for its shard, but read only the shard's fields. The other callers of `getHealth` and `isServing` describe that group.

**Tests.** `SharedShardTest`: `reportsPausedGroupAsUnavailable` and `reportsStalledAndDivergedShardsForAReplay`. `reproductions/core/replay-accepts-serving-shard`.
