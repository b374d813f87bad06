package io.gridcast.protocol.multiplex;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.multiplex.ChannelFrame.Kind;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One group's share of a {@link MultiplexedLink}. It has a window of its own in each direction, so
 * a listener that stops reading it stops no other channel.
 */
final class Channel implements Link {
  /** A hello, and the few frames that a client sends before any answer. */
  private static final int UNAUTHORIZED_WINDOW_BYTES = 4096;

  final int id;
  private final LinkListener listener;
  private final Runnable onAbandoned;
  private final MultiplexedLink parent;
  private final ArrayDeque<byte[]> outgoingFrames = new ArrayDeque<>(2);
  private final ArrayDeque<byte[]> incomingFrames = new ArrayDeque<>(2);
  private @Nullable ByteArrayOutputStream fragments;

  /** The written bytes of the first outgoing frame. */
  private int outgoingOffset;

  private int queuedBytes;

  /** The costs of the frames in each direction that no credit has returned yet. */
  private int sentBytes;

  private int receivedBytes;

  /** The part of {@code receivedBytes} that the listener has been given. */
  private int deliveredBytes;

  private int maxFrameBytes = Limits.MAX_HELLO_BYTES;

  /** Set from the opening until the first input. */
  private long openedAtNanos = Long.MAX_VALUE;

  private boolean isAuthorized;
  private boolean hasGenuineHello;
  private boolean isHelloDeferred;
  private boolean isReading = true;
  private boolean isKnownToPeer;
  private boolean hasOpened;
  private boolean isProbing;
  private boolean isClosed;

  Channel(int id, MultiplexedLink parent, LinkListener listener, Runnable onAbandoned) {
    this.id = id;
    this.onAbandoned = onAbandoned;
    this.parent = parent;
    this.listener = listener;
  }

  @Override
  public VerificationKey getRemoteKey() {
    return parent.getLink().getRemoteKey();
  }

  @Override
  public void send(byte[] frame) {
    if (!isClosed) {
      outgoingFrames.add(frame);
      queuedBytes += ChannelFrame.HEADER_BYTES + frame.length;
      parent.scheduleOutput(this);
    }
  }

  @Override
  public int getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public void setMaxFrameBytes(int value) {
    maxFrameBytes = value;
    isAuthorized = true;
    parent.markAuthorized();
  }

  @Override
  public void markGenuineHello() {
    hasGenuineHello = true;
  }

  @Override
  public void setReading(boolean reading) {
    isReading = reading;
    if (reading && !incomingFrames.isEmpty()) {
      parent.scheduleEvents();
    }
  }

  @Override
  public boolean hasPartialFrame() {
    return fragments != null || parent.getLink().hasPartialFrame();
  }

  @Override
  public long getReceivedBytes() {
    return parent.getLink().getReceivedBytes();
  }

  @Override
  public long getArrivalNanos(long nowNanos) {
    return parent.getLink().getArrivalNanos(nowNanos);
  }

  @Override
  public long getSharedHandshakeNanos() {
    return parent.getHandshakeNanos();
  }

  @Override
  public void useSparseHeartbeats() {
    parent.getLink().useSparseHeartbeats();
  }

  @Override
  public void setTailProbes(boolean isEnabled) {
    if (isEnabled != isProbing && !isClosed) {
      isProbing = isEnabled;
      parent.countProbingChannel(isEnabled ? 1 : -1);
    }
  }

  @Override
  public void close() {
    if (hasOpened && !isClosed) {
      onAbandoned.run();
    }
    releaseChannel();
  }

  private void releaseChannel() {
    if (!isClosed) {
      setTailProbes(false);
      isClosed = true;
      outgoingFrames.clear();
      incomingFrames.clear();
      fragments = null;
      queuedBytes = 0;
      parent.closeChannel(this, isKnownToPeer);
    }
  }

  /** Closes the channel and tells its listener. */
  void failChannel(long nowNanos) {
    if (!isClosed) {
      releaseChannel();
      listener.onClose(this, nowNanos);
    }
  }

