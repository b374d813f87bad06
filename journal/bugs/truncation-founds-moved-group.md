# A truncation to before a shard's first placement served a moved group empty

Found by an independent tester (a model) from reading, and reproduced in the simulator. The [founding from the log](stale-placement-founds-other-groups.md) caused it.

**Symptom.** A shard's directories were copies from its first seconds, on every host, and a group had since moved there. After `cold-start --accept-data-loss` the shard served that group empty, although the source still had its frozen rows.
By reading, a repeat of the move would have taken the empty copy for the newest, and released the other.

**Cause.** The truncated shard had no placement, so it took itself for that of a formatted cell, and founded every group that the newest placement routes to it.

**Fix.** A shard's first record founds no group whose move is not that of the [cell's first placement](stale-placement-founds-other-groups.md), which the cell log keeps through a truncation.
Such a group is reserved or absent, as after [any truncation to before its move](truncation-deletes-moved-group.md), so a repeat finds its rows, or a restore fills it.
An earlier fix inferred the truncation from the shard's views, and stored that in its checkpoints.

**Considered.** A shard that takes no checkpoint before its first placement would have none to return to. But the number of entries between two checkpoints must stay bounded.

**Test.** `MoveRecoveryScenarioTest.keepsWritesIfTheTargetIsTruncatedToBeforeItsFirstPlacement`, in which a client got an event of the empty group before.
