package io.gridcast.grid.gateway;

import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.iec104.Asdu;
import io.gridcast.grid.iec104.InterrogationSchedule;
import io.gridcast.grid.iec104.LinkLayer;
import io.gridcast.grid.iec104.MalformedAsduException;
import io.gridcast.grid.iec104.MonitorType;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.PointId;
import io.gridcast.wormhole.api.BootClock;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One TCP connection to the outstation. Its methods exclude each other, except while it waits. */
final class OutstationConnection {
  /** Lets a replay arrive whole, before interrogated values can fill the outstation's window. */
  private static final long REPLAY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Beyond this count, only each power of two is logged. */
  private static final int MAX_LOGGED_MALFORMED = 16;

  private static final int RETAINED_CONFIRMATIONS = 64;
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
  private final Deque<Asdu> recentConfirmations = new ArrayDeque<>();
  private final BitSet ignoredTypeIds = new BitSet();

  /** The points whose selection the outstation has confirmed on this connection, oldest first. */
  private final Set<PointId> selectedPoints = new LinkedHashSet<>();

  private @Nullable CommandExchange exchange;
  private @Nullable String closeCause;
  private long startNanos;
  private long malformedCount;

  /** The caller owns the connected {@code channel} and the {@code selector}. */
  OutstationConnection(
      GatewaySettings settings,
      LeaseHolder lease,
      TelemetryPublisher publisher,
      Consumer<String> log,
      SocketChannel channel,
      Selector selector) {
    this.settings = settings;
    this.lease = lease;
    this.publisher = publisher;
    this.log = log;
    this.channel = channel;
    this.selector = selector;
    this.link = new LinkLayer(settings.link(), frame -> writeFrame(channel, frame));
    acknowledger = new FrameAcknowledger(link, publisher);
    interrogations =
        new InterrogationSchedule(
            settings.interrogationInterval(),
            BootClock.getNanos() + (publisher.isAwaitingReplay() ? REPLAY_DELAY_NANOS : 0));
  }

  /** Returns the time since data transfer started, or 0 if it never did. */
  long getTransferNanos() {
    return link.isStarted() ? BootClock.getNanos() - startNanos : 0;
  }

