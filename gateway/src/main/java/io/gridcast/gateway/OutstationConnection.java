package io.gridcast.gateway;

import io.gridcast.base.BootClock;
import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.InterrogationSchedule;
import io.gridcast.gateway.iec104.LinkLayer;
import io.gridcast.gateway.iec104.MalformedAsduException;
import io.gridcast.gateway.iec104.MonitorType;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One TCP connection to the outstation. Its methods exclude each other, except while it waits. */
final class OutstationConnection {
  /** Beyond this count, only each power of two is logged. */
  private static final int MAX_LOGGED_MALFORMED = 16;

  /** How long a stop waits for commits and for the outstation to confirm their acknowledgement. */
  private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int TIMER_RESOLUTION_MILLIS = 10;

  private final GatewaySettings settings;
  private final LeaseHolder lease;
  private final TelemetryPublisher publisher;
  private final Consumer<String> log;
  private final SocketChannel channel;
  private final Selector selector;
  private final LinkLayer link;
  private final ByteBuffer input = ByteBuffer.allocate(16 * LinkLayer.MAX_FRAME_BYTES).flip();
  private final FrameAcknowledger acknowledger;
  private final InterrogationSchedule interrogations;
  private final ConfirmationHistory confirmations;
  private final ConfirmedSelections selections = new ConfirmedSelections();
  private final BitSet ignoredTypeIds = new BitSet();

  private @Nullable CommandExchange exchange;
  private @Nullable String closeCause;
  private long startNanos;
  private long malformedCount;
  private boolean isEndKnownToOutstation;
  private volatile boolean hasBacklog = true;

  /** The caller owns the connected {@code channel} and the {@code selector}. */
  OutstationConnection(
      GatewaySettings settings,
      GroupCalls group,
      LeaseHolder lease,
      Set<PointId> interrogatedAlarmPoints,
      Set<PointId> summerTimePoints,
      Consumer<String> log,
      SocketChannel channel,
      Selector selector) {
    this.settings = settings;
    this.lease = lease;
    this.log = log;
    this.channel = channel;
    this.selector = selector;
    this.link = new LinkLayer(settings.link(), frame -> writeFrame(channel, frame));
    interrogations = new InterrogationSchedule(settings.interrogationInterval(), Long.MAX_VALUE);
    publisher =
        new TelemetryPublisher(
            settings,
            group,
            lease,
            interrogations,
            interrogatedAlarmPoints,
            summerTimePoints,
            log,
            selector::wakeup);
    confirmations = new ConfirmationHistory(settings.confirmationTimeout());
    acknowledger = new FrameAcknowledger(link, publisher);
  }

  long getLeaseId() {
    return lease.getLeaseId();
  }

  TelemetryPublisher getPublisher() {
    return publisher;
  }

  /** Returns whether updates are waiting, or the first interrogation is. Thread-safe. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Returns the time since data transfer started, or 0 if it never did. */
  long getTransferNanos() {
    return link.isStarted() ? BootClock.getNanos() - startNanos : 0;
  }

  /** Returns {@link GatewayLeaseState#mayHaveOpenConnection} once the connection has ended. */
  boolean mayHaveOpenConnection() {
    return link.isStarted()
        ? !isEndKnownToOutstation || publisher.isLateReplayPossible()
        : lease.getInitialState().mayHaveOpenConnection();
  }

