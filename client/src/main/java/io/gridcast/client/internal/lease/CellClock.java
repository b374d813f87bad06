package io.gridcast.client.internal.lease;

import io.gridcast.api.Expiry;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.wormhole.api.Budgets;
import java.util.List;

/**
 * Bounds the cell's agreed time in terms of the local monotonic clock. Each sample is an agreed
 * timestamp that was taken between two local instants, so a replica that delays a frame can only
 * loosen that sample's bounds.
 */
public final class CellClock {
  /** The bounds widen by the cell's slew, and by 200 parts per million for the clocks' drift. */
  private static final long NANOS_PER_DRIFT_MICRO =
      1_000_000_000 / (Budgets.MAX_CLOCK_SLEW_PPM + 200);

  /** Bounds that are still wide after this many samples are put down to the link. */
  private static final int SETTLED_SAMPLE_COUNT = 3;

  /** A further lease is unlikely to narrow such bounds by more than it takes. */
  private static final long NARROW_MICROS = 100_000;

  /** The agreed time may step forward by this much when another host begins to coordinate. */
  public static final long MAX_STEP_MICROS = 100_000;

  /** Counts samples that do not overlap, since one outage delays all that do. 0 without bounds. */
  private long sampleCount;

  private long countedAtNanos;
  private long pauseDetectedNanos = Long.MIN_VALUE;
  private long sampledAtNanos;
  private long earliestMicros;
  private long latestMicros;
  private long epochMicros;

  /** Has the epoch that the group has brought into its shard. It does not affect the bounds. */
  private GroupOrigin origin = GroupOrigin.INITIAL;

  /** Returns the group's epoch. */
  public long getEpochMicros() {
    return origin.getGroupEpochMicros(epochMicros);
  }

  long getShardEpochMicros() {
    return epochMicros;
  }

  void setOrigin(GroupOrigin value) {
    origin = value;
  }

  /** The next shard's epoch is earlier if only this one was truncated. The group keeps its own. */
  void leaveShard() {
    origin = new GroupOrigin(0, 0, getEpochMicros(), List.of(), List.of());
    epochMicros = 0;
  }

  /** Discards the bounds, which say nothing about the time in another epoch. */
  void beginEpoch(long newEpochMicros) {
    epochMicros = newEpochMicros;
    sampleCount = 0;
  }

  public boolean mayHaveExpired(long issuedMicros, long expiryMicros, long nowNanos) {
    return Expiry.hasPassed(
        issuedMicros, expiryMicros, getLatestMicros(nowNanos), getEpochMicros());
  }

  public boolean hasBounds() {
    return sampleCount > 0;
  }

  /**
   * Returns whether the local clock has missed a pause, as when a hypervisor froze the machine,
   * since the cell has reached {@code timestampMicros}. That discards the bounds.
   */
  boolean detectPause(long timestampMicros, long nowNanos) {
    if (!hasBounds() || timestampMicros <= getLatestMicros(nowNanos) + MAX_STEP_MICROS) {
      return false;
    }
    sampleCount = 0;
    pauseDetectedNanos = nowNanos;
    return true;
  }

  public void addSample(long timestampMicros, long askedAtNanos, long nowNanos) {
    if (timestampMicros < epochMicros || askedAtNanos < pauseDetectedNanos) {
      return;
    }
    long earliest = timestampMicros;
    long delayNanos = nowNanos - askedAtNanos; // The cell's clock may have slewed during it.
    long latest = timestampMicros + delayNanos / 1000 + delayNanos / NANOS_PER_DRIFT_MICRO + 1;
    // Disjoint bounds mean that a machine was frozen, so the old ones are dropped.
    if (sampleCount > 0
        && earliest <= getLatestMicros(nowNanos)
        && latest >= getEarliestMicros(nowNanos)) {
      earliest = Math.max(earliest, getEarliestMicros(nowNanos));
      latest = Math.min(latest, getLatestMicros(nowNanos));
      if (askedAtNanos >= countedAtNanos) {
        sampleCount++;
        countedAtNanos = nowNanos;
      }
    } else {
      sampleCount = 1;
      countedAtNanos = nowNanos;
    }
    sampledAtNanos = nowNanos;
    earliestMicros = earliest;
    latestMicros = latest;
  }

  /** Returns the width of the bounds if a further sample is likely to reduce it, or else 0. */
  public long getReducibleErrorNanos() {
    long widthMicros = latestMicros - earliestMicros;
    return sampleCount < SETTLED_SAMPLE_COUNT && widthMicros > NARROW_MICROS
        ? widthMicros * 1000
        : 0;
  }

  /** Returns a time that the cell has certainly reached at the local instant {@code atNanos}. */
  public long getEarliestMicros(long atNanos) {
    return earliestMicros + getMinAdvanceMicros(atNanos - sampledAtNanos);
  }

  /** Returns the least that the agreed time advances in {@code elapsedNanos} of local time. */
  public static long getMinAdvanceMicros(long elapsedNanos) {
    return elapsedNanos / 1000 - elapsedNanos / NANOS_PER_DRIFT_MICRO;
  }

  /** Returns a time that the cell has certainly not passed at the local instant {@code atNanos}. */
  public long getLatestMicros(long atNanos) {
    long elapsedNanos = atNanos - sampledAtNanos;
    return latestMicros + elapsedNanos / 1000 + elapsedNanos / NANOS_PER_DRIFT_MICRO + 1;
  }
}
