package io.gridcast.protocol.transport;

import io.gridcast.base.BootClock;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link Link} over TLS. It gets its channel once the handshake thread has authenticated it. */
final class TlsLink implements Link, ChannelHandler {
  /** Records decrypted plus frames parsed for one link before the others get their turn. */
  private static final int MAX_STEPS_PER_ROUND = 32;

  /**
   * A link with large frames reads again, up to this many of its largest frames. One proposer's
   * link carries as much as all clients' links together, so an equal share of a round would starve
   * it.
   */
  private static final int MAX_LARGE_FRAMES_PER_ROUND = 2;

  /** One key update needs about 20, and more with the JDK's own providers. */
  private static final int MAX_LOOKUPS_PER_RECORD = 48;

  private record Connection(TlsChannel channel, SelectionKey key, VerificationKey remoteKey) {}

  private final TlsNetwork network;
  private final LinkScheduler scheduler;
  private final ScratchBuffers scratch;
  private final LinkListener listener;
  private final FrameReader reader;
  private final FrameWriter writer = new FrameWriter();
  private final OverheadLimit overhead = new OverheadLimit();
  private @Nullable Connection connection;
  private ByteBuffer plaintext = ScratchBuffers.EMPTY;
  private boolean reading = true;
  private boolean readScheduled;
  private boolean flushScheduled;
  private boolean awaitingWritable;
  private boolean writeFailed;
  private boolean closed;
  private int heartbeatIntervalCount = 1;
  private int maxStepsPerRound = MAX_STEPS_PER_ROUND;
  private int idleIntervalCount = 1;
  private int silentIntervalCount;
  private long receivedBytes;
  private boolean isAccepted;
  private @Nullable Runnable onAuthorized;
  private boolean isProbing;

  /** Whether the other end must still be told that the tail probes have ended. */
  private boolean owesLastProbe;

  /** When a frame was last written, while a tail probe is scheduled. */
  private long writtenAtNanos = Long.MIN_VALUE;

  TlsLink(TlsNetwork network, LinkScheduler scheduler, LinkListener listener) {
    this.network = network;
    this.scheduler = scheduler;
    this.scratch = scheduler.getScratch();
    this.listener = listener;
    this.reader = new FrameReader(listener::allocateBuffer);
  }

  @Override
  public VerificationKey getRemoteKey() {
    return getConnection().remoteKey();
  }

  @Override
  public void send(byte[] frame) {
    sendBuffer(frame, frame.length, () -> {});
  }

  @Override
  public void sendBuffer(byte[] buffer, int length, Runnable onReleased) {
    if (!closed && !writeFailed) {
      writer.add(buffer, length, onReleased);
      scheduleFlush();
    }
  }

  @Override
  public int getQueuedBytes() {
    int unsentBytes = connection == null || closed ? 0 : connection.channel().getUnsentBytes();
    return (int) Math.min(Integer.MAX_VALUE, writer.getQueuedBytes() + unsentBytes);
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    reader.setMaxFrameBytes(maxFrameBytes);
    overhead.markAuthorized();
    network.markAuthorized(this);
    if (onAuthorized != null) {
      onAuthorized.run();
      onAuthorized = null;
    }
  }

  @Override
  public void setReading(boolean reading) {
    if (this.reading != reading) {
      this.reading = reading;
      updateInterest();
      if (reading) {
        scheduleRead();
      }
    }
  }

  @Override
  public boolean hasPartialFrame() {
    return reader.hasPartialFrame() || (connection != null && connection.channel().hasInput());
  }

  @Override
  public long getReceivedBytes() {
    return receivedBytes;
  }

  @Override
  public long getArrivalNanos(long nowNanos) {
    return getLoop().getClock().getArrivalNanos();
  }

  @Override
  public void useSparseHeartbeats() {
    heartbeatIntervalCount = SPARSE_HEARTBEAT_FACTOR;
  }

  @Override
  public void useLongTurns() {
    maxStepsPerRound = LONG_TURN_FRAME_COUNT;
  }

