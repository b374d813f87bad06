# A placement change from another directory leaves a moving group paused

**Found** by an independent tester (a model), with `group add` during a move's copy.

**Cause.** The move signed each phase on the placement from its start. That lacked the other change, so no replica took it. A changed address, which replicas do not compare, was reverted instead.

**Fix.** `CellPlacements.publishChange` reads the shards' placement before it signs. If a shard answers the offer with a placement that conflicts with it, it applies the change to that one, and offers again.
A move fails if another command has replaced its group's assignment.

**Cost.** One more exchange of placements within the pause.

**Tests.** `CellPlacementsTest.keepsEarlierChangeOfAnotherDirectory` and `appliesChangeAgainAfterAConflict`.
