package io.gridcast.hostile;

import io.gridcast.base.Digest;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;

/**
 * Proposes every request ahead of its rank, and shows different batches to different members.
 *
 * <p>Each batch that commits goes to a bare quorum, so the others must fetch it. Those others get
 * batches that never commit, until their room for this proposer is full. Its own votes for correct
 * batches name a wrong digest, and it votes for {@link CompetingRecords}.
 */
final class Equivocate implements Behaviour {

  private final Attacker attacker;
  private final CompetingRecords records;

  Equivocate(Attacker attacker) {
    this.attacker = attacker;
    records = new CompetingRecords(attacker);
  }

  @Override
  public boolean allowCall(WormholeCall call) {
    if (call instanceof WormholeCall.Vote vote) {
      attacker.injectCall(AttackKind.EQUIVOCATE, attacker.createVote(corruptDigest(vote.digest())));
      return false;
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
    records.attackOpenRounds();
    HostileProposer proposer = attacker.proposer;
    int quorumMask =
        attacker.coalition.selectBareQuorum(attacker.view) | attacker.coalition.slotMask();
    while (proposer.hasWindow(quorumMask)) {
      List<SignedRequest> requests = proposer.takeRequests();
      if (requests.isEmpty()) {
        break;
      }
      if (proposer.hasWindow(~quorumMask)) {
        proposer.sendBatch(AttackKind.EQUIVOCATE, requests, ~quorumMask);
      }
      proposer.proposeBatch(AttackKind.EQUIVOCATE, requests, quorumMask);
    }
    return Long.MAX_VALUE;
  }

  /** Accomplices arrive at the same wrong digest. */
  private static Digest corruptDigest(Digest digest) {
    return Digest.compute(digest.encode());
  }
}
