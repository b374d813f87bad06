package io.gridcast.hostile;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.wormhole.api.VerificationKey;
import org.jspecify.annotations.Nullable;

/** A link as the product sees it. What the product sends passes through the {@link Interceptor}. */
final class Connection implements Link {
  final Link wire;
  final LinkListener listener;
  private final Interceptor interceptor;

  /** The slot at the other end, or -1 if that is not known to be a replica. */
  int slot;

  /** Set if the other end is a client. */
  @Nullable Credential credential;

  ClientFrame.@Nullable OpenSession openSession;

  boolean isOpen;

  /** Whether the two ends no longer agree on what was sent, so that only a new link is correct. */
  boolean isTampered;

  /** When the last delayed frame that must keep its order is sent. */
  long lastDueNanos = Long.MIN_VALUE;

  long sentFrameCount;

  Connection(Interceptor interceptor, Link wire, int slot, LinkListener listener) {
    this.interceptor = interceptor;
    this.wire = wire;
    this.slot = slot;
    this.listener = listener;
  }

  /** Follows a client's frames, and returns the request that {@code frame} carries, if any. */
  @Nullable SignedRequest extractRequest(ClientFrame frame) {
    if (frame instanceof ClientFrame.OpenSession open) {
      openSession = open;
    } else if (frame instanceof ClientFrame.CompactSubmit submit
        && credential != null
        && openSession != null) {
      return submit.expand(credential, openSession);
    }
    return frame instanceof ClientFrame.Submit submit ? submit.request() : null;
  }

  boolean isPeerIn(int slotMask) {
    return slot >= 0 && (slotMask & 1 << slot) != 0;
  }

  @Override
  public VerificationKey getRemoteKey() {
    return wire.getRemoteKey();
  }

  @Override
  public void send(byte[] frame) {
    interceptor.sendFrame(this, frame);
  }

  @Override
  public void sendBuffer(byte[] buffer, int length, Runnable onReleased) {
    if (interceptor.isTransparent()) {
      wire.sendBuffer(buffer, length, onReleased);
    } else {
      Link.super.sendBuffer(buffer, length, onReleased);
    }
  }

  /** An attacker that leaves frames alone must not delay its replies more than the product does. */
  @Override
  public void sendBulk(byte[] frame) {
    if (interceptor.passesOutput()) {
      wire.sendBulk(frame);
    } else {
      send(frame);
    }
  }

  @Override
  public long getArrivalNanos(long nowNanos) {
    return wire.getArrivalNanos(nowNanos);
  }

  @Override
  public int getQueuedBytes() {
    return wire.getQueuedBytes();
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    wire.setMaxFrameBytes(maxFrameBytes);
  }

  @Override
  public void setReading(boolean reading) {
    wire.setReading(reading);
  }

  @Override
  public void useSparseHeartbeats() {
    wire.useSparseHeartbeats();
  }

  @Override
  public void close() {
    interceptor.closeConnection(this);
  }
}
