package io.gridcast.client.internal.link;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The latency of a client's requests, and the rate of the link that its 7 connections share. The
 * latency that an idle cell cannot explain is attributed to the bytes of the request and its reply,
 * so that rate is a lower bound, which sets timeouts and windows. Whether to save copies depends on
 * the measurements of {@link LinkProbe}, which exclude the distance. See journal/thin-links.md.
 */
public final class LinkEstimate {
  /** What IPv4, TCP, TLS and the length add to a frame. */
  public static final int PACKET_OVERHEAD_BYTES = 94;

  /** The payload rate of 64 kbit/s, the thinnest supported link, beside other traffic. */
  private static final long MAX_NANOS_PER_BYTE = TimeUnit.SECONDS.toNanos(1) / 6000;

  /** From this size on, a request, reply or event crosses even a fast link only once. */
  public static final int LARGE_FRAME_BYTES = 4096;

  /**
   * Coalescing must not expose small messages to a hostile primary. A request of this size is bulk
   * data, whatever its messages' sizes.
   */
  private static final int LARGE_COALESCED_BYTES = 4 * LARGE_FRAME_BYTES;

  /**
   * A measurement cannot resolve the rates at which the copies of a larger request take seconds.
   */
  private static final int MAX_COPIED_BYTES = 4 * LARGE_COALESCED_BYTES;

  private static final int MIN_DIGESTED_BYTES = ClientFrame.DigestThreshold.MIN_BYTES;

  /** Fewer samples may all come from a cold JVM. */
  private static final int MIN_SAMPLE_COUNT = 4;

  /** A large request that is slower still is put down to the cell, not to a shaper's burst. */
  private static final int MAX_BURST_FACTOR = 4;

  private static final int MIN_WINDOW_BYTES = 4096;
  private static final int INITIAL_WINDOW_BYTES = 16 * 1024;
  private static final int FULL_PACKET_BYTES = 1500;
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** An outage says nothing about load. */
  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Two requests in a row that take longer show that the link has slowed. */
  private static final long SLOWDOWN_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The pauses of both ends' event loops differ by this much between a ping and a request. */
  private static final long JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A lost packet or a stall spoils single measurements, so the lowest of this many counts. */
  private static final int MEASUREMENT_COUNT = 3;

  private static final long QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Slow syncs and single lost packets stay below it. */
  private static final long MAX_CELL_JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The time that {@code wireBytes} took. */
  private record Measurement(long durationNanos, long wireBytes) {}

  private final long hedgeDelayNanos;
  private final ArrayDeque<Measurement> measurements = new ArrayDeque<>();
  private long measuredNanosPerByte = MAX_NANOS_PER_BYTE;
  private long roundTripNanos;

  /** How long the members held the last measured request. */
  private long holdNanos;

  private boolean isCellOverloaded;
  private final RecentMinimum minLatency = new RecentMinimum();
  private final RecentMinimum minByteCost = new RecentMinimum();

  /** Small frames may pass within a traffic shaper's burst, so slow large ones override them. */
  private final RecentMinimum minLargeByteCost = new RecentMinimum();

  private long sampleCount;
  private long countedAtNanos = Long.MIN_VALUE;
  private long countedLatencyNanos;
  private long nanosPerByte = MAX_NANOS_PER_BYTE;
  private long meanNanos;

  /** The shortest handshake, which moves about one full packet in each direction. */
  private long handshakeNanos = Long.MAX_VALUE;

  /** The latency of the answered request that was sent last, at {@code lastSentAtNanos}. */
  private long lastLatencyNanos;

  private long lastSentAtNanos = Long.MIN_VALUE;

  /** The counted sample before the newest. They do not overlap, so no outage delays both. */
  private long priorLatencyNanos;

  public LinkEstimate(long hedgeDelayNanos) {
    this.hedgeDelayNanos = hedgeDelayNanos;
  }

