# A repeated move drops the writes of a source whose freeze was undone

**Found** by an independent reviewer (a model), from reading. The simulator reproduced it.

**Symptom.** The command died after the adoption, and a truncation of the source undid the freeze. The placement still named the source, which served again.
The repeat redirected the clients to the target's older rows, and deleted the source's.

**Cause.** The command redirected as soon as the target served, without the source's answer.

**Fix.** Every redirection follows a check that the source was frozen before the adoption, and still is. Otherwise a new assignment empties the target, and the move begins again.
The command releases the source's rows only if the target's checkpoint is of a serving group.

**Cost.** One more round trip in the pause. If the source's shard is down after the adoption, the group waits for it.

**Test.** `MoveRecoveryScenarioTest.keepsWritesOfSourceWhoseFreezeIsUndoneAfterTheAdoption`.