  /** Returns the next frame for the shared link, or null if there is none within the window. */
  byte @Nullable [] takeOutput() {
    byte[] source = outgoingFrames.peek();
    if (source == null) {
      return null;
    }
    int payloadBytes = Math.min(source.length - outgoingOffset, ChannelFrame.FRAGMENT_BYTES);
    Kind kind = outgoingOffset + payloadBytes == source.length ? Kind.LAST : Kind.FRAGMENT;
    int costBytes = ChannelFrame.getCostBytes(kind, payloadBytes);
    if (sentBytes + costBytes > parent.getSendWindowBytes()) {
      return null;
    }
    byte[] frame = ChannelFrame.createFrame(kind, id, payloadBytes);
    System.arraycopy(source, outgoingOffset, frame, ChannelFrame.HEADER_BYTES, payloadBytes);
    isKnownToPeer = true;
    sentBytes += costBytes;
    queuedBytes -= kind == Kind.LAST ? frame.length : payloadBytes;
    outgoingOffset += payloadBytes;
    if (kind == Kind.LAST) {
      outgoingFrames.remove();
      outgoingOffset = 0;
    }
    return frame;
  }

  /** Stops the whole link, since its next frames are checked against the hello's result. */
  void deferHello() {
    isHelloDeferred = true;
    parent.getLink().setReading(false);
  }

  void finishHello(long nowNanos) {
    isHelloDeferred = false;
    parent.getLink().setReading(true);
    parent.checkHello(this, nowNanos);
  }

  boolean hasBulkCredit() {
    return parent.hasBulkCredit();
  }

  boolean isHelloRefused() {
    return !isHelloDeferred && !isAuthorized && !hasGenuineHello;
  }

  /** Returns the costs of the input that the listener has not been given, or still holds. */
  long getBufferedBytes() {
    return isClosed ? 0 : receivedBytes - deliveredBytes + listener.getBufferedBytes(this);
  }

  void addCredit() {
    if (sentBytes < ChannelFrame.CREDIT_BYTES) {
      throw new MalformedDataException("a credit exceeds sentBytes=" + sentBytes);
    }
    sentBytes -= ChannelFrame.CREDIT_BYTES;
    parent.scheduleOutput(this);
  }

  void addInput(Kind kind, byte[] frame, long nowNanos) {
    int payloadBytes = frame.length - ChannelFrame.HEADER_BYTES;
    isKnownToPeer = true;
    if (openedAtNanos != Long.MAX_VALUE) { // A dialer sends its hello when the channel opens.
      parent.recordRoundTrip(nowNanos - openedAtNanos);
      openedAtNanos = Long.MAX_VALUE;
    }
    receivedBytes += ChannelFrame.getCostBytes(kind, payloadBytes);
    int windowBytes = isAuthorized ? parent.getReceiveWindowBytes() : UNAUTHORIZED_WINDOW_BYTES;
    int frameBytes = payloadBytes + (fragments == null ? 0 : fragments.size());
    if (receivedBytes > windowBytes || frameBytes > maxFrameBytes) {
      throw new MalformedDataException(
          "receivedBytes=%d exceeds windowBytes=%d, or frameBytes=%d exceeds maxFrameBytes=%d"
              .formatted(receivedBytes, windowBytes, frameBytes, maxFrameBytes));
    }
    if (isClosed) {
      return;
    }
    if (kind == Kind.LAST && fragments == null) {
      incomingFrames.add(Arrays.copyOfRange(frame, ChannelFrame.HEADER_BYTES, frame.length));
    } else {
      fragments = fragments == null ? new ByteArrayOutputStream() : fragments;
      fragments.write(frame, ChannelFrame.HEADER_BYTES, payloadBytes);
      if (kind == Kind.LAST) {
        incomingFrames.add(fragments.toByteArray());
        fragments = null;
      }
    }
    deliverEvents(nowNanos);
  }

  /** Makes the listener's calls that are due. The shared link must be open. */
  void deliverEvents(long nowNanos) {
    if (!hasOpened && !isClosed) {
      hasOpened = true;
      openedAtNanos = nowNanos;
      listener.onOpen(this, nowNanos);
    }
    while (isReading && !incomingFrames.isEmpty()) {
      byte[] frame = incomingFrames.remove();
      deliveredBytes += ChannelFrame.getCostBytes(Kind.LAST, frame.length);
      while (deliveredBytes >= ChannelFrame.CREDIT_BYTES) {
        deliveredBytes -= ChannelFrame.CREDIT_BYTES;
        receivedBytes -= ChannelFrame.CREDIT_BYTES;
        parent.getLink().send(ChannelFrame.createFrame(Kind.CREDIT, id, 0));
      }
      listener.onFrame(this, frame, nowNanos);
    }
  }
}