  /** Records a request that was sent to {@code copyCount} members and has its reply. */
  public void addSample(
      int requestBytes, int copyCount, int replyBytes, long latencyNanos, long nowNanos) {
    long wireBytes =
        getWireBytes(requestBytes, copyCount)
            + (long) replyBytes
                * (replyBytes < getDigestThreshold() ? Thresholds.MATCHING_COPIES : 1);
    long excessNanos = Math.max(0, latencyNanos - getIdleCellNanos());
    long cost = Math.min(MAX_NANOS_PER_BYTE, excessNanos / wireBytes);
    long largeCost = excessNanos > DEADLINE_NANOS ? cost : 0;
    long sentAtNanos = nowNanos - latencyNanos;
    if (sentAtNanos >= countedAtNanos
        && copyCount == Thresholds.SLOT_COUNT // No member can delay such a request.
        && !isCellOverloaded
        && Math.min(latencyNanos, countedLatencyNanos) - holdNanos > SLOWDOWN_LATENCY_NANOS) {
      // The faster link's estimate would send 7 copies, and resend them, for up to 10 minutes.
      minByteCost.clearSamples();
      minLargeByteCost.clearSamples();
      measurements.clear();
      measuredNanosPerByte = MAX_NANOS_PER_BYTE;
    }
    minByteCost.addSample(cost, nowNanos);
    minLargeByteCost.addSample(
        requestBytes + replyBytes >= LARGE_FRAME_BYTES ? largeCost : Long.MAX_VALUE, nowNanos);
    updateByteCost();

    long sampleNanos =
        Math.min(latencyNanos, MAX_SAMPLE_NANOS + getTransferNanos(FULL_PACKET_BYTES));
    minLatency.addSample(sampleNanos, nowNanos);
    if (sentAtNanos >= countedAtNanos) { // One outage delays all overlapping requests.
      sampleCount++;
      countedAtNanos = nowNanos;
      priorLatencyNanos = countedLatencyNanos;
      countedLatencyNanos = latencyNanos;
    }
    meanNanos += (sampleNanos - meanNanos) / Math.min(sampleCount, 8);
    if (sentAtNanos >= lastSentAtNanos) { // A fetched reply can follow those of newer requests.
      lastSentAtNanos = sentAtNanos;
      lastLatencyNanos = latencyNanos;
    }
  }

  /** Records whether the members ask for an interval, which then explains any latency. */
  public void setCellOverloaded(boolean value) {
    isCellOverloaded = value;
  }

  /** Records a request that went to all members, and spent {@code transitNanos} outside them. */
  void addMeasurement(
      int requestBytes, long pingNanos, long transitNanos, long cellNanos, long nowNanos) {
    long wireBytes = getWireBytes(requestBytes, Thresholds.SLOT_COUNT);
    if (measurements.size() == MEASUREMENT_COUNT) {
      measurements.removeFirst();
    }
    measurements.add(new Measurement(transitNanos - pingNanos, wireBytes));
    measuredNanosPerByte = computeMeasuredCost(JITTER_NANOS);
    roundTripNanos = pingNanos;
    holdNanos = cellNanos;
    long excessNanos = Math.max(0, transitNanos - MARGIN_NANOS);
    minByteCost.addSample(Math.min(MAX_NANOS_PER_BYTE, excessNanos / wireBytes), nowNanos);
    updateByteCost();
  }

  /** A link that is fast by any latency needs no further one, and an overload would distort it. */
  boolean allowsMeasurement() {
    return isThin() || (!isCellOverloaded && (measurements.isEmpty() || nanosPerByte > 0));
  }

  /** Returns whether requests queue although the link counts as fast, as behind a shaper. */
  boolean isDoubtful() {
    return measurements.isEmpty()
        || (!isThin() && meanNanos > getMinLatencyNanos() + QUEUEING_NANOS);
  }

  /** Returns whether 7 copies of even a small frame take noticeable time. */
  public boolean isThin() {
    return getCopiesNanos(MIN_DIGESTED_BYTES, Math.min(nanosPerByte, measuredNanosPerByte))
        > hedgeDelayNanos + 2 * MARGIN_NANOS;
  }

  public boolean isCellOverloaded() {
    return isCellOverloaded;
  }

