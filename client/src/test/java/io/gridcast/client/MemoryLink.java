package io.gridcast.client;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.function.Consumer;

/** One end of an in-memory link with a fixed delay. */
public final class MemoryLink implements Link {
  static final long DELAY_NANOS = 100_000;

  private final Scheduler scheduler;
  private final LinkListener listener;
  private final VerificationKey remoteKey;
  public MemoryLink peer;
  public boolean isClosed;
  boolean hasPartialFrame;
  boolean hasTailProbes;
  long receivedBytes;

  /** While true, frames stay in this end's queue. */
  public boolean isBlocked;

  /** The time for which each byte stays in this end's queue. */
  public long nanosPerByte;

  private long drainedAtNanos = Long.MIN_VALUE;
  private int queuedBytes;

  public MemoryLink(Scheduler scheduler, LinkListener listener, VerificationKey remoteKey) {
    this.scheduler = scheduler;
    this.listener = listener;
    this.remoteKey = remoteKey;
  }

  /** Calls this end's listener after the delay, unless this end is closed by then. */
  public void scheduleEvent(Consumer<LinkListener> event) {
    scheduler.schedule(
        DELAY_NANOS,
        () -> {
          if (!isClosed) {
            event.accept(listener);
          }
        });
  }

  @Override
  public VerificationKey getRemoteKey() {
    return remoteKey;
  }

  @Override
  public void send(byte[] frame) {
    if (isBlocked) {
      queuedBytes += frame.length;
    } else if (nanosPerByte == 0) {
      transmitFrame(frame);
    } else {
      queuedBytes += frame.length;
      drainedAtNanos = Math.max(drainedAtNanos, scheduler.nowNanos) + frame.length * nanosPerByte;
      scheduler.schedule(
          drainedAtNanos - scheduler.nowNanos,
          () -> {
            queuedBytes -= frame.length;
            transmitFrame(frame);
          });
    }
  }

  private void transmitFrame(byte[] frame) {
    if (!isClosed) {
      peer.scheduleEvent(target -> target.onFrame(peer, frame, scheduler.nowNanos));
    }
  }

  @Override
  public int getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public long getReceivedBytes() {
    return receivedBytes;
  }

  @Override
  public boolean hasPartialFrame() {
    return hasPartialFrame;
  }

  @Override
  public void setTailProbes(boolean isEnabled) {
    hasTailProbes = isEnabled;
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {}

  @Override
  public void setReading(boolean reading) {
    throw new UnsupportedOperationException("the client applies no backpressure on a link");
  }

  @Override
  public void close() {
    isClosed = true;
    peer.scheduleEvent(
        target -> {
          peer.isClosed = true;
          target.onClose(peer, scheduler.nowNanos);
        });
  }
}
