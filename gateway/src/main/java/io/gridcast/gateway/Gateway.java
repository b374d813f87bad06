package io.gridcast.gateway;

import io.gridcast.base.BootClock;
import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects one IEC 60870-5-104 outstation to its substation's group. It keeps nothing on disk: the
 * group records which gateway is active, which commands were claimed and which alarms were raised.
 */
public final class Gateway implements AutoCloseable {
  private static final long MIN_RECONNECT_DELAY_MILLIS = 250;
  private static final long MAX_RECONNECT_DELAY_MILLIS = 8_000;
  private static final long ACKNOWLEDGE_RETRY_MILLIS = 500;

  /** While further events wait, one acknowledgement covers up to this many. */
  private static final int MAX_UNACKNOWLEDGED_EVENTS = 32;

  /** The outstation may refuse connections until the replaced gateway has closed its own. */
  private static final long TAKEOVER_RECONNECT_DELAY_MILLIS = 500;

  /** The limit of each step of {@link #close}, other than the late alarms. */
  private static final long STOP_STEP_TIMEOUT_MILLIS = 1_500;

  /** The limit of all steps, which leaves time for the process to exit within 5 s. */
  private static final long STOP_TIMEOUT_MILLIS = 4_200;

  /** A name lookup ignores an interrupt. */
  private static final long INTERRUPT_TIMEOUT_MILLIS = 100;

  private record QueuedEvent(long outboxSequence, @Nullable GridEvent event, long arrivalNanos) {}

  private interface Task {
    void runTask() throws InterruptedException;
  }

  private final GatewaySettings settings;
  private final GroupCalls group;
  private final GatewayRole role;
  private final Consumer<String> log;
  private final String address;
  private final BlockingQueue<QueuedEvent> events =
      new ArrayBlockingQueue<>(Quotas.RETAINED_COMMANDS_PER_SUBSTATION);
  private final Set<PointId> interrogatedAlarmPoints = new LinkedHashSet<>();
  private final Set<PointId> summerTimePoints = new HashSet<>();
  private final PointInvalidator invalidator;
  private final LateAlarmPublisher lateAlarms;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final Thread outstationThread =
      new Thread(() -> runTask(this::maintainConnection), "gateway-outstation");
  private final Thread commandThread =
      new Thread(() -> runTask(this::processEvents), "gateway-commands");
  private final Thread invalidationThread;
  private final Thread lateAlarmThread;
  private volatile boolean stopping;
  private volatile boolean disconnecting;
  private volatile long drainDeadlineNanos = Long.MAX_VALUE;

  private Gateway(GatewaySettings settings, GroupPort port, Consumer<String> log) {
    this.settings = settings;
    this.log = log;
    group = new GroupCalls(port, log);
    role = new GatewayRole(group, log);
    invalidator =
        new PointInvalidator(
            group, () -> role.isPublishing() || (!stopping && role.isAwaitingTakeover()));
    invalidationThread = new Thread(() -> runTask(invalidator::runScans), "gateway-invalidation");
    lateAlarms = new LateAlarmPublisher(group, log);
    lateAlarmThread = new Thread(() -> runTask(lateAlarms::publishBatches), "gateway-late-alarms");
    address = settings.outstation().getHostString() + ":" + settings.outstation().getPort();
  }

  /** Starts the gateway's threads. {@code log} gets one line for each notable event. */
  public static Gateway start(GatewaySettings settings, GroupPort group, Consumer<String> log) {
    Gateway gateway = new Gateway(settings, group, log);
    gateway.listThreads().forEach(Thread::start);
    return gateway;
  }

