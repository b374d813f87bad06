# Members release a joiner's checkpoint far below their disk limit (superseded)

**Found by.** An independent tester (a model) suspected it from the source of [the disk budget](correct-replica-exceeds-resource-limits.md), after two rebuilds under
scattered writes had taken 59 s and 70 s. A test of a replica's core reproduced the release. No release of Gridcast had it.

**How it showed.** If each checkpoint rewrote the whole state, members released a joiner's checkpoint at the second commit after it, whatever `state_mib` was.
By the source, a joiner that needs longer for its transfer then waits for 15 s and restarts. None of its nodes is in the new checkpoint, so this repeats while the load lasts.

**Cause.** The budget is 2.5 times the present state, and a pinned checkpoint is the third copy.

**Tried and failed.** A budget that follows `state_mib`, and keeping pinned checkpoints while whole copies fit under the host's limit. That
[got correct members killed](pinned-checkpoint-exceeds-disk-limit.md), and is undone.

**Test.** `DeliveryTest.keepsAJoinersCheckpointFarBelowTheHostsDiskLimit` is expected to fail. Its store reports each checkpoint as a whole copy of a state of 2 GiB.

## Outcome

[The LSM store](../lsm-switch.md) replaced the tree. A joiner now moves to a newer checkpoint without a restart, which `DeliveryTest.joinerFinishesWithoutARestartAfterItsCheckpointIsReleased` checks in place of the test above.
[A slow joiner could still fail to finish](slow-joiner-never-restores.md).