  /** Returns whether a lost packet costs so much more than a round trip that probes pay. */
  public boolean isDistant() {
    return roundTripNanos > MARGIN_NANOS && !isThin() && !isCellOverloaded;
  }

  /**
   * Returns how long the first large request may take. Until then the distance explains most of
   * {@link #getTransferNanos}, and a silent primary would get seconds.
   */
  public long getFirstTransferNanos(long byteCount) {
    return Math.min(getTransferNanos(byteCount), 2 * byteCount * computeMeasuredCost(0));
  }

  void recordHandshake(long durationNanos) {
    handshakeNanos = Math.min(handshakeNanos, durationNanos);
  }

  public boolean hasSample() {
    return sampleCount > 0;
  }

  /**
   * Returns whether a recent sample was large, so that distance explains little of the estimate.
   */
  public boolean hasLargeSample() {
    return minLargeByteCost.getOrDefault(-1) >= 0;
  }

  public long getMeanLatencyNanos() {
    return meanNanos;
  }

  public long getMinLatencyNanos() {
    return minLatency.getOrDefault(0);
  }

  /** Returns the mean latency, or the last one if that was higher, without a single outage. */
  public long getExpectedLatencyNanos() {
    // After an outage, a member that drops a request would stall the session for as long again.
    long maxLatencyNanos = Math.max(MAX_SAMPLE_NANOS, 2 * priorLatencyNanos);
    return Math.min(Math.max(meanNanos, lastLatencyNanos), maxLatencyNanos);
  }

  /** Returns how long {@code byteCount} may take: twice the estimate, at no less than 64 kbit/s. */
  public long getTransferNanos(long byteCount) {
    return byteCount * Math.min(MAX_NANOS_PER_BYTE, 2 * nanosPerByte);
  }

  /** Returns how long the primary gets to commit a request, with {@code byteCount} in flight. */
  public long getProposalTimeoutNanos(long byteCount) {
    return getExpectedLatencyNanos() * 3 / 2
        + getTransferNanos(byteCount)
        + hedgeDelayNanos
        + 2 * MARGIN_NANOS;
  }

  /** Returns how long a member gets to begin the whole copy of a reply or event. */
  public long getFirstPacketTimeoutNanos() {
    return hedgeDelayNanos + MARGIN_NANOS + getQueueingNanos() + getPacketPairNanos();
  }

  /**
   * Returns the recent requests' wait in the cell, or 0 if the link or jitter may explain it.
   * Jitter grows with the distance, and a distant client has no time to spare for an interval.
   */
  public long getCellQueueingNanos() {
    long minNanos = Math.max(MAX_CELL_JITTER_NANOS, 2 * getMinLatencyNanos());
    return isThin() || getQueueingNanos() <= minNanos ? 0 : getQueueingNanos();
  }

  /** Returns by how much both the mean and the last latency exceed the shortest. */
  private long getQueueingNanos() {
    return Math.max(0, Math.min(meanNanos, lastLatencyNanos) - getMinLatencyNanos());
  }

  /** Returns how long two full packets may take. Without a sample, a handshake bounds it. */
  long getPacketPairNanos() {
    return Math.min(
        getTransferNanos(2 * FULL_PACKET_BYTES), hasSample() ? Long.MAX_VALUE : handshakeNanos);
  }

  /**
   * Returns the bytes of requests that may be in flight. No slow request reduces it, since an
   * overload needs large ones.
   */
  public long getWindowBytes() {
    return computeWindowBytes(minByteCost.getOrDefault(0));
  }

  /**
   * Returns what the link carries in half a second, judging by large requests too, or by a
   * handshake. The distance alone must not reduce it, since a small window disables pages.
   */
  public long getSafeWindowBytes() {
    if (!hasSample()) {
      long byteCount = WINDOW_NANOS * FULL_PACKET_BYTES / Math.max(1, handshakeNanos);
      return Math.min(INITIAL_WINDOW_BYTES, Math.max(MIN_WINDOW_BYTES, byteCount));
    }
    return computeWindowBytes(
        isThin() ? nanosPerByte : Math.min(nanosPerByte, measuredNanosPerByte));
  }

