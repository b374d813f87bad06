package io.gridcast.client.internal.link;

import io.gridcast.client.GroupProgress;
import io.gridcast.client.internal.lease.CellClock;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Counts the members' {@link ReplicaFrame.Progress} frames. A member vouches for the group while
 * its last frame is recent and shows no stall, and 3 members include a correct one.
 */
public final class ProgressQuorum {
  /** Outlasts an election of the wormholes, and the pause of a move. */
  private static final int MAX_STALL_MILLIS = 2000;

  private static final long FRAME_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Bounds the delay that other data on a member's connection can add to a timeout. */
  private static final long MAX_FRAME_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A connection whose frame is overdue is sampled this often, and each sample lasts for two. */
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** More than the transport's heartbeats, and less than a seventh of 16 kbit/s. */
  private static final int MIN_BACKLOG_BYTES = 256;

  private final ReplicaLinks links;
  private final CellClock clock;
  private final long[] deadlinesNanos = createTimes();
  private final long[] maxDeadlinesNanos = createTimes();
  private final long[] commitsNanos = createTimes();
  private final long[] sampledBytes = new long[Thresholds.SLOT_COUNT];
  private long sampleAtNanos = Long.MAX_VALUE;
  private boolean isWatching;
  private GroupProgress progress = GroupProgress.UNKNOWN;

  public ProgressQuorum(ReplicaLinks links, CellClock clock) {
    this.links = links;
    this.clock = clock;
  }

  public GroupProgress getProgress() {
    return progress;
  }

  public void startWatching(long nowNanos) {
    if (!isWatching) {
      isWatching = true;
      watchSlots(links.getActiveMask(), nowNanos);
    }
  }

  /** Only the first links get a timeout without a frame, so redialing hides no outage. */
  public void watchSlots(int slotMask, long nowNanos) {
    if (!isWatching || slotMask == 0) {
      return;
    }
    links.send(slotMask, new ClientFrame.WatchProgress().encode(), false, nowNanos);
    if (progress.equals(GroupProgress.UNKNOWN)) {
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        restartTimeout(slot, nowNanos);
      }
      updateProgress();
    }
  }

  public void addFrame(int slot, ReplicaFrame.Progress frame, long nowNanos) {
    if (!isWatching) {
      return;
    }
    if (frame.stallMillis() < MAX_STALL_MILLIS) {
      restartTimeout(slot, nowNanos);
    } else {
      deadlinesNanos[slot] = Math.min(deadlinesNanos[slot], nowNanos);
      maxDeadlinesNanos[slot] = deadlinesNanos[slot];
    }
    // The agreed time dates the commit, since the frame may have waited behind a backlog.
    if (clock.hasBounds()) {
      long ageMicros = Math.max(0, clock.getLatestMicros(nowNanos) - frame.commitMicros());
      commitsNanos[slot] = nowNanos - Math.min(ageMicros, TimeUnit.DAYS.toMicros(1)) * 1000;
    }
    updateProgress();
  }

  /**
   * Extends the timeout of each member whose connection delivers other data, behind which its frame
   * may wait. Groups share that connection. Returns the next deadline.
   */
  public long poll(long nowNanos) {
    if (nowNanos >= sampleAtNanos) {
      sampleAtNanos = Long.MAX_VALUE;
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        long byteCount = links.sumReceivedBytes(1 << slot);
        if (byteCount - sampledBytes[slot] >= MIN_BACKLOG_BYTES) {
          long extendedNanos =
              Math.min(maxDeadlinesNanos[slot], nowNanos + 2 * SAMPLE_INTERVAL_NANOS);
          deadlinesNanos[slot] = Math.max(deadlinesNanos[slot], extendedNanos);
        }
        sampledBytes[slot] = byteCount;
      }
      updateProgress();
      sampleAtNanos =
          nowNanos < progress.stallDeadlineNanos()
              ? nowNanos + SAMPLE_INTERVAL_NANOS
              : Long.MAX_VALUE;
    }
    return sampleAtNanos;
  }

  private void restartTimeout(int slot, long nowNanos) {
    deadlinesNanos[slot] = nowNanos + FRAME_TIMEOUT_NANOS;
    maxDeadlinesNanos[slot] = nowNanos + MAX_FRAME_TIMEOUT_NANOS;
    sampledBytes[slot] = links.sumReceivedBytes(1 << slot);
    sampleAtNanos = Math.min(sampleAtNanos, nowNanos + SAMPLE_INTERVAL_NANOS);
  }

  private void updateProgress() {
    progress =
        new GroupProgress(
            Slots.getThirdHighest(deadlinesNanos), Slots.getThirdHighest(commitsNanos));
  }

  private static long[] createTimes() {
    long[] timesNanos = new long[Thresholds.SLOT_COUNT];
    Arrays.fill(timesNanos, Long.MIN_VALUE);
    return timesNanos;
  }
}
