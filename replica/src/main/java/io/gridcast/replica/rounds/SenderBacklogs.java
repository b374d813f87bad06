package io.gridcast.replica.rounds;

import io.gridcast.api.ClientId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The work that this member has measured for each sender, beyond its share of the worker. */
final class SenderBacklogs {
  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  /** A backlog falls by a quarter of the time that passes. Admission allows a sender a fifth. */
  private static final int REPAYMENT_DIVISOR = 4;

  /** For each sender that has a backlog, when it is repaid. */
  private final Map<ClientId, Long> repaidNanos = new HashMap<>();

  /** No backlog exceeds the limit from this time on. */
  private long excessEndNanos = Long.MIN_VALUE;

  void addWork(ClientId sender, long workNanos, long nowNanos) {
    long endNanos =
        Math.max(nowNanos, repaidNanos.getOrDefault(sender, nowNanos))
            + REPAYMENT_DIVISOR * workNanos;
    repaidNanos.put(sender, endNanos);
    excessEndNanos = Math.max(excessEndNanos, endNanos - REPAYMENT_DIVISOR * MAX_BACKLOG_NANOS);
  }

  boolean hasAnyExcess(long nowNanos) {
    return nowNanos < excessEndNanos;
  }

  boolean hasExcess(ClientId sender, long nowNanos) {
    return repaidNanos.getOrDefault(sender, nowNanos) - nowNanos
        > REPAYMENT_DIVISOR * MAX_BACKLOG_NANOS;
  }

  void removeRepaid(long nowNanos) {
    repaidNanos.values().removeIf(endNanos -> endNanos <= nowNanos);
  }
}
