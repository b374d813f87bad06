package io.gridcast.grid.gateway;

import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.wormhole.api.BootClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects one IEC 60870-5-104 outstation to its substation's group. It keeps nothing on disk: the
 * group records which commands were claimed.
 */
public final class Gateway implements AutoCloseable {
  private static final long MIN_RECONNECT_DELAY_MILLIS = 250;
  private static final long MAX_RECONNECT_DELAY_MILLIS = 8_000;

  private record QueuedCommand(long outboxSequence, GridEvent.CommandIssued issued) {}

  private interface Task {
    void runTask() throws InterruptedException;
  }

  private final GatewaySettings settings;
  private final GroupPort group;
  private final Consumer<String> log;
  private final BlockingQueue<QueuedCommand> commands =
      new ArrayBlockingQueue<>(Quotas.RETAINED_COMMANDS_PER_SUBSTATION);
  private final CountDownLatch firstAttemptEnded = new CountDownLatch(1);
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile @Nullable OutstationConnection startedConnection;

  private Gateway(GatewaySettings settings, GroupPort group, Consumer<String> log) {
    this.settings = settings;
    this.group = group;
    this.log = log;
  }

  /** Starts the gateway's two threads. {@code log} gets one line for each notable event. */
  public static Gateway start(GatewaySettings settings, GroupPort group, Consumer<String> log) {
    Gateway gateway = new Gateway(settings, group, log);
    gateway.startThread("gateway-outstation", gateway::maintainConnection);
    gateway.startThread("gateway-commands", gateway::executeCommands);
    return gateway;
  }

  /**
   * Queues an event of the substation's outbox on which 3 members agree, without blocking. Expired
   * events are queued too, so that they get a result.
   */
  public void enqueueCommand(long outboxSequence, GridEvent.CommandIssued issued) {
    Command command = issued.command().withAttachment(new byte[0]); // IEC 104 has no use for it.
    GridEvent.CommandIssued stripped =
        new GridEvent.CommandIssued(
            issued.commandNumber(), issued.console(), issued.expiryMicros(), command);
    if (!commands.offer(new QueuedCommand(outboxSequence, stripped))) {
      log.accept(
          "command "
              + issued.commandNumber()
              + " is dropped: "
              + commands.size()
              + " commands are waiting");
    }
  }

  /** Returns a future that completes on {@link #close}, or fails if the gateway cannot continue. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  @Override
  public void close() {
    termination.complete(null);
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void startThread(String name, Task task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.runTask();
              } catch (InterruptedException | RuntimeException e) {
                termination.completeExceptionally(e);
              }
            },
            name);
    threads.add(thread);
    thread.start();
  }

  private void executeCommands() throws InterruptedException {
    CommandExecutor executor = new CommandExecutor(settings, group, this::sendToOutstation, log);
    firstAttemptEnded.await(); // Otherwise the commands that waited for a restart would all fail.
    while (!termination.isDone()) {
      QueuedCommand next = commands.take();
      executor.executeCommand(next.outboxSequence(), next.issued());
    }
  }

  private void sendToOutstation(CommandExchange exchange) {
    OutstationConnection connection = startedConnection;
    if (connection == null) {
      exchange.handleDisconnect("the outstation is not connected");
    } else {
      connection.submitCommand(exchange);
    }
  }

  private void maintainConnection() throws InterruptedException {
    TelemetryPublisher publisher = new TelemetryPublisher(settings, group, log);
    String address = settings.outstation().getHostString() + ":" + settings.outstation().getPort();
    long delayMillis = MIN_RECONNECT_DELAY_MILLIS;
    while (!termination.isDone()) {
      long startNanos = BootClock.getNanos();
      try {
        connectAndServe(publisher, address);
      } catch (IOException e) {
        if (!termination.isDone()) {
          log.accept(
              "outstation " + address + ": " + Objects.requireNonNullElse(e.getMessage(), e));
        }
      }
      if (startedConnection != null
          && BootClock.getNanos() - startNanos > TimeUnit.MILLISECONDS.toNanos(delayMillis)) {
        delayMillis = MIN_RECONNECT_DELAY_MILLIS;
      }
      startedConnection = null;
      firstAttemptEnded.countDown();
      publisher.invalidatePoints();
      Thread.sleep(delayMillis);
      delayMillis = Math.min(2 * delayMillis, MAX_RECONNECT_DELAY_MILLIS);
    }
  }

  private void connectAndServe(TelemetryPublisher publisher, String address) throws IOException {
    InetSocketAddress resolved =
        new InetSocketAddress(
            settings.outstation().getHostString(), settings.outstation().getPort());
    if (resolved.isUnresolved()) {
      throw new IOException("unknown host");
    }
    try (SocketChannel channel = SocketChannel.open();
        Selector selector = Selector.open()) {
      channel.socket().connect(resolved, (int) settings.link().connectTimeout().toMillis());
      OutstationConnection connection =
          new OutstationConnection(settings, publisher, log, channel, selector);
      connection.serveConnection(
          () -> {
            startedConnection = connection;
            firstAttemptEnded.countDown();
            log.accept("connected to outstation " + address);
          });
    }
  }
}
