package io.gridcast.replica.process;

import io.gridcast.base.BootClock;
import io.gridcast.wormhole.api.View;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps the heap near the size of its live data. On JDK 25 the serial collector expands the old
 * generation up to the maximum heap size before it collects it, so memtables that were promoted and
 * then written would stay resident. See journal/state-transfer.md.
 */
final class HeapGovernor {
  private static final long SOFT_ALLOWANCE_BYTES = 24L << 20;
  private static final long HARD_ALLOWANCE_BYTES = 192L << 20;

  /** Added unscaled. A member that promotes the usual 50 KB/s does not collect for 15 minutes. */
  private static final long BASE_ALLOWANCE_BYTES = 48L << 20;

  /** A full collection pauses ordering, so frequent ones would reach the 99th percentile. */
  private static final long SOFT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** During a rebuild the quorum may need every member, so that it cannot hide a pause. */
  private static final long REBUILD_ALLOWANCE_BYTES = 2 * HARD_ALLOWANCE_BYTES;

  /** Scaled, this spreads the postponed collections of a group half a second apart. */
  private static final long REBUILD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LongSupplier usedBytes;
  private final Runnable fullCollection;
  private final double scale;
  private long liveBytes;
  private long collectedAtNanos;
  private boolean hasJoiner;
  private long postponedUntilNanos;

  /** Creates a governor whose allowances and interval are multiplied by {@code scale}. */
  HeapGovernor(LongSupplier usedBytes, Runnable fullCollection, double scale, long nowNanos) {
    this.scale = scale;
    this.usedBytes = usedBytes;
    this.fullCollection = fullCollection;
    liveBytes = usedBytes.getAsLong();
    collectedAtNanos = nowNanos;
    postponedUntilNanos = nowNanos;
  }

  /**
   * A group's replicas allocate alike. Each slot has its own scale, so that they do not all pause
   * at once and the quorum hides each pause.
   */
  static HeapGovernor createForThisJvm(int slot) {
    Runtime runtime = Runtime.getRuntime();
    return new HeapGovernor(
        () -> runtime.totalMemory() - runtime.freeMemory(),
        runtime::gc,
        0.7 + 0.1 * slot,
        BootClock.getNanos());
  }

  void updateView(View view) {
    hasJoiner = !view.listJoiners().isEmpty();
  }

  /** Collects if the heap exceeds twice the last live size by more than the allowance. */
  void collectIfDue(long nowNanos) {
    if (hasJoiner) {
      postponedUntilNanos = nowNanos + (long) (scale * REBUILD_DELAY_NANOS);
    }
    if (usedBytes.getAsLong() > 2 * liveBytes + getAllowanceBytes(nowNanos)) {
      fullCollection.run();
      liveBytes = usedBytes.getAsLong();
      collectedAtNanos = nowNanos;
    }
  }

  private double getAllowanceBytes(long nowNanos) {
    if (nowNanos - postponedUntilNanos < 0) {
      return scale * REBUILD_ALLOWANCE_BYTES;
    }
    boolean isRecent = nowNanos - collectedAtNanos < scale * SOFT_INTERVAL_NANOS;
    return isRecent
        ? scale * HARD_ALLOWANCE_BYTES
        : BASE_ALLOWANCE_BYTES + scale * SOFT_ALLOWANCE_BYTES;
  }
}
