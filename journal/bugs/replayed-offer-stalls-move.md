# A replayed offer of an earlier move stalled the next one

Found by a developer (a model) in the simulator, when another fix changed the timing of a seed.

**Symptom.** A group moved to a shard for the second time. A hostile member replayed the first move's `ADOPT` order there, and the move stayed in `STAGING` for 30 s, until that transfer timed out. The group kept serving.

**Cause.** A member staged the snapshot of its newest transfer, whichever move that named. The deletion of the group had removed the session that makes the old order a duplicate.

**Fix.** `OpenTransfers.findOffer` skips the offers of any move but the awaited one. No replicated result changes, and it costs nothing.

**Test.** `AdoptionAttackTest.ordersThatAreReplayedInTheOtherShardHaveNoEffect`, with the new seed 3.

## The offer of a restore

An independent tester (a model) found by reading that `findOffer` takes any offer of a restore, and a unit test reproduced it. A reserved group must accept one, since
[a truncation may have lost its rows](truncation-deletes-moved-group.md). If a move began within the 10 s for which a restore's last orders are valid, a hostile member could replay them in the target.
They hid the move's offer, and by reading the target could have adopted the backup's rows.

**Fix.** A member opens no transfer for a restore's offer that was issued before the group's reservation. No replicated result changes. A real restore of that group repeats its order.

**Limit.** A member that has restarted from a later checkpoint does not know that time. Two correct members would have to do so within those 10 s.

**Test.** `OpenTransfersTest`. It was not run on a real cell.
