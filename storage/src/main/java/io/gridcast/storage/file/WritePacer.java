package io.gridcast.storage.file;

import io.gridcast.storage.StoreOptions;
import java.util.concurrent.TimeUnit;

/**
 * How much a checkpoint writes between syncs. A vote's sync waits for that burst in the device's
 * queue, on every member at once, so the burst shrinks while its own sync is slow. See
 * journal/state-transfer.md.
 */
final class WritePacer {
  private static final long PACED_TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long EXPEDITED_TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(32);

  /** Where other replicas' writes make each sync slow, smaller bursts would only add syncs. */
  private static final int MAX_SHRINK_FACTOR = 2;

  private static final long FULL_BURST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final StoreOptions options;
  private long burstBytes;

  WritePacer(StoreOptions options) {
    this.options = options;
    burstBytes = options.syncIntervalBytes();
  }

  long getBurstBytes(boolean isExpedited) {
    long maxBytes = isExpedited ? options.syncIntervalBytes() : options.pacedSyncIntervalBytes();
    long minBytes = options.pacedSyncIntervalBytes() / MAX_SHRINK_FACTOR;
    return Math.max(minBytes, Math.min(maxBytes, burstBytes));
  }

  /** Returns the longest pause after a burst. A smaller burst does not lower the rate by itself. */
  long getMaxPauseNanos(boolean isExpedited) {
    return isExpedited
        ? 0
        : FULL_BURST_PAUSE_NANOS * getBurstBytes(false) / options.pacedSyncIntervalBytes();
  }

  void recordSync(long latencyNanos, boolean isExpedited) {
    long targetNanos = isExpedited ? EXPEDITED_TARGET_NANOS : PACED_TARGET_NANOS;
    burstBytes = getBurstBytes(isExpedited);
    if (latencyNanos > targetNanos) {
      burstBytes = burstBytes * targetNanos / latencyNanos;
    } else {
      burstBytes += burstBytes / 4;
    }
  }
}
