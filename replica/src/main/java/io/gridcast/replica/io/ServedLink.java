package io.gridcast.replica.io;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.multiplex.LinkDemultiplexer;
import java.util.ArrayDeque;

/** An accepted link or channel, on the thread of its {@link IoCore}. */
final class ServedLink {
  /** The frames that may wait for the ordering thread, so one link cannot fill its round. */
  static final int WINDOW_FRAME_COUNT = 32;

  final Link link;
  final LinkProxy proxy;

  /** Whether the core has it in its queue of links with output. */
  boolean isScheduled;

  private final ArrayDeque<byte[]> bulkFrames = new ArrayDeque<>(0);
  private int maxFrameBytes = Limits.MAX_HELLO_BYTES;
  private long forwardedCount;
  private long forwardedBytes;
  private long sentBytes;
  private boolean isReading = true;
  private boolean isWindowFull;
  private boolean isHelloPending;
  private boolean isPeer;
  private boolean isClosed;

  /** The bytes of output that have left the process. The proxy reads it. */
  private volatile long writtenBytes;

  @SuppressWarnings("ConstructorLeaksThis") // The proxy only stores it.
  ServedLink(Link link, IoBridge bridge, BatchQueue<LinkCommand> commands) {
    this.link = link;
    this.proxy = new LinkProxy(this, link.getRemoteKey(), bridge, commands);
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the input that the ordering thread has not handled. */
  long getBufferedBytes() {
    return forwardedBytes - proxy.getConsumedBytes();
  }

  /** Counts {@code frame}, and stops reading if it is the hello or fills the window. */
  LinkEvent forwardFrame(byte[] frame, long nowNanos) {
    if (forwardedCount == 0) {
      isHelloPending = true;
      isPeer = frame.length > 0 && frame[0] == PeerFrame.HELLO_TYPE;
      if (isPeer) {
        link.useLongTurns();
      }
      LinkDemultiplexer.deferHello(link);
    }
    forwardedCount++;
    forwardedBytes += frame.length;
    isWindowFull =
        isHelloPending
            || forwardedCount - proxy.getConsumedCount()
                >= (isPeer ? Link.LONG_TURN_FRAME_COUNT : WINDOW_FRAME_COUNT)
            || getBufferedBytes() >= maxFrameBytes;
    if (isWindowFull) {
      updateReading();
    }
    return new LinkEvent(
        isWindowFull ? LinkEvent.Kind.LAST_FRAME : LinkEvent.Kind.FRAME,
        proxy,
        frame,
        link.getArrivalNanos(nowNanos),
        isPeer || ClientFrame.isUrgentRequest(frame));
  }

  void executeCommand(LinkCommand command, long nowNanos) {
    if (isClosed) {
      return;
    }
    switch (command.kind()) {
      case SEND -> sendFrame(command.frame());
      case SEND_BULK -> bulkFrames.add(command.frame());
      case SET_MAX_FRAME_BYTES -> {
        maxFrameBytes = command.maxFrameBytes();
        link.setMaxFrameBytes(maxFrameBytes);
      }
      case START_READING, STOP_READING -> {
        isReading = command.kind() == LinkCommand.Kind.START_READING;
        updateReading();
      }
      case USE_SPARSE_HEARTBEATS -> link.useSparseHeartbeats();
      case MARK_GENUINE_HELLO -> link.markGenuineHello();
      case REOPEN_WINDOW -> {
        isWindowFull = false;
        finishHello(nowNanos);
        updateReading();
      }
      case CLOSE -> {
        link.close();
        markClosed(nowNanos);
      }
    }
  }

  void markClosed(long nowNanos) {
    isClosed = true;
    bulkFrames.clear();
    finishHello(nowNanos);
  }

  /** Returns whether {@link #sendBulkFrames} would send any. */
  boolean canSendBulk() {
    return !bulkFrames.isEmpty()
        && link.getQueuedBytes() == 0
        && LinkDemultiplexer.hasBulkCredit(link);
  }

  /** Sends bulk frames until they reach {@code minBytes}, and returns their size. */
  int sendBulkFrames(int minBytes) {
    int byteCount = 0;
    while (byteCount < minBytes && !bulkFrames.isEmpty() && LinkDemultiplexer.hasBulkCredit(link)) {
      byteCount += bulkFrames.element().length;
      sendFrame(bulkFrames.remove());
    }
    return byteCount;
  }

  /** Updates what the proxy knows of the output, and returns whether any is left. */
  boolean publishWrittenBytes() {
    int queuedBytes = isClosed ? 0 : link.getQueuedBytes();
    writtenBytes = sentBytes - queuedBytes;
    return queuedBytes > 0 || !bulkFrames.isEmpty();
  }

  private void sendFrame(byte[] frame) {
    sentBytes += frame.length;
    link.send(frame);
  }

  private void finishHello(long nowNanos) {
    if (isHelloPending) {
      isHelloPending = false;
      LinkDemultiplexer.finishHello(link, nowNanos);
    }
  }

  private void updateReading() {
    link.setReading(isReading && !isWindowFull);
  }
}
