package io.gridcast.hostile;

import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an accusation against every correct member, so that two true or mistaken ones exclude it.
 */
final class FalseAccuse implements Behaviour {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Attacker attacker;
  private long nextRoundNanos = Long.MIN_VALUE;

  FalseAccuse(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public long poll(long nowNanos) {
    if (nowNanos >= nextRoundNanos) {
      nextRoundNanos = nowNanos + INTERVAL_NANOS;
      AccusationReason[] reasons = AccusationReason.values();
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        if (attacker.isCorrectMember(slot)) {
          attacker.injectCall(
              AttackKind.FALSE_ACCUSE,
              new WormholeCall.Accusation(
                  slot,
                  attacker.view.slots().get(slot).incarnation(),
                  reasons[attacker.random.nextInt(reasons.length)]));
        }
      }
    }
    return nextRoundNanos;
  }
}
