package io.gridcast.hostile;

import io.gridcast.api.Role;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.session.Sessions.SequenceStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Records the administrators' requests, also for accomplices in other shards, and proposes each one
 * unchanged whenever it is next in its session here.
 */
final class ReplayOrders implements Behaviour {
  private static final int MAX_RECORDED_REQUESTS = 1024;
  private static final long REPLAY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Attacker attacker;
  private long nextReplayNanos = Long.MIN_VALUE;

  ReplayOrders(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public boolean allowRequest(Connection client, SignedRequest signed) {
    if (signed.request().getClient().role() == Role.ADMINISTRATOR
        && attacker.recordedOrders.size() < MAX_RECORDED_REQUESTS) {
      attacker.recordedOrders.add(signed);
    }
    return true;
  }

  @Override
  public long poll(long nowNanos) {
    if (nowNanos >= nextReplayNanos) {
      nextReplayNanos = nowNanos + REPLAY_INTERVAL_NANOS;
      attacker.recordedOrders.stream()
          .filter(signed -> attacker.findSequenceStatus(signed.request()) == SequenceStatus.NEXT)
          .findFirst()
          .filter(signed -> attacker.proposer.hasWindow(Attacker.ALL_SLOTS))
          .ifPresent(
              signed ->
                  attacker.proposer.proposeBatch(
                      AttackKind.REPLAY_ORDERS, List.of(signed), Attacker.ALL_SLOTS));
    }
    return nextReplayNanos;
  }
}
