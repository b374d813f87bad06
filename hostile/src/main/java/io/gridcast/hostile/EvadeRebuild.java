package io.gridcast.hostile;

import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.concurrent.TimeUnit;

/**
 * Tries to outlive its rebuild. As a member it votes, so that it is no suspect, but delays its
 * reports of progress. As a joiner it withholds them, so that its predecessor is never replaced.
 */
final class EvadeRebuild implements Behaviour {
  private static final long REPORT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5500);

  private final Attacker attacker;

  EvadeRebuild(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public boolean allowCall(WormholeCall call) {
    Member instance = attacker.view.slots().get(attacker.getSlot());
    return !(call instanceof WormholeCall.Synced)
        || (instance.state() == Member.State.MEMBER && instance.hasKey(attacker.ports.key()))
        || attacker.suppress(AttackKind.EVADE_REBUILD);
  }

  @Override
  public long chooseCallDelayNanos(WormholeCall call) {
    if (call instanceof WormholeCall.Synced || call instanceof WormholeCall.CheckpointVote) {
      attacker.counters.countAction(AttackKind.EVADE_REBUILD);
      return REPORT_DELAY_NANOS;
    }
    return 0;
  }
}
