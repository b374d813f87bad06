# A move into a shard that was truncated ends the group's selections and commands

**Found** by two independent testers (models), on real hosts. One called it `move-into-truncated-shard-expires-commands`.

**Symptom.** A selection, a waiting command and a shelving of group 0 outlived a truncation of shard 1, as promised. After a move to shard 1 all three had expired, and another console operated the selected point.

**Cause.** A group's epoch was the later of its own and its shard's, at the replicas and the clients, even if the shard's had begun before the group arrived.

**Fix.** Under the revised rules, a group keeps its own epoch if the target's began before the freeze. An epoch of the whole cell is then in the group's own already. One that begins in the pause, or later, still counts.

Groups that have moved before must keep the later epoch, or expired commands would return. So the origin records the decision, by listing its arrival twice. A new field would have changed a row and a frame that clients of 0.4.0 decode.

**Cost.** Such a move takes 2 of the group's 256 forks. A client of 0.4.0 still takes the commands from before the truncation for expired.

**Test.** `OwnershipStateTest.movedGroupIgnoresOnlyEpochsOfTheTargetBeforeItsFreeze`. Its last row is the old rule.
