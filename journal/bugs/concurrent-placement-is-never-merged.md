# The loser of two concurrent placement changes strands its clients and hosts

**Found** by an independent reviewer (a model), from reading. Reproduced with fake replicas.

**Symptom.** Two copies of `fleet` ran `group add`, `client add --groups` or `key rotate --authority` at once. One failed after 60 s. A client or a host that had
taken its placement refused all later ones, which lacked its change. Two shards could also each commit another of the two.

**Cause.** Replicas pass a placement on before its commit, and only [a move](concurrent-change-pauses-move.md) applied its change again after a conflict.

**Fix.** `CellPlacements.publishPlacement` does so too, with `PlacementDifference`. The merged placement continues both, so every holder takes it.
If both commands changed the same group, substation or keys, the loser says so at once.

**Rejected.** Passing on only committed placements would not help if two shards commit different ones.

**Limit.** If the loser is killed before its second offer, its repeat signs the placement that continues both. After a conflict on one item, a client that took the loser's placement needs a restart.

**Cost.** These commands now repeat refused connections for their 60 s, where they failed at once.

**Tests.** `CellPlacementsTest.mergesPlacementWithAConcurrentOne` and `refusesToMergeTwoGroupsOfOneSubstation`.
