package io.gridcast.grid.gateway;

import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.iec104.Asdu;
import io.gridcast.grid.iec104.LinkLayer;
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
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One TCP connection to the outstation. Its methods exclude each other, except while it waits. */
final class OutstationConnection {
  /** Bounds the updates in flight, at 127 a frame, for an outstation with a large window. */
  private static final int MAX_UNCOMMITTED_FRAMES = 64;

  private static final int TIMER_RESOLUTION_MILLIS = 10;

  private final GatewaySettings settings;
  private final TelemetryPublisher publisher;
  private final Consumer<String> log;
  private final SocketChannel channel;
  private final Selector selector;
  private final LinkLayer link;
  private final ByteBuffer input = ByteBuffer.allocate(16 * LinkLayer.MAX_FRAME_BYTES).flip();
  private final Deque<CompletableFuture<?>> uncommittedFrames = new ArrayDeque<>();
  private final BitSet ignoredTypeIds = new BitSet();

  /** The points whose selection the outstation has confirmed on this connection, oldest first. */
  private final Set<PointId> selectedPoints = new LinkedHashSet<>();

  private @Nullable CommandExchange exchange;
  private @Nullable String closeCause;
  private boolean interrogationRequired = true;
  private long lastInterrogationNanos;

  /** The caller owns the connected {@code channel} and the {@code selector}. */
  OutstationConnection(
      GatewaySettings settings,
      TelemetryPublisher publisher,
      Consumer<String> log,
      SocketChannel channel,
      Selector selector) {
    this.settings = settings;
    this.publisher = publisher;
    this.log = log;
    this.channel = channel;
    this.selector = selector;
    this.link = new LinkLayer(settings.link(), frame -> writeFrame(channel, frame));
  }

  /** Serves the connection until it fails, or until the thread is interrupted. */
  void serveConnection(Runnable startListener) throws IOException {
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
        key.interestOps(pollConnection() ? SelectionKey.OP_READ : 0);
        if (link.isStarted() && !wasStarted) {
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

  /** Returns whether more input may be read. */
  private synchronized boolean pollConnection() throws IOException {
    releaseCommittedFrames();
    int byteCount = channel.read(input.compact());
    input.flip();
    while (uncommittedFrames.size() < MAX_UNCOMMITTED_FRAMES) {
      Asdu asdu = link.receiveAsdu(input, BootClock.getNanos());
      if (asdu == null) {
        break;
      }
      CompletableFuture<?> commit = handleAsdu(asdu);
      uncommittedFrames.add(commit.whenComplete((result, failure) -> selector.wakeup()));
    }
    if (byteCount < 0) {
      throw new EOFException("the outstation closed the connection");
    }
    advanceExchange();
    sendDueInterrogation();
    link.advanceTime(BootClock.getNanos());
    return uncommittedFrames.size() < MAX_UNCOMMITTED_FRAMES;
  }

  private void releaseCommittedFrames() throws IOException {
    while (!uncommittedFrames.isEmpty() && uncommittedFrames.peek().isDone()) {
      try {
        uncommittedFrames.remove().join();
      } catch (CompletionException e) {
        Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
        throw new IOException("the group did not commit an update: " + cause.getMessage(), e);
      }
      link.releaseFrame();
    }
  }

  private CompletableFuture<?> handleAsdu(Asdu asdu) throws IOException {
    MonitorType type = MonitorType.findType(asdu.typeId());
    if (asdu.isTest() || asdu.commonAddress() != settings.encoder().commonAddress()) {
      logIgnoredAsdu(asdu);
    } else if (type != null) {
      return publisher.publishAsdu(type, asdu);
    } else if (asdu.typeId() == Asdu.TYPE_END_OF_INITIALIZATION) {
      interrogationRequired = true;
      selectedPoints.clear();
    } else if (asdu.typeId() == Asdu.TYPE_INTERROGATION) {
      logInterrogation(asdu);
    } else if (!asdu.isProcessCommand()) {
      logIgnoredAsdu(asdu);
    } else if (exchange != null) {
      exchange.handleResponse(asdu);
      finishExchange();
    }
    return CompletableFuture.completedFuture(null);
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

  private void sendDueInterrogation() throws IOException {
    long nowNanos = BootClock.getNanos();
    long intervalNanos = settings.interrogationInterval().toNanos();
    boolean due =
        interrogationRequired
            || (intervalNanos > 0 && nowNanos - lastInterrogationNanos >= intervalNanos);
    if (due && link.canSendAsdu()) {
      link.sendAsdu(Asdu.createInterrogation(settings.encoder().commonAddress()), nowNanos);
      interrogationRequired = false;
      lastInterrogationNanos = nowNanos;
    }
  }

  private void logInterrogation(Asdu response) {
    String refusal = response.describeRefusal();
    if (refusal != null) {
      log.accept("the outstation refused the interrogation: " + refusal);
    } else if (response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION) {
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
