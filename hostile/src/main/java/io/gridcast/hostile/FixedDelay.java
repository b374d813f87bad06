package io.gridcast.hostile;

import io.gridcast.wormhole.api.WormholeCall;

/** {@code SLOW} with a given delay, on every frame and call. */
final class FixedDelay implements Behaviour {
  private final Attacker attacker;
  private final long delayNanos;

  FixedDelay(Attacker attacker, Attack attack) {
    this.attacker = attacker;
    this.delayNanos = getDelayNanos(attack);
  }

  static long getDelayNanos(Attack attack) {
    return attack.delayMillis().isPresent()
        ? (long) (attack.delayMillis().getAsDouble() * 1e6)
        : AdaptiveDelay.MAX_DELAY_NANOS;
  }

  @Override
  public long chooseFrameDelayNanos(Connection connection, byte[] frame) {
    attacker.counters.countAction(AttackKind.SLOW);
    return delayNanos;
  }

  @Override
  public long chooseCallDelayNanos(WormholeCall call) {
    attacker.counters.countAction(AttackKind.SLOW);
    return delayNanos;
  }
}
