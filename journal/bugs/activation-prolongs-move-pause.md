# A version that one shard activates in a move's pause prolongs the pause

**Open.** Found by three independent testers (models), from reading. The simulator reproduces it.

**Symptom.** The group stays paused until the move's other shard has activated the version too. The command then finishes by itself, or after 120 s names that cause, and needs a repeat. Nothing is lost.

**Cause.** Shards activate independently. The command compares their versions before the freeze, which is final, and the target adopts only rows of its own version.

**Considered.** Versions are digests without an order, so a target that adopted another version's rows could [remove an extension](move-during-extension-rollout.md).
The command cannot refuse to freeze during a rollout, since clients do not learn the pinned image. A freeze that can be undone has the obstacle of [a killed move](killed-move-leaves-group-paused.md).

**Tests.** `MoveRecoveryScenarioTest.resumesOnceBothShardsHaveActivatedAVersion` passes, and `resumesWhileOnlyTheTargetHasActivatedAVersion` is expected to fail.
