package io.gridcast.provisioning.move;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Tells a shard that lacks a group from one that is down, since neither answers an order. The first
 * keeps committing placements.
 */
final class AbsenceProbe {
  private static final int COMMIT_COUNT = 4;
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Supplier<BooleanSupplier> publisher;
  private BooleanSupplier isCommitted;
  private int commitCount;
  private long intervalEndNanos = Long.MAX_VALUE;

  /** {@code publisher} offers a new version, and returns whether the shards have committed it. */
  AbsenceProbe(Supplier<BooleanSupplier> publisher) {
    this.publisher = publisher;
    isCommitted = publisher.get();
  }

  /** Returns whether the shards have followed the group's assignment. */
  boolean hasCommitted() {
    return commitCount > 0;
  }

  /** Returns whether a shard that has not answered by now lacks the group. */
  boolean pollCompletion(long nowNanos) {
    if (intervalEndNanos == Long.MAX_VALUE && isCommitted.getAsBoolean()) {
      commitCount++;
      intervalEndNanos = nowNanos + INTERVAL_NANOS;
    }
    if (nowNanos >= intervalEndNanos && commitCount < COMMIT_COUNT) {
      intervalEndNanos = Long.MAX_VALUE;
      isCommitted = publisher.get();
    }
    return nowNanos >= intervalEndNanos;
  }
}