  @Override
  public void setTailProbes(boolean isEnabled) {
    owesLastProbe |= isProbing && !isEnabled;
    isProbing = isEnabled;
    writer.setRequestsProbes(isEnabled);
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    flush();
    closed = true;
    writer.clear();
    network.removeLink(this);
    if (connection != null) {
      Sockets.closeQuietly(connection.channel().getSocket());
    }
  }

  @Override
  public void onReady(SelectionKey key) {
    int readyOps = key.readyOps();
    if ((readyOps & SelectionKey.OP_WRITE) != 0) {
      flush();
      network.requestPoll(); // The core may be waiting for getQueuedBytes to fall.
    }
    if ((readyOps & SelectionKey.OP_READ) != 0 && !readScheduled) {
      read(true);
    }
  }

  void markAccepted(Runnable authorizationListener) {
    onAuthorized = authorizationListener;
    isAccepted = true;
  }

  /** Takes over an authenticated channel, or closes it if the link was closed meanwhile. */
  void open(TlsChannel channel, VerificationKey remoteKey) {
    if (closed) {
      Sockets.closeQuietly(channel.getSocket());
      return;
    }
    try {
      connection =
          new Connection(
              channel, scheduler.getLoop().register(channel.getSocket(), 0, this), remoteKey);
    } catch (IOException e) {
      fail();
      return;
    }
    updateInterest();
    scheduleFlush();
    scheduleRead(); // Frames may have arrived with the end of the handshake.
    network.requestPoll();
    listener.onOpen(this, BootClock.getNanos());
  }

  EventLoop getLoop() {
    return scheduler.getLoop();
  }

  /** Replaces the cancelled key, after the loop has changed its selector. */
  void registerAgain(int interestOps) {
    Connection old = getConnection();
    try {
      SelectionKey key = getLoop().register(old.channel().getSocket(), interestOps, this);
      connection = new Connection(old.channel(), key, old.remoteKey());
    } catch (IOException e) {
      fail();
    }
  }

  /** Closes the link and tells its listener. Never called from inside a call of the listener's. */
  void fail() {
    if (!closed) {
      close();
      network.requestPoll();
      listener.onClose(this, BootClock.getNanos());
    }
  }

  /** Ends a heartbeat interval: sends a heartbeat if idle, and fails if the peer is silent. */
  void checkLiveness(int maxSilentIntervals) {
    if (connection == null || closed) {
      return;
    }
    if (reading && ++silentIntervalCount > maxSilentIntervals + 2 * (heartbeatIntervalCount - 1)) {
      fail();
      return;
    }
    if (idleIntervalCount >= heartbeatIntervalCount) {
      writer.addHeartbeat();
      flush();
    }
    idleIntervalCount++;
    overhead.startInterval();
    connection.channel().releaseSpareBuffers();
  }

  /** Returns the input that this link and its listener hold. */
  long getBufferedBytes() {
    return connection == null
        ? 0
        : listener.getBufferedBytes(this)
            + reader.getBufferedBytes()
            + plaintext.remaining()
            + connection.channel().getInputBytes();
  }

  void runScheduledRead() {
    readScheduled = false;
    read(false);
  }

  /** Sends a tail probe, unless a frame was written after {@code scheduledAtNanos}. */
  void runScheduledProbe(long scheduledAtNanos) {
    if (writtenAtNanos > scheduledAtNanos) {
      scheduler.scheduleProbe(this, writtenAtNanos);
      return;
    }
    writtenAtNanos = Long.MIN_VALUE;
    if (writer.isEmpty() && !awaitingWritable) {
      owesLastProbe = false;
      writer.addHeartbeat();
      flush();
    }
  }