  /**
   * Serves the connection until it fails, or has drained after {@code stopRequested}.
   *
   * @param loadListener runs when the wait for the group ends, and that for the outstation begins
   */
  void serveConnection(Runnable loadListener, Runnable startListener, BooleanSupplier stopRequested)
      throws IOException {
    String cause = "the gateway stopped";
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      // Closing then resets the connection, which discards a command that is still unsent.
      channel.setOption(StandardSocketOptions.SO_LINGER, 0);
      SelectionKey key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
      if (loadPublishedState(stopRequested)) {
        loadListener.run();
        transferData(key, startListener, stopRequested);
      }
    } catch (IOException e) {
      cause = Objects.requireNonNullElse(e.getMessage(), cause);
      // The gateway's own reset may be lost.
      isEndKnownToOutstation = e instanceof EOFException || e instanceof SocketException;
      throw e;
    } finally {
      markClosed(cause);
    }
  }

  /**
   * Hands over a command. The caller waits for its result before it submits the next.
   *
   * @param claimNanos when the claim, which has extended this connection's lease, was submitted
   */
  synchronized void submitCommand(CommandExchange next, long claimNanos) {
    boolean selected = selections.takeSelect(next.getIssued());
    lease.recordExtension(claimNanos);
    if (closeCause != null) {
      next.handleDisconnect(closeCause);
    } else if (next.getCommand().action() == Command.Action.OPERATE && !selected) {
      next.completeWith(
          Status.FAILED, "not sent: the outstation has not confirmed a select on this connection");
    } else {
      exchange = next;
      selector.wakeup();
    }
  }

  /** Records that {@code issued} replaces any selection of its point. */
  void discardSelection(GridEvent.CommandIssued issued) {
    selections.takeSelect(issued);
  }

  /** Answers test frames and renews the lease meanwhile. Returns false if the gateway stops. */
  private boolean loadPublishedState(BooleanSupplier stopRequested) throws IOException {
    while (!publisher.loadPublishedState()) {
      if (stopRequested.getAsBoolean() || Thread.currentThread().isInterrupted()) {
        return false;
      }
      selector.select(unused -> {}, TIMER_RESOLUTION_MILLIS);
      checkOpen(readFrames(false));
      lease.renewLease(BootClock.getNanos());
    }
    return true;
  }

  private void transferData(SelectionKey key, Runnable startListener, BooleanSupplier stopRequested)
      throws IOException {
    long drainDeadlineNanos = Long.MAX_VALUE;
    link.startDataTransfer(BootClock.getNanos());
    while (!Thread.currentThread().isInterrupted()) {
      selector.select(unused -> {}, TIMER_RESOLUTION_MILLIS);
      boolean wasStarted = link.isStarted();
      boolean stopping = stopRequested.getAsBoolean();
      pollConnection(stopping);
      long nowNanos = BootClock.getNanos();
      if (stopping) {
        if (drainDeadlineNanos == Long.MAX_VALUE) {
          drainDeadlineNanos = nowNanos + DRAIN_TIMEOUT_NANOS;
          link.verifyConnection();
        }
        if (acknowledger.drainFrames() || nowNanos >= drainDeadlineNanos) {
          isEndKnownToOutstation = !link.isVerificationPending();
          return;
        }
      }
      key.interestOps(acknowledger.hasCapacity() ? SelectionKey.OP_READ : 0);
      if (link.isStarted() && !wasStarted) {
        startNanos = nowNanos;
        interrogations.scheduleInterrogation(
            nowNanos + InterrogationSchedule.BACKLOG_END_TIMEOUT_NANOS);
        startListener.run();
      }
    }
  }

  private synchronized void pollConnection(boolean stopping) throws IOException {
    int byteCount = readFrames(stopping);
    if (link.isReceiveWindowFull()) {
      interrogations.recordBacklog(BootClock.getNanos());
    }
    confirmations.advanceTime(BootClock.getNanos(), link.isReceiveWindowFull());
    if (byteCount < 0) {
      acknowledger.recordVerification(); // Takes a last confirmation of a test frame.
    } else {
      advanceExchange();
    }
    // A command that is still unsent may wait for a renewal, which further updates would delay.
    publisher.submitUpdates(
        BootClock.getNanos(), exchange != null && !exchange.isSent() && !exchange.isDeferred());
    checkOpen(byteCount);
    long nowNanos = BootClock.getNanos();
    acknowledger.releaseCommittedFrames();
    publisher.advanceTime(nowNanos, link.isReceiveWindowFull());
    // Before that, the lease is not renewed, so a probe moves it to a gateway that gets answers.
    if (link.isStarted()) {
      lease.renewLease(nowNanos);
      if (publisher.prefetchReadings()
          && link.canSendAsdu()
          && interrogations.pollInterrogation(nowNanos)) {
        link.sendAsdu(Asdu.createInterrogation(settings.encoder().commonAddress()), nowNanos);
        publisher.recordInterrogationRequest();
      }
    }
    link.advanceTime(BootClock.getNanos());
    hasBacklog = publisher.hasWaitingUpdates() || !publisher.hasSentInterrogation();
  }

  /** Returns the number of bytes read, or -1 at the end of the stream. */
  private int readFrames(boolean stopping) throws IOException {
    int byteCount = channel.read(input.compact());
    input.flip();
    receiveFrames(stopping);
    return byteCount;
  }

  private static void checkOpen(int byteCount) throws EOFException {
    if (byteCount < 0) {
      throw new EOFException("the outstation closed the connection");
    }
  }

  /** While stopping, I frames are neither handled nor acknowledged: the successor gets them. */
  private void receiveFrames(boolean stopping) throws IOException {
    while (acknowledger.hasCapacity()) {
      FrameAcknowledger.Source source = FrameAcknowledger.Source.CHANGE_FRAME;
      CompletableFuture<Long> commit = TelemetryPublisher.NO_COMMIT;
      try {
        Asdu asdu = link.receiveAsdu(input, BootClock.getNanos());
        if (asdu == null) {
          return;
        }
        if (!stopping) {
          commit = handleAsdu(asdu);
          source = asdu.isChangeReport() ? source : FrameAcknowledger.Source.OTHER_FRAME;
        }
      } catch (MalformedAsduException e) {
        skipMalformedAsdu(e);
      }
      if (!stopping) {
        acknowledger.addCommit(source, commit);
      }
    }
  }

  private CompletableFuture<Long> handleAsdu(Asdu asdu) throws MalformedAsduException {
    MonitorType type = MonitorType.findType(asdu.typeId());
    if (asdu.isTest() || asdu.commonAddress() != settings.encoder().commonAddress()) {
      logIgnoredAsdu(asdu);
    } else if (type != null) {
      if (asdu.isInterrogated()) {
        interrogations.recordResponse();
      }
      return publisher.publishAsdu(type, asdu);
    } else if (asdu.typeId() == Asdu.TYPE_END_OF_INITIALIZATION) {
      interrogations.scheduleInterrogation(BootClock.getNanos());
      publisher.recordDataLoss();
      selections.clearSelections();
    } else if (asdu.typeId() == Asdu.TYPE_INTERROGATION) {
      handleInterrogationResponse(asdu);
    } else if (!asdu.isProcessCommand()) {
      logIgnoredAsdu(asdu);
    } else if (confirmations.takeMissingConfirmation(asdu, findAnsweredRequest(asdu))) {
      log.accept("ignoring the late confirmation of a command whose result is unknown");
      if (exchange != null) {
        exchange.recordIgnoredConfirmation(exchange.isAnsweredBy(asdu, link));
      }
    } else if (exchange != null && exchange.isAnsweredBy(asdu, link)) {
      exchange.handleResponse(asdu, confirmations);
      finishExchange();
    } else if (asdu.getCause() != Asdu.CAUSE_ACTIVATION_TERMINATION) {
      selections.removeRefusedSelect(asdu);
      log.accept(
          "ignoring a confirmation that matches no command in progress: typeId="
              + asdu.typeId()
              + ", causeOctet="
              + asdu.causeOctet()
              + ", originator="
              + asdu.originator()
              + ", objects="
              + HexFormat.of().formatHex(asdu.objects()));
    }
    if (asdu.isProcessCommand() && asdu.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION) {
      confirmations.recordTermination(asdu);
    }
    return TelemetryPublisher.NO_COMMIT;
  }

  /** Returns the request in progress if {@code response} answers it, and otherwise null. */
  private @Nullable Asdu findAnsweredRequest(Asdu response) {
    return exchange != null && exchange.isAnsweredBy(response, link)
        ? exchange.getSentRequest()
        : null;
  }

  /** Its frame is acknowledged, since the outstation would otherwise replay it for ever. */
  private void skipMalformedAsdu(MalformedAsduException cause) {
    interrogations.recordDataLoss();
    publisher.recordDataLoss();
    if (++malformedCount <= MAX_LOGGED_MALFORMED || Long.bitCount(malformedCount) == 1) {
      log.accept("skipping malformed ASDU " + malformedCount + ": " + cause.getMessage());
    }
  }

  private void advanceExchange() throws IOException {
    if (exchange != null) {
      exchange.advanceTime(link, lease, confirmations, this::shutDownOutput);
      finishExchange();
    }
  }

  /** Unlike a close, it does not wait for a thread that is inside a write. Thread-safe. */
  private void shutDownOutput() {
    try {
      channel.shutdownOutput();
      log.accept(
          "the write of a command has stalled until its deadline, so the connection is shut down");
    } catch (IOException e) {
      log.accept("cannot shut down the connection: " + e);
    }
  }

  private void finishExchange() {
    if (exchange == null || !exchange.getResult().isDone()) {
      return;
    }
    exchange.recordConfirmation(confirmations);
    if (exchange.getCommand().action() == Command.Action.SELECT
        && exchange.getResult().join().status() == Status.SUCCEEDED) {
      selections.addSelect(exchange.getIssued(), exchange.getSentRequest());
    }
    exchange = null;
  }

  private void handleInterrogationResponse(Asdu response) {
    if (response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION) {
      interrogations.recordTermination();
    }
    String refusal = response.describeRefusal();
    if (refusal != null) {
      interrogations.recordRefusal(BootClock.getNanos());
      log.accept("the outstation refused the interrogation: " + refusal);
    } else if (response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION) {
      interrogations.recordResponse();
      publisher.recordInterrogationEnd();
      log.accept("interrogation complete");
    } else if (response.getCause() == Asdu.CAUSE_ACTIVATION_CONFIRMATION) {
      interrogations.recordConfirmation();
    }
  }

  private void logIgnoredAsdu(Asdu asdu) {
    if (!ignoredTypeIds.get(asdu.typeId())) {
      ignoredTypeIds.set(asdu.typeId());
      log.accept(
          "ignoring ASDUs such as typeId="
              + asdu.typeId()
              + ", commonAddress="
              + asdu.commonAddress()
              + ", test="
              + asdu.isTest());
    }
  }

  private synchronized void markClosed(String cause) {
    closeCause = cause;
    if (exchange != null) {
      exchange.handleDisconnect(cause);
    }
  }

  private static void writeFrame(SocketChannel channel, ByteBuffer frame) throws IOException {
    channel.write(frame);
    if (frame.hasRemaining()) {
      throw new IOException("the outstation does not read: the send buffer is full");
    }
  }
}
