package io.gridcast.hostile;

import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.WormholeCall;

/** Proposes no console's request, and votes for no batch that holds one. */
final class Censor implements Behaviour {
  private final Attacker attacker;
  private final RecentSet<Digest> censoredBatches = new RecentSet<>();

  Censor(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public boolean allowRequest(Connection client, SignedRequest request) {
    return !isFromConsole(request) || attacker.suppress(AttackKind.CENSOR);
  }

  @Override
  public boolean allowPeerInput(Connection peer, PeerFrame frame) {
    if (frame instanceof PeerFrame.Proposal proposal
        && Decoder.decode(proposal.batch(), Batch::readProposal).requests().stream()
            .anyMatch(Censor::isFromConsole)) {
      censoredBatches.add(Digest.compute(proposal.batch()));
    }
    return true;
  }

  @Override
  public boolean allowCall(WormholeCall call) {
    return !(call instanceof WormholeCall.Vote vote && censoredBatches.remove(vote.digest()))
        || attacker.suppress(AttackKind.CENSOR);
  }

  private static boolean isFromConsole(SignedRequest request) {
    return request.request().getClient().role() == Role.CONSOLE;
  }
}
