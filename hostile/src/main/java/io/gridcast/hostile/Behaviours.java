package io.gridcast.hostile;

import java.util.Comparator;
import java.util.List;

/** Creates the ordering thread's behaviours for an order. */
final class Behaviours {
  private Behaviours() {}

  /** {@code SILENT} comes last, so that the other kinds see the output that it suppresses. */
  static List<Behaviour> createAll(AttackOrder order, Attacker attacker) {
    return order.attacks().stream()
        .distinct()
        .sorted(Comparator.comparing(attack -> attack.kind() == AttackKind.SILENT))
        .map(attack -> createBehaviour(attack, order, attacker))
        .toList();
  }

  static boolean replacesProposer(AttackOrder order) {
    return order.hasKind(AttackKind.EQUIVOCATE)
        || order.hasKind(AttackKind.FORGE)
        || order.hasKind(AttackKind.FLOOD);
  }

  private static Behaviour createBehaviour(Attack attack, AttackOrder order, Attacker attacker) {
    return switch (attack.kind()) {
      case SILENT -> new Silent(attacker);
      case SLOW ->
          attack.delayMillis().isPresent()
              ? new FixedDelay(attacker, attack)
              : new AdaptiveDelay(attacker);
      case CENSOR -> new Censor(attacker);
      case EQUIVOCATE -> new Equivocate(attacker);
      case LIE -> new Lie(attacker);
      case FORGE -> new Forge(attacker);
      case FALSE_ACK -> new FalseAck(attacker);
      case FALSE_ACCUSE -> new FalseAccuse(attacker);
      case FLOOD ->
          new Flood(
              attacker, attack.multiplier() * order.shardRatePerSecond(), attack.multiplier() == 0);
      case GARBAGE -> new Garbage(attacker);
      case CORRUPT_STATE -> new CorruptState(attacker);
      case SLOW_STATE -> new SlowState(attacker);
      case EVADE_REBUILD -> new EvadeRebuild(attacker);
      case LATE_VOTE -> new LateVote(attacker);
      case REPLAY_ORDERS -> new ReplayOrders(attacker);
      case STOLEN_KEYS -> new Behaviour() {}; // It acts after the rebuild, as an Impostor.
      case EXHAUST_HOST, TAMPER_FILES -> new Behaviour() {}; // OrderWatcher starts their threads.
    };
  }
}
