package io.gridcast.hostile;

import io.gridcast.base.Digest;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;

/**
 * Votes for every request and proposal, and confirms every view on arrival, and serves no batch.
 * Its own batches go to a bare quorum, so that they commit with the fewest correct copies. It
 * withholds most replies, so that clients wait for a member that had to fetch.
 */
final class FalseAck implements Behaviour {
  private static final int REPLIES_PER_SENT_REPLY = 3;

  private final Attacker attacker;

  FalseAck(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public boolean allowRequest(Connection client, SignedRequest request) {
    attacker.injectCall(AttackKind.FALSE_ACK, attacker.createVote(request.digest()));
    return true;
  }

  @Override
  public boolean allowPeerInput(Connection peer, PeerFrame frame) {
    if (frame instanceof PeerFrame.Proposal proposal) {
      attacker.injectCall(
          AttackKind.FALSE_ACK, attacker.createVote(Digest.compute(proposal.batch())));
    }
    return !(frame instanceof PeerFrame.Fetch) || attacker.suppress(AttackKind.FALSE_ACK);
  }

  @Override
  public boolean allowPeerOutput(Connection peer, PeerFrame frame) {
    return !(frame instanceof PeerFrame.Proposal)
        || peer.isPeerIn(
            attacker.coalition.selectBareQuorum(attacker.view) | attacker.coalition.slotMask())
        || attacker.suppress(AttackKind.FALSE_ACK);
  }

  @Override
  public boolean allowClientOutput(Connection client, ReplicaFrame frame) {
    return !(frame instanceof ReplicaFrame.Reply || frame instanceof ReplicaFrame.ReplyDigest)
        || ++client.sentFrameCount % REPLIES_PER_SENT_REPLY == 0
        || attacker.suppress(AttackKind.FALSE_ACK);
  }

  @Override
  public void onEntry(LogEntry entry) {
    // Admitted without its state, the product's core would crash, and end the attack.
    if (entry instanceof LogEntry.ViewCommitted && attacker.ports.shardStore().isRestored()) {
      attacker.injectCall(AttackKind.FALSE_ACK, new WormholeCall.Synced(entry.index()));
    }
  }
}
