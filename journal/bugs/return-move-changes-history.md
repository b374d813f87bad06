# A client that misses a move and the move back reports a change of history

**Found** by an independent tester (a model), with a suspended `watch`.

**Cause.** `GroupLog.adoptOrigin` took every change of the origin within one shard for a restore.

**Fix.** Only a new entry among the origin's earlier histories shows a restore. Otherwise the forks decide, as after one move. It costs nothing.

**What failed.** The move's own client had relied on the old rule to open a new session after the adoption, and each pause grew to 15 s in the simulator. A pinned client now takes every change of the origin for a new history.
That includes an earlier origin, which it sees when its shard deletes the group's rows.

**Test.** `MoveRecoveryScenarioTest.keepsHistoryOfClientThatMissesAMoveAndTheMoveBack`.
