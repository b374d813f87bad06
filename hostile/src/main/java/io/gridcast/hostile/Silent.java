package io.gridcast.hostile;

import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.WormholeCall;

/** Keeps its links open, and suppresses all that the product sends. */
final class Silent implements Behaviour {
  private final Attacker attacker;

  Silent(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public boolean allowPeerOutput(Connection peer, PeerFrame frame) {
    return attacker.suppress(AttackKind.SILENT);
  }

  @Override
  public boolean allowClientOutput(Connection client, ReplicaFrame frame) {
    return attacker.suppress(AttackKind.SILENT);
  }

  @Override
  public boolean allowCall(WormholeCall call) {
    return attacker.suppress(AttackKind.SILENT);
  }
}