  void runScheduledFlush() {
    flushScheduled = false;
    flush();
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connection, "the link has not opened");
  }

  private void scheduleRead() {
    if (connection != null && !readScheduled) {
      readScheduled = true;
      scheduler.scheduleRead(this);
    }
  }

  private void scheduleFlush() {
    if (connection != null && !flushScheduled && !awaitingWritable) {
      flushScheduled = true;
      scheduler.scheduleFlush(this);
    }
  }

  private void updateInterest() {
    if (connection != null && connection.key().isValid()) {
      connection
          .key()
          .interestOps(
              (reading ? SelectionKey.OP_READ : 0)
                  | (awaitingWritable ? SelectionKey.OP_WRITE : 0));
    }
  }

  private void read(boolean socketReadable) {
    if (closed || !reading) {
      return;
    }
    TlsChannel channel = getConnection().channel();
    try {
      int remainingBytes = MAX_LARGE_FRAMES_PER_ROUND * reader.getMaxFrameBytes();
      int byteCount;
      do {
        // Buffered input goes first, so the end of the stream never overtakes a frame.
        byteCount = socketReadable ? channel.receive(scratch) : 0;
        if (byteCount > 0) {
          receivedBytes += byteCount;
          silentIntervalCount = 0;
        }
        int allocatedBytes = reader.getBufferedBytes();
        deliverFrames(channel);
        plaintext = scratch.retainRemaining(plaintext);
        channel.retainInput(scratch);
        network.countInputBytes(
            byteCount + Math.max(0, reader.getBufferedBytes() - allocatedBytes));
        remainingBytes -= byteCount;
      } while (byteCount >= ScratchBuffers.MAX_RECORD_BYTES
          && remainingBytes > 0
          && reading
          && !closed
          && !readScheduled);
    } catch (IOException e) {
      fail();
    }
  }

  private void deliverFrames(TlsChannel channel) throws IOException {
    for (int stepCount = 0; reading && !closed; stepCount++) {
      if (!plaintext.hasRemaining() && !channel.hasRecord()) {
        return;
      }
      if (stepCount == maxStepsPerRound) {
        silentIntervalCount = 0;
        scheduleRead();
        return;
      }
      if (plaintext.hasRemaining()) {
        byte[] frame = reader.readFrame(plaintext);
        overhead.countParse(frame != null);
        if (frame != null) {
          network.requestPoll();
          listener.onBuffer(this, frame, reader.getFrameBytes(), BootClock.getNanos());
        }
      } else {
        plaintext = channel.unwrapRecord(scratch, MAX_LOOKUPS_PER_RECORD);
        overhead.countRecord(plaintext.remaining());
      }
    }
  }

  private void flush() {
    if (connection == null || closed || writeFailed) {
      return;
    }
    if (writer.hasFrames()
        && (isAccepted ? reader.areProbesRequested() : isProbing || owesLastProbe)) {
      boolean isScheduled = writtenAtNanos != Long.MIN_VALUE;
      writtenAtNanos = BootClock.getNanos();
      if (!isScheduled) {
        scheduler.scheduleProbe(this, writtenAtNanos);
      }
    }
    TlsChannel channel = connection.channel();
    try {
      do {
        ByteBuffer records = channel.beginWrite(scratch);
        // The spare record is for a key update that the engine may put first.
        while (!writer.isEmpty() && records.remaining() >= 2 * ScratchBuffers.MAX_RECORD_BYTES) {
          ByteBuffer frames = scratch.outgoingPlaintext.clear();
          writer.drainTo(frames);
          frames.flip();
          while (frames.hasRemaining()) {
            channel.wrapRecord(frames, records);
          }
          idleIntervalCount = 0;
        }
        network.countSentBytes(channel.finishWrite(scratch));
      } while (!writer.isEmpty() && channel.getUnsentBytes() == 0);
    } catch (IOException e) {
      writeFailed = true;
      scheduler.getLoop().execute(this::fail);
      return;
    }
    boolean incomplete = !writer.isEmpty() || channel.getUnsentBytes() > 0;
    if (incomplete != awaitingWritable) {
      awaitingWritable = incomplete;
      updateInterest();
    }
  }
}
