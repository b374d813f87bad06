# One faulty member in each shard of a move made both shards delete the group

Found by an independent tester (a model). Fixed.

**Symptom.** A faulty member of the target proposed the administrator's genuine `FREEZE` and `RELEASE` for the source. Both shards deleted the group, and the move exited with 0.

**Cause.** An order named its move, but no shard. After the adoption the target serves under the same id as the source did, with sessions that lack the last orders.

**Fix.** Both orders that change the ownership are void in another shard:

- `FREEZE` is void in the target of its move. Only the source and the target can serve under a move's id. A replica takes its role from the shard's committed placement, which each checkpoint holds,
  so no stored format changes, and a move that 0.4.0 began is covered.
- `RELEASE` names its shard in its unused `transferId`. A role would not do: after restored disks the command releases older rows in one shard while another holds the newest ones, frozen.
  A release without a shard, from 0.4.0's command, stays valid. That command sends it only once the target has a checkpoint.

The rule changes an entry's result, so it begins with the activation of an application version that this release has built.

**The other steps** change no replicated state but their session. `STAGE` and `ADOPT` lead to a vote only where the group is reserved for that move. A replayed `EXPORT` opens a transfer
for the administrator's own key. It cannot displace the staging transfer: a session's `END` precedes its next export, a member keeps 2 transfers, and the command renews its own every 250 ms.

**Tried.** Only on paper. A new field in each order, or the shard in the signature, would make 0.4.0's replicas refuse the new command during a rollout. Voting for an order only if it came from the administrator's link
would let an order that reached one member block that member's proposals.

**Cost.** None.

**Tests.** `AdoptionAttackTest.ordersThatAreReplayedInTheOtherShardHaveNoEffect`, with the new hostile behaviour `replay_orders`, which failed before. `restartedTargetRefusesToFreeze`, and two cases of `OwnershipStateTest`.
