# Two uncommitted checkpoints can take a correct member above its disk limit (fixed)

**Found by.** A developer (a model), by reading. A test of a replica's core reproduces it with modelled sizes. No cell has shown the kill.

**How it would show.** The state is above two thirds of `state_mib`, each checkpoint rewrites most of it, and a member writes two checkpoints before the group commits the first.
That member holds 4 copies, and its host, which allows 3 × `state_mib` and 2 GiB, kills it with `resource_limit`. Its directory
[stays until 4 others hold its data](disk-limit-erases-confirmed-write.md).

**Cause.** `Checkpoints.canStart` compares the [disk budget](correct-replica-exceeds-resource-limits.md) with what is written so far, not with what the checkpoints in progress will write.

**On a cell.** Scattered writes rewrote 1,480 MiB at a `state_mib` of 1,680, so the limit was 7,088 MiB. Two hosts were down and 2 members paused, which is beyond the fault bounds.
In one run the other members' files ended at 6,098 MiB. In the other they were at 6,709 MiB and still growing when it ended.

**Not fixed.** No fix was built. The size of a checkpoint is unknown at its start, so a safe bound counts each as a whole copy. That would make large states
[pause](paced-checkpoint-stalls-group.md) under ordinary writes too.

**Test.** `DeliveryTest.staysBelowTheHostsDiskLimitWhileNoCheckpointCommits` is expected to fail.

## Outcome

[The LSM store](../lsm-switch.md) replaced the tree. A checkpoint now adds only its changed rows. `DeliveryTest.staysBelowTheHostsDiskLimitWhileNoCheckpointCommits` passes, with the sizes of a real small store in place of modelled ones.
