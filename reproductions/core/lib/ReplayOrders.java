package io.gridcast.hostile;

import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.Sessions.SequenceStatus;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces the module's behaviour of this name on the hostile host. It logs each console request, and proposes
 * those in the property history.replayedRequests unchanged whenever one is next in its session.
 */
final class ReplayOrders implements Behaviour {
  private static final long REPLAY_INTERVAL_NANOS = 50_000_000L;

  private final Attacker attacker;
  private final List<SignedRequest> requests =
      Stream.of(System.getProperty("history.replayedRequests", "").split(","))
          .filter(text -> !text.isEmpty())
          .map(text -> Decoder.decode(HexFormat.of().parseHex(text), SignedRequest::readFrom))
          .toList();
  private long nextReplayNanos = Long.MIN_VALUE;

  ReplayOrders(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public boolean allowRequest(Connection client, SignedRequest signed) {
    if (signed.request().getClient().role() == Role.CONSOLE) {
      System.err.println("recorded_request " + HexFormat.of().formatHex(signed.encode()));
    }
    return true;
  }

  @Override
  public long poll(long nowNanos) {
    if (nowNanos >= nextReplayNanos) {
      nextReplayNanos = nowNanos + REPLAY_INTERVAL_NANOS;
      requests.stream()
          .filter(signed -> attacker.findSequenceStatus(signed.request()) == SequenceStatus.NEXT)
          .findFirst()
          .filter(signed -> attacker.proposer.hasWindow(Attacker.ALL_SLOTS))
          .ifPresent(signed -> attacker.proposer.proposeBatch(AttackKind.REPLAY_ORDERS, List.of(signed), Attacker.ALL_SLOTS));
    }
    return nextReplayNanos;
  }
}
