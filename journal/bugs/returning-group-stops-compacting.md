# A group that moved away and back could stop compacting

**Found by.** Independent testers (models), from reading. Reproduced in the simulator.

**Symptom.** The source committed a compaction step after its export, and the group returned within 2 minutes with that step still open. No step committed again, so writes would be throttled once the backlog was full.

**Cause.** The step's record has the same digest as before. Members remembered its commit, and did not vote.

**Fix.** A member votes for a step whose last commit precedes the group's arrival in the shard.

**Rejected.** Naming the arrival in the record changes its digest, so old and new members would split their votes.

**Cost.** None.

**Test.** `MoveRecoveryScenarioTest.compactsGroupThatReturnsWithTheSameOpenStep`, which failed before.