  /**
   * Queues an event of the substation's outbox on which 3 members agree, without blocking. Expired
   * commands are queued too, so that they get a result.
   *
   * @param event null for another topic; it is only acknowledged, or it would fill the outbox
   */
  public void enqueueEvent(long outboxSequence, @Nullable GridEvent event) {
    GridEvent queued = event;
    if (event instanceof GridEvent.CommandIssued issued) {
      Command command = issued.command().withAttachment(new byte[0]); // IEC 104 has no use for it.
      queued =
          new GridEvent.CommandIssued(
              issued.commandNumber(), issued.console(), issued.expiryMicros(), command);
    } else if (event instanceof GridEvent.GatewayNotice) {
      role.requestLeaseCheck();
    }
    if (!events.offer(new QueuedEvent(outboxSequence, queued, BootClock.getNanos()))) {
      log.accept(
          "outbox event " + outboxSequence + " is dropped: " + events.size() + " are waiting");
    }
  }

  /** Returns a future that completes on {@link #close}, or fails if the gateway cannot continue. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Finishes the command in progress, acknowledges what is committed, and releases the lease. */
  @Override
  public synchronized void close() {
    if (stopping) {
      return;
    }
    stopping = true;
    events.offer(new QueuedEvent(0, new GridEvent.GatewayNotice(), 0)); // Wakes the idle thread.
    try {
      try {
        stopThreads(computeDeadline(STOP_TIMEOUT_MILLIS));
      } finally {
        listThreads().forEach(Thread::interrupt);
        termination.complete(null);
      }
      for (Thread thread : listThreads()) {
        thread.join(INTERRUPT_TIMEOUT_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void stopThreads(long deadlineNanos) throws InterruptedException {
    if (role.getConnection() != null) {
      commandThread.join(STOP_STEP_TIMEOUT_MILLIS);
    }
    drainDeadlineNanos = computeDeadline(STOP_STEP_TIMEOUT_MILLIS);
    disconnecting = true;
    role.waitUntilLeaseIsReleased(deadlineNanos);
    long stepDeadlineNanos = Math.min(deadlineNanos, computeDeadline(STOP_STEP_TIMEOUT_MILLIS));
    lateAlarms.finishBatches(deadlineNanos);
    invalidator.waitUntilFinished(stepDeadlineNanos);
    TimeUnit.NANOSECONDS.timedJoin(commandThread, stepDeadlineNanos - BootClock.getNanos());
  }

  private List<Thread> listThreads() {
    return List.of(outstationThread, commandThread, invalidationThread, lateAlarmThread);
  }

  private static long computeDeadline(long timeoutMillis) {
    return BootClock.getNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  private void runTask(Task task) {
    try {
      task.runTask();
    } catch (InterruptedException | RuntimeException e) {
      if (!stopping) {
        termination.completeExceptionally(e);
      }
    }
  }

  private void processEvents() throws InterruptedException {
    CommandExecutor executor =
        new CommandExecutor(
            settings, group, role, log, this::hasQueuedCommand, this::isNextCommandOverdue);
    long unacknowledgedSequence = 0;
    int unacknowledgedCount = 0;
    boolean reported = false;
    while (true) {
      // A full outbox yields no further event, so a postponed acknowledgement cannot wait for one.
      QueuedEvent next = events.poll(ACKNOWLEDGE_RETRY_MILLIS, TimeUnit.MILLISECONDS);
      if (stopping) {
        return;
      }
      if (next != null) {
        reported |=
            next.event() instanceof GridEvent.CommandIssued issued
                && executor.executeCommand(issued, next.arrivalNanos());
        unacknowledgedSequence = next.outboxSequence();
        executor.completeExpiredCommands(
            events.stream()
                .map(QueuedEvent::event)
                .filter(GridEvent.CommandIssued.class::isInstance)
                .map(GridEvent.CommandIssued.class::cast));
        if (++unacknowledgedCount < MAX_UNACKNOWLEDGED_EVENTS && !events.isEmpty()) {
          continue;
        }
      }
      // A standby's acknowledgement could remove a probe before the active gateway has seen it.
      if (reported || (unacknowledgedSequence > 0 && role.getConnection() != null)) {
        group.acknowledgeOutbox(unacknowledgedSequence);
        unacknowledgedSequence = 0;
        unacknowledgedCount = 0;
        reported = false;
      }
    }
  }

  private boolean hasQueuedCommand() {
    return events.stream().anyMatch(queued -> queued.event() instanceof GridEvent.CommandIssued);
  }

  /** Returns whether a queued command has waited for half of its lifetime. Thread-safe. */
  private boolean isNextCommandOverdue() {
    long nowNanos = BootClock.getNanos();
    return events.stream()
        .anyMatch(
            queued ->
                queued.event() instanceof GridEvent.CommandIssued issued
                    && nowNanos - queued.arrivalNanos()
                        >= TimeUnit.MILLISECONDS.toNanos(issued.command().lifetimeMillis()) / 2);
  }

  private void maintainConnection() throws InterruptedException {
    invalidator.requestScan(); // The previous process may have exited during its scan.
    long delayMillis = MIN_RECONNECT_DELAY_MILLIS;
    long takeoverDeadlineNanos = Long.MIN_VALUE;
    while (!stopping) {
      if (role.waitUntilLeaseIsVacant()) {
        takeoverDeadlineNanos = computeDeadline(GatewayLeaseState.DURATION_MICROS / 1000);
        delayMillis = MIN_RECONNECT_DELAY_MILLIS;
        invalidator.requestScan();
      }
      long servedNanos = connectAndServe();
      if (servedNanos > TimeUnit.MILLISECONDS.toNanos(delayMillis)) {
        delayMillis = MIN_RECONNECT_DELAY_MILLIS;
      }
      role.markDisconnected();
      Thread.sleep(delayMillis);
      boolean isTakingOver = BootClock.getNanos() < takeoverDeadlineNanos;
      delayMillis =
          Math.min(
              2 * delayMillis,
              isTakingOver ? TAKEOVER_RECONNECT_DELAY_MILLIS : MAX_RECONNECT_DELAY_MILLIS);
    }
  }

  /**
   * Takes the lease after the TCP handshake, so that a gateway that is cut off never holds it, and
   * before STARTDT, which may stop another gateway's data transfer. Returns the duration of its
   * own.
   */
  private long connectAndServe() throws InterruptedException {
    InetSocketAddress resolved =
        new InetSocketAddress(
            settings.outstation().getHostString(), settings.outstation().getPort());
    LeaseHolder lease = null;
    OutstationConnection connection = null;
    try (SocketChannel channel = SocketChannel.open();
        Selector selector = Selector.open()) {
      if (resolved.isUnresolved()) {
        throw new IOException("unknown host");
      }
      channel.socket().connect(resolved, (int) settings.link().connectTimeout().toMillis());
      role.beginAcquisition();
      lease = stopping ? null : LeaseHolder.acquireLease(group);
      role.setLease(lease);
      if (lease != null) {
        connection =
            new OutstationConnection(
                settings,
                group,
                lease,
                interrogatedAlarmPoints,
                summerTimePoints,
                log,
                channel,
                selector);
        serveConnection(connection);
      }
    } catch (IOException e) {
      if (!stopping) {
        log.accept("outstation " + address + ": " + Objects.requireNonNullElse(e.getMessage(), e));
      }
    }
    if (lease == null || connection == null) {
      return 0;
    }
    long servedNanos = connection.getTransferNanos();
    connection
        .getPublisher()
        .drainReports(() -> BootClock.getNanos() >= drainDeadlineNanos, lateAlarms);
    lease.releaseLease(connection.mayHaveOpenConnection());
    role.recordRelease();
    if (servedNanos > 0) {
      invalidator.requestScan();
    }
    role.setLease(null);
    return servedNanos;
  }

  private void serveConnection(OutstationConnection connection) throws IOException {
    try {
      connection.serveConnection(
          role::markDisconnected,
          () -> {
            role.setConnection(connection);
            log.accept("connected to outstation " + address);
          },
          () -> disconnecting);
    } finally {
      role.setConnection(null);
    }
  }
}