  /** Serves the connection until it fails, or has drained after {@code stopRequested}. */
  void serveConnection(Runnable startListener, BooleanSupplier stopRequested) throws IOException {
    String cause = "the gateway stopped";
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      // Closing then resets the connection, which discards a command that is still unsent.
      channel.setOption(StandardSocketOptions.SO_LINGER, 0);
      SelectionKey key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
      link.startDataTransfer(BootClock.getNanos());
      while (!Thread.currentThread().isInterrupted()) {
        selector.select(unused -> {}, TIMER_RESOLUTION_MILLIS);
        boolean wasStarted = link.isStarted();
        boolean stopping = stopRequested.getAsBoolean();
        pollConnection(stopping);
        if (stopping && acknowledger.drainFrames()) {
          return;
        }
        key.interestOps(acknowledger.hasCapacity() ? SelectionKey.OP_READ : 0);
        if (link.isStarted() && !wasStarted) {
          startNanos = BootClock.getNanos();
          startListener.run();
        }
      }
    } catch (IOException e) {
      cause = Objects.requireNonNullElse(e.getMessage(), cause);
      throw e;
    } finally {
      markClosed(cause);
    }
  }

  /** Hands over a command. The caller waits for its result before it submits the next. */
  synchronized void submitCommand(CommandExchange next) {
    Command command = next.getCommand();
    boolean selected = selectedPoints.remove(command.point());
    if (closeCause != null) {
      next.handleDisconnect(closeCause);
    } else if (command.action() == Command.Action.OPERATE && !selected) {
      next.completeWith(
          Status.FAILED, "not sent: the outstation has not confirmed a select on this connection");
    } else {
      exchange = next;
      selector.wakeup();
    }
  }

  private synchronized void pollConnection(boolean stopping) throws IOException {
    acknowledger.releaseCommittedFrames();
    int byteCount = channel.read(input.compact());
    input.flip();
    receiveFrames(stopping);
    publisher.submitUpdates(acknowledger.hasPendingCommits(), BootClock.getNanos());
    if (byteCount < 0) {
      acknowledger.releaseCommittedFrames(); // Takes a last confirmation of a test frame.
      throw new EOFException("the outstation closed the connection");
    }
    // Before that, the lease is not renewed, so a probe moves it to a gateway that gets answers.
    if (link.isStarted()) {
      long nowNanos = BootClock.getNanos();
      lease.renewLease(nowNanos);
      CompletableFuture<?> commit = stopping ? null : publisher.expireReplay(nowNanos);
      if (commit != null) {
        addCommit(FrameAcknowledger.Source.TIMEOUT, commit);
      }
      advanceExchange();
      if (link.canSendAsdu() && interrogations.pollInterrogation(nowNanos)) {
        link.sendAsdu(Asdu.createInterrogation(settings.encoder().commonAddress()), nowNanos);
      }
    }
    link.advanceTime(BootClock.getNanos());
  }

  /** While stopping, I frames are neither handled nor acknowledged: the successor gets them. */
  private void receiveFrames(boolean stopping) throws IOException {
    while (acknowledger.hasCapacity()) {
      FrameAcknowledger.Source source = FrameAcknowledger.Source.CHANGE_FRAME;
      CompletableFuture<?> commit = CompletableFuture.completedFuture(null);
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
        addCommit(source, commit);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The acknowledger handles a failure.
  private void addCommit(FrameAcknowledger.Source source, CompletableFuture<?> commit) {
    acknowledger.addCommit(source, commit);
    commit.whenComplete((result, failure) -> selector.wakeup());
  }

  private CompletableFuture<?> handleAsdu(Asdu asdu) throws MalformedAsduException {
    MonitorType type = MonitorType.findType(asdu.typeId());
    if (asdu.isTest() || asdu.commonAddress() != settings.encoder().commonAddress()) {
      logIgnoredAsdu(asdu);
    } else if (type != null) {
      if (asdu.isInterrogated()) {
        interrogations.recordResponse();
      }
      return publisher.publishAsdu(type, asdu, BootClock.getNanos());
    } else if (asdu.typeId() == Asdu.TYPE_END_OF_INITIALIZATION) {
      interrogations.scheduleInterrogation(BootClock.getNanos());
      publisher.recordDataLoss();
      selectedPoints.clear();
    } else if (asdu.typeId() == Asdu.TYPE_INTERROGATION) {
      handleInterrogationResponse(asdu);
    } else if (!asdu.isProcessCommand()) {
      logIgnoredAsdu(asdu);
    } else if (exchange != null && exchange.isAnsweredBy(asdu, link)) {
      exchange.handleResponse(asdu, recentConfirmations.stream().anyMatch(asdu::hasSameObjects));
      finishExchange();
    } else if (asdu.getCause() != Asdu.CAUSE_ACTIVATION_TERMINATION) {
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
    return CompletableFuture.completedFuture(null);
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
      exchange.advanceTime(link);
      finishExchange();
    }
  }

  private void finishExchange() {
    if (exchange == null || !exchange.getResult().isDone()) {
      return;
    }
    Asdu confirmation = exchange.getLastConfirmation();
    if (confirmation != null) {
      recentConfirmations.add(confirmation);
      if (recentConfirmations.size() > RETAINED_CONFIRMATIONS) {
        recentConfirmations.remove();
      }
    }
    Command command = exchange.getCommand();
    if (command.action() == Command.Action.SELECT
        && exchange.getResult().join().status() == Status.SUCCEEDED) {
      selectedPoints.add(command.point());
      if (selectedPoints.size() > Quotas.MAX_SELECTIONS_PER_SUBSTATION) {
        selectedPoints.remove(selectedPoints.iterator().next());
      }
    }
    exchange = null;
  }

  private void handleInterrogationResponse(Asdu response) {
    String refusal = response.describeRefusal();
    if (refusal != null) {
      interrogations.recordRefusal(BootClock.getNanos());
      log.accept("the outstation refused the interrogation: " + refusal);
    } else if (response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION) {
      interrogations.recordResponse();
      log.accept("interrogation complete");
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
