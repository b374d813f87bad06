# `group move` exits if the cell restarts during its redirection

**Found** by an independent tester (a model). In runs under faults, 8 of 33 moves exited with 2, with a stack trace, and left the group paused.

**Cause.** The offer of a placement ended after one round of refused connections, or after 60 s.

**Fix.** `CellPlacements.publishChange` repeats the offer for the move's 120 s. A failure is one line, which names the shard and the step.
The last copy of the files now counts as progress too, so a slow link no longer ends the command within the pause.

An independent tester (a model) and the [moves with random kills](../group-move.md#moves-with-random-kills) found the same mistake in the command's first fetch of the placement, before any pause. That now waits for 120 s too, and says so.

**Tests.** `CellPlacementsTest.outlastsRefusedConnections` and `moveOutlastsRefusedConnectionsAtItsStart`. `MoveRecoveryScenarioTest.survivesFaultAtEachStep` covers the other steps,
and `outlastsLastCopyThatIsSlowerThanTheProgressTimeout` the slow link.
