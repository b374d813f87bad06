# A replayed offer of an earlier move stalled the next one

Found by a developer (a model) in the simulator, when another fix changed the timing of a seed.

**Symptom.** A group moved to a shard for the second time. A hostile member replayed the first move's `ADOPT` order there, and the move stayed in `STAGING` for 30 s, until that transfer timed out. The group kept serving.

**Cause.** A member staged the snapshot of its newest transfer, whichever move that named. The deletion of the group had removed the session that makes the old order a duplicate.

**Fix.** `OpenTransfers.findOffer` skips the offers of any move but the awaited one. No replicated result changes, and it costs nothing.

**Test.** `AdoptionAttackTest.ordersThatAreReplayedInTheOtherShardHaveNoEffect`, with the new seed 3.
