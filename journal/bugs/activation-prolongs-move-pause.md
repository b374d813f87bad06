# A version that one shard activates in a move's pause prolongs the pause

Fixed if the target activates first, and **open** if the source does, or if the command is repeated in that pause. Found by three independent testers (models), from reading. The simulator reproduces it.

**Symptom.** The group stays paused until the move's other shard has activated the version too. The command then finishes by itself, or after 120 s names that cause, and needs a repeat. Nothing is lost.

**Cause.** Shards activate independently. The command compares their versions before the freeze, which is final, and the target adopts only rows of its own version.

**Fix for the target.** The command remembers the version that both shards ran before the freeze. If the frozen rows are of that version, it labels them with the target's present one, as [a restore can](backup-during-rollout-unrestorable.md).
The target has gone from the same version to that one, so the group takes a step of the rollout. No replica changed. The group keeps the time of its earlier activation, which only a restore reads, beside those of the target's other groups.

**What remains.** If the source activates between the last round and the freeze, the new version may have written rows, and the target's older one must not run them. A repeated command has not seen the shared version.

**Considered.** Versions are digests without an order, so a target that adopted another version's rows could [remove an extension](move-during-extension-rollout.md).
The command cannot refuse to freeze during a rollout, since clients do not learn the pinned image. A freeze that can be undone has the obstacle of [a killed move](killed-move-leaves-group-paused.md).

**Tests.** `MoveRecoveryScenarioTest.resumesWhileOnlyTheTargetHasActivatedAVersion` was an expected failure, and passes. `resumesOnceBothShardsHaveActivatedAVersion` now lets the source activate first, and requires that the target waits.
`resumesIfOnlyTheSourceHasActivatedAVersionAtTheFreeze` is expected to fail.