  /** Returns how many members get a request of {@code frameBytes} at first. */
  public int getRecipientCount(int frameBytes, int messageCount, boolean isUrgent) {
    boolean isLarge =
        frameBytes >= Math.min(messageCount * LARGE_FRAME_BYTES, LARGE_COALESCED_BYTES);
    // No member can delay a request that all get, so that is preferred while it meets the deadline.
    boolean wouldBeLate = meanNanos + getCopiesNanos(frameBytes, nanosPerByte) > DEADLINE_NANOS;
    // The members' delay causes both the coalescing and the latency, and says nothing of the link.
    boolean avoidsPrimary = isUrgent || (isCellOverloaded && !isLarge);
    if ((avoidsPrimary && canCopyToAll(frameBytes, messageCount))
        || (!isLarge && !(wouldBeLate && areCopiesSlow(frameBytes)))) {
      return Thresholds.SLOT_COUNT;
    }
    boolean isRateKnown =
        sampleCount >= MIN_SAMPLE_COUNT || (hasSample() && meanNanos <= getIdleCellNanos());
    return isRateKnown ? 1 : Thresholds.MATCHING_COPIES; // A hedge needs a known rate.
  }

  /** Returns whether the messages are small, and the measured link carries 7 copies in time. */
  public boolean canCopyToAll(int frameBytes, int messageCount) {
    return frameBytes < Math.min(messageCount * LARGE_FRAME_BYTES, MAX_COPIED_BYTES)
        && getCopiesNanos(frameBytes, Math.min(nanosPerByte, measuredNanosPerByte))
            <= hedgeDelayNanos + 2 * MARGIN_NANOS;
  }

  /** Returns the size from which only the primary sends a reply or event whole. */
  int getDigestThreshold() {
    return areCopiesSlow(MIN_DIGESTED_BYTES) ? MIN_DIGESTED_BYTES : LARGE_FRAME_BYTES;
  }

  private long getIdleCellNanos() {
    return 3 * hedgeDelayNanos + MARGIN_NANOS;
  }

  private long computeWindowBytes(long byteCostNanos) {
    return sampleCount == 0
        ? INITIAL_WINDOW_BYTES
        : Math.max(MIN_WINDOW_BYTES, WINDOW_NANOS / Math.max(1, byteCostNanos));
  }

  /** Returns whether the 6 further copies of a frame take longer than a hedge. */
  private boolean areCopiesSlow(int frameBytes) {
    // Small requests cannot resolve the rates at which only large copies are slow.
    long costNanos =
        frameBytes < LARGE_FRAME_BYTES
            ? Math.min(nanosPerByte, measuredNanosPerByte)
            : nanosPerByte;
    return getCopiesNanos(frameBytes, costNanos)
        > (sampleCount < MIN_SAMPLE_COUNT ? WINDOW_NANOS : hedgeDelayNanos + 2 * MARGIN_NANOS);
  }

  private static long getCopiesNanos(int frameBytes, long byteCostNanos) {
    return (Thresholds.SLOT_COUNT - 1) * byteCostNanos * (frameBytes + PACKET_OVERHEAD_BYTES);
  }

  /** Returns the bytes that precede a request's result, without those of its reply. */
  private static long getWireBytes(int requestBytes, int copyCount) {
    return (long) Math.min(copyCount, Thresholds.QUORUM) * (requestBytes + PACKET_OVERHEAD_BYTES)
        + Thresholds.MATCHING_COPIES * PACKET_OVERHEAD_BYTES;
  }

  private long computeMeasuredCost(long ignoredNanos) {
    long costNanos = MAX_NANOS_PER_BYTE;
    for (Measurement measurement : measurements) {
      long durationNanos = Math.max(0, measurement.durationNanos - ignoredNanos);
      costNanos = Math.min(costNanos, durationNanos / measurement.wireBytes);
    }
    return costNanos;
  }

  private void updateByteCost() {
    long minCost = minByteCost.getOrDefault(0);
    nanosPerByte =
        Math.max(minCost, Math.min(MAX_BURST_FACTOR * minCost, minLargeByteCost.getOrDefault(0)));
  }
}
