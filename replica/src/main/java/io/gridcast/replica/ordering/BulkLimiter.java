package io.gridcast.replica.ordering;

import io.gridcast.protocol.SignedRequest;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Limits the operations and bytes of all clients of a shard together, while it is {@linkplain
 * Contention contended}. Their own limits add up: a few clients' bursts, through every member at
 * once, would occupy the thread for most of a second. See journal/bulk-limit.md.
 *
 * <p>Each client has a reserved rate. Beyond it, the clients use a shared rate in round-robin
 * order.
 */
final class BulkLimiter {
  private static final long RESERVED_OPERATIONS_PER_SECOND = 1000;
  private static final long RESERVED_BYTES_PER_SECOND = 256 << 10;

  /** The shared rate as a multiple of the reserved one. It covers one substation's limit. */
  private static final int SHARED_RATE_FACTOR = 32;

  /** Every member may admit this much before it learns of the others' requests. */
  private static final long SHARED_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Bounds the debt that a hostile proposer can cause, since its requests pass no admission. */
  private static final long MAX_SHARED_DEBT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One client's state. */
  static final class Usage {
    private final CostRateLimiter reserved = new CostRateLimiter();

    /** When the shared rate has paid for the client's last request, and for all before it. */
    private long turnNanos = CostRateLimiter.NEVER;

    long getReadyNanos() {
      return Math.min(reserved.getReadyNanos(), turnNanos);
    }

    boolean isIdle(long nowNanos) {
      return reserved.getUnpaidNanos(nowNanos) == 0;
    }
  }

  private final CostRateLimiter shared = new CostRateLimiter();
  private final IntSupplier congestionFactor;

  /** {@code congestionFactor} divides the shared rate. */
  BulkLimiter(IntSupplier congestionFactor) {
    this.congestionFactor = congestionFactor;
  }

  void chargeRequest(Usage usage, SignedRequest signed, long nowNanos) {
    long costNanos =
        Math.max(
            TimeUnit.SECONDS.toNanos(signed.request().operations().size())
                / RESERVED_OPERATIONS_PER_SECOND,
            TimeUnit.SECONDS.toNanos(signed.getEncodedSize()) / RESERVED_BYTES_PER_SECOND);
    if (usage.reserved.getReadyNanos() <= nowNanos) {
      usage.reserved.charge(costNanos, nowNanos);
    } else if (shared.getUnpaidNanos(nowNanos) < MAX_SHARED_DEBT_NANOS) {
      shared.charge(costNanos * congestionFactor.getAsInt() / SHARED_RATE_FACTOR, nowNanos);
    }
    usage.turnNanos = nowNanos + shared.getUnpaidNanos(nowNanos) - SHARED_BURST_NANOS;
  }
}
