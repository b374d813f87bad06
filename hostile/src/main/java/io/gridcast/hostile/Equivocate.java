package io.gridcast.hostile;

import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;

/**
 * Proposes every request ahead of its rank, as two valid batches under one number.
 *
 * <p>One batch goes to a bare quorum and commits. The other goes to 3 victims, which must fetch,
 * and are too few to exclude it. At some checkpoints and at each announced rebuild it splits the
 * members so that neither batch commits. For a correct lane it votes for two digests, the wrong one
 * first.
 */
final class Equivocate implements Behaviour {
  private static final int CHECKPOINTS_PER_DEADLOCK = 3;

  private final Attacker attacker;
  private boolean isDeadlockDue;

  Equivocate(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public void onEntry(LogEntry entry) {
    isDeadlockDue |=
        entry instanceof LogEntry.RebuildAnnounced
            || (entry instanceof LogEntry.CheckpointCommitted
                && attacker.random.nextInt(CHECKPOINTS_PER_DEADLOCK) == 0);
  }

  @Override
  public boolean allowCall(WormholeCall call) {
    if (call instanceof WormholeCall.Vote vote && !attacker.coalition.contains(vote.lane())) {
      attacker.injectCall(
          AttackKind.EQUIVOCATE,
          new WormholeCall.Vote(
              vote.viewNumber(), vote.lane(), vote.number(), corruptDigest(vote.digest())));
      return vote.lane() != WormholeCall.Vote.DIRECT_LANE; // There the second vote would count too.
    } else if (call instanceof WormholeCall.CheckpointVote vote) {
      attacker.injectCall(
          AttackKind.EQUIVOCATE,
          new WormholeCall.CheckpointVote(
              new Checkpoint(vote.checkpoint().index(), corruptDigest(vote.checkpoint().root()))));
    }
    return true;
  }

  @Override
  public long poll(long nowNanos) {
    CapturedLane lane = attacker.lane;
    while (lane.hasWindow()) {
      List<SignedRequest> requests = lane.takeRequests();
      if (requests.isEmpty()) {
        break;
      }
      List<SignedRequest> variant =
          requests.size() > 1 ? requests.subList(0, 1) : List.of(requests.get(0), requests.get(0));
      int quorumMask = attacker.coalition.selectBareQuorum(attacker.view);
      if (isDeadlockDue) {
        isDeadlockDue = false;
        int firstMask = attacker.coalition.selectCorrectSlots(2, 0, 1, attacker.view::isMember);
        lane.sendVariant(
            AttackKind.EQUIVOCATE, variant, ~(firstMask | attacker.coalition.slotMask()));
        lane.proposeBatch(AttackKind.EQUIVOCATE, requests, firstMask);
      } else {
        lane.sendVariant(
            AttackKind.EQUIVOCATE, variant, attacker.coalition.selectVictims() & ~quorumMask);
        lane.proposeBatch(
            AttackKind.EQUIVOCATE, requests, quorumMask | attacker.coalition.slotMask());
      }
    }
    return Long.MAX_VALUE;
  }

  /** Accomplices arrive at the same wrong digest. */
  private static Digest corruptDigest(Digest digest) {
    return Digest.compute(digest.encode());
  }
}
