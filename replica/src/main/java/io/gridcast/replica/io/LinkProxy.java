package io.gridcast.replica.io;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayDeque;

/**
 * A {@link ServedLink} on the ordering thread. It holds the frames that were read before a stop or
 * a close took effect, so its listener sees the contract of {@link Link} unchanged.
 */
final class LinkProxy implements Link {
  private final ServedLink served;
  private final VerificationKey remoteKey;
  private final IoBridge bridge;
  private final BatchQueue<LinkCommand> commands;
  private final ArrayDeque<LinkEvent> input = new ArrayDeque<>(2);
  private long sentBytes;
  private long arrivalNanos;

  /** The events up to the last urgent one in {@code input}. */
  private int urgentCount;

  private boolean hasUrgentTurn;
  private boolean isReading = true;
  private boolean isClosed;

  // The served link reads these.
  private volatile long consumedCount;
  private volatile long consumedBytes;

  LinkProxy(
      ServedLink served,
      VerificationKey remoteKey,
      IoBridge bridge,
      BatchQueue<LinkCommand> commands) {
    this.served = served;
    this.remoteKey = remoteKey;
    this.bridge = bridge;
    this.commands = commands;
  }

  @Override
  public VerificationKey getRemoteKey() {
    return remoteKey;
  }

  @Override
  public void send(byte[] frame) {
    sentBytes += frame.length;
    addCommand(LinkCommand.Kind.SEND, frame, 0);
  }

  @Override
  public void sendBulk(byte[] frame) {
    sentBytes += frame.length;
    addCommand(LinkCommand.Kind.SEND_BULK, frame, 0);
  }

  @Override
  public int getQueuedBytes() {
    return isClosed ? 0 : (int) Math.min(Integer.MAX_VALUE, sentBytes - served.getWrittenBytes());
  }

  @Override
  public long getArrivalNanos(long nowNanos) {
    return arrivalNanos;
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    addCommand(LinkCommand.Kind.SET_MAX_FRAME_BYTES, LinkEvent.NO_FRAME, maxFrameBytes);
  }

  @Override
  public void setReading(boolean reading) {
    if (isReading != reading) {
      isReading = reading;
      addCommand(reading ? LinkCommand.Kind.START_READING : LinkCommand.Kind.STOP_READING);
      for (int count = reading ? input.size() : 0; count > 0; count--) {
        bridge.scheduleDelivery(this);
      }
      scheduleIfUrgent();
    }
  }

  @Override
  public void useSparseHeartbeats() {
    addCommand(LinkCommand.Kind.USE_SPARSE_HEARTBEATS);
  }

  @Override
  public void markGenuineHello() {
    addCommand(LinkCommand.Kind.MARK_GENUINE_HELLO);
  }

  @Override
  public void close() {
    addCommand(LinkCommand.Kind.CLOSE);
    isClosed = true;
    input.clear();
  }

  long getConsumedCount() {
    return consumedCount;
  }

  long getConsumedBytes() {
    return consumedBytes;
  }

  void addEvent(LinkEvent event) {
    if (!isClosed) {
      input.add(event);
      bridge.scheduleDelivery(this);
      if (event.isUrgent()) {
        urgentCount = input.size();
        scheduleIfUrgent();
      }
    }
  }

  /** Takes the turn that {@link IoBridge#scheduleUrgentTurn} has queued. */
  void deliverUrgentEvent(LinkListener listener, long nowNanos) {
    hasUrgentTurn = false;
    if (urgentCount > 0) {
      deliverEvent(listener, nowNanos);
      scheduleIfUrgent();
    }
  }

  /** Gives {@code listener} the oldest event, unless the link is stopped. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the ordering thread writes them.
  void deliverEvent(LinkListener listener, long nowNanos) {
    // The frames of a stopped link end with it, since no limit counts them afterwards.
    LinkEvent event = isReading ? input.poll() : input.peekLast();
    if (event == null || (!isReading && event.kind() != LinkEvent.Kind.CLOSED)) {
      return;
    }
    urgentCount = Math.max(0, urgentCount - 1);
    switch (event.kind()) {
      case OPENED -> listener.onOpen(this, nowNanos);
      case FRAME, LAST_FRAME -> {
        consumedCount++;
        consumedBytes += event.frame().length;
        arrivalNanos = event.arrivalNanos();
        listener.onFrame(this, event.frame(), nowNanos);
        if (event.kind() == LinkEvent.Kind.LAST_FRAME) {
          addCommand(LinkCommand.Kind.REOPEN_WINDOW);
        }
      }
      case CLOSED -> {
        isClosed = true;
        input.clear();
        listener.onClose(this, nowNanos);
      }
    }
  }

  private void scheduleIfUrgent() {
    if (urgentCount > 0 && isReading && !isClosed && !hasUrgentTurn) {
      hasUrgentTurn = true;
      bridge.scheduleUrgentTurn(this);
    }
  }

  private void addCommand(LinkCommand.Kind kind) {
    addCommand(kind, LinkEvent.NO_FRAME, 0);
  }

  private void addCommand(LinkCommand.Kind kind, byte[] frame, int maxFrameBytes) {
    if (!isClosed) {
      commands.addMessage(new LinkCommand(kind, served, frame, maxFrameBytes));
    }
  }
}
