package io.gridcast.simulator.runtime;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The thin link that all connections of one machine share. Each direction has one unbounded FIFO
 * queue, which is the worst case for a small frame behind a large one.
 */
public final class AccessLink {
  /** IPv4 and TCP with timestamps. It is also the size of an acknowledgement. */
  private static final int PACKET_HEADER_BYTES = 52;

  private static final int SEGMENT_BYTES = 1448;

  /** The frame's length, and a TLS 1.3 record as the JDK pads it. */
  private static final int FRAME_OVERHEAD_BYTES = 4 + 38;

  private final long bitsPerSecond;
  private final long delayNanos;
  private final Direction uplink = new Direction();
  private final Direction downlink = new Direction();
  private @Nullable LongPredicate lossModel;

  /** When the first and the last packet of a frame arrive. */
  record Arrival(long firstNanos, long lastNanos) {}

  private final class Direction {
    long idleAtNanos;
    long byteCount;

    /** Returns when the last of {@code packetBytes} has been transmitted. */
    long enqueueBytes(int packetBytes, long nowNanos) {
      byteCount += packetBytes;
      idleAtNanos =
          Math.max(idleAtNanos, nowNanos) + 8L * packetBytes * Nanos.SECOND / bitsPerSecond;
      return idleAtNanos;
    }
  }

  public AccessLink(long bitsPerSecond, long roundTripNanos) {
    this.bitsPerSecond = bitsPerSecond;
    this.delayNanos = roundTripNanos / 2;
  }

  /** {@code model} decides from its time whether a packet is lost. Each frame counts as one. */
  public void setLossModel(LongPredicate model) {
    lossModel = model;
  }

  boolean hasLoss() {
    return lossModel != null;
  }

  boolean isPacketLost(long timeNanos) {
    return lossModel != null && lossModel.test(timeNanos);
  }

  long getRoundTripNanos() {
    return 2 * delayNanos;
  }

  /** Returns the IP bytes that the machine has sent. */
  public long getSentBytes() {
    return uplink.byteCount;
  }

  /** Returns the IP bytes that were sent to the machine. */
  public long getReceivedBytes() {
    return downlink.byteCount;
  }

  /** Queues a frame's packets, and one acknowledgement for every two in the other direction. */
  Arrival transmitFrame(boolean isUplink, int frameBytes, long nowNanos) {
    int payloadBytes = frameBytes + FRAME_OVERHEAD_BYTES;
    int packetCount = (payloadBytes + SEGMENT_BYTES - 1) / SEGMENT_BYTES;
    int firstBytes = Math.min(payloadBytes, SEGMENT_BYTES) + PACKET_HEADER_BYTES;
    int totalBytes = payloadBytes + packetCount * PACKET_HEADER_BYTES;
    Direction forward = isUplink ? uplink : downlink;
    Direction backward = isUplink ? downlink : uplink;
    backward.enqueueBytes((packetCount + 1) / 2 * PACKET_HEADER_BYTES, nowNanos);
    return new Arrival(
        forward.enqueueBytes(firstBytes, nowNanos) + delayNanos,
        forward.enqueueBytes(totalBytes - firstBytes, nowNanos) + delayNanos);
  }
}
