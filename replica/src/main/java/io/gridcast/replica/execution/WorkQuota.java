package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Operation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The replicated limits on the work of one sender and of one log entry. Correct replicas delay a
 * sender's requests well before its limit, so it binds only a request of many expensive calls, or a
 * client that a hostile replica proposes for.
 */
public final class WorkQuota implements Encodable {
  /** An operation's work up to this is not charged, since the limits on operations cover it. */
  public static final long INCLUDED_NANOS = 20_000;

  static final long MAX_SENDER_NANOS = 120_000_000;

  /** A sender's debt falls by a quarter of the agreed time that passes. */
  private static final int REPAYMENT_DIVISOR = 4;

  /** Above what one sender can use, so that no one sender exhausts an entry. */
  private static final long MAX_ENTRY_NANOS = 200_000_000;

  /** What each sender, and each call, may still use in an exhausted entry. */
  private static final long RESIDUAL_NANOS = 2_000_000;

  /**
   * What a sender beyond its limit may still use in one entry for each kind of outbox operation, so
   * that neither updates nor reads make its acknowledgements fail. It covers 4 full scans.
   */
  private static final long OUTBOX_RESERVE_NANOS = 10_000_000;

  private record OutboxReserve(ClientId sender, Operation.Kind kind) {}

  /** For each sender that has a debt, the agreed time at which it is repaid. */
  private final Map<ClientId, Long> repaidMicros = new LinkedHashMap<>();

  private final Map<ClientId, Long> entryNanosBySender = new HashMap<>();
  private final Map<OutboxReserve, Long> usedNanosByReserve = new HashMap<>();
  private long entryNanos;
  private long nowMicros;

  void startEntry(long timestampMicros) {
    nowMicros = timestampMicros;
    if (entryNanos > 0) {
      entryNanos = 0;
      entryNanosBySender.clear();
      usedNanosByReserve.clear();
    }
  }

  /** Returns the limit of {@code sender}'s next operation, or 0 if it must be refused. */
  long getLimitNanos(ClientId sender) {
    if (getDebtMicros(sender) * 1000 > MAX_SENDER_NANOS * REPAYMENT_DIVISOR) {
      return 0;
    }
    if (entryNanos <= MAX_ENTRY_NANOS) {
      return WorkMeter.MAX_CALL_NANOS;
    }
    return entryNanosBySender.getOrDefault(sender, 0L) > RESIDUAL_NANOS ? 0 : RESIDUAL_NANOS;
  }

  /** Records the work of one operation, and returns the part that is charged. */
  long chargeOperation(ClientId sender, long workNanos) {
    long chargedNanos = Math.max(0, workNanos - INCLUDED_NANOS);
    if (chargedNanos > 0) {
      entryNanos += Math.min(chargedNanos, MAX_ENTRY_NANOS - MAX_SENDER_NANOS);
      entryNanosBySender.merge(sender, chargedNanos, Long::sum);
      addDebt(sender, chargedNanos);
    }
    return chargedNanos;
  }

  /** {@code chargedNanos} is a result of {@link #chargeOperation}. */
  void chargeOutboxReserve(ClientId sender, Operation.Kind kind, long chargedNanos) {
    if (chargedNanos > 0) {
      usedNanosByReserve.merge(new OutboxReserve(sender, kind), chargedNanos, Long::sum);
    }
  }

  boolean hasExhaustedOutboxReserve(ClientId sender, Operation.Kind kind) {
    return usedNanosByReserve.getOrDefault(new OutboxReserve(sender, kind), 0L)
        > OUTBOX_RESERVE_NANOS;
  }

  /** Leaves exactly what a member has that restores the checkpoint at {@code timestampMicros}. */
  void removeDebtsRepaidBy(long timestampMicros) {
    repaidMicros.values().removeIf(micros -> micros <= timestampMicros);
  }

  void restoreFrom(Decoder decoder) {
    for (int count = decoder.getInt(); count > 0; count--) {
      repaidMicros.put(ClientIds.read(decoder), decoder.getLong());
    }
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(repaidMicros.size());
    repaidMicros.forEach((sender, micros) -> ClientIds.write(encoder, sender).putLong(micros));
  }

  private void addDebt(ClientId sender, long workNanos) {
    repaidMicros.put(
        sender, nowMicros + getDebtMicros(sender) + workNanos * REPAYMENT_DIVISOR / 1000);
  }

  private long getDebtMicros(ClientId sender) {
    Long micros = repaidMicros.get(sender);
    return micros == null ? 0 : Math.max(0, micros - nowMicros);
  }
}
