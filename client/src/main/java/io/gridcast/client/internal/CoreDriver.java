package io.gridcast.client.internal;

import io.gridcast.api.Expiry;
import io.gridcast.base.BootClock;
import io.gridcast.client.ClientClosedException;
import io.gridcast.client.ClientSettings;
import io.gridcast.client.ClientStatus;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.GroupProgress;
import io.gridcast.client.TimeBound;
import io.gridcast.client.internal.lease.CellClock;
import io.gridcast.client.internal.link.CellPlacement;
import io.gridcast.client.internal.link.CellTransport;
import io.gridcast.client.internal.link.RedialLimiter;
import io.gridcast.client.internal.link.SharedLinks;
import io.gridcast.client.internal.request.MessageBudget;
import io.gridcast.client.internal.request.PendingMessage;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.link.Network;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import io.gridcast.wormhole.api.Verifier;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one {@link ClientCore} on an event loop, and passes work to it from other threads. */
public final class CoreDriver {
  /** Fewer messages than this, each up to {@code MAX_DEFERRED_BYTES}, do not fill a request. */
  private static final int MAX_DEFERRED_MESSAGES = 32;

  private static final int MAX_DEFERRED_BYTES = 2048;

  private final CoreHandle handle;
  private final Runnable networkCloser;
  private final LongSupplier sentBytes;
  private final ClientCore core;
  private final Executor callbackExecutor;
  private final Executor listenerExecutor;
  private final CompletableFuture<Void> readiness = new CompletableFuture<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** Guarded by {@code this}. The core's message budget bounds it. */
  private List<Consumer<ClientCore>> tasks = new ArrayList<>();

  /** Whether the core is pacing, and will thus take {@code tasks} in time without a wake-up. */
  private volatile boolean isPacing;

  /** The upper bound on the cell's time less the local clock; unbounded before the first lease. */
  private volatile long cellOffsetMicros = Long.MAX_VALUE / 2;

  /** The lower bound at the local time 0, or null while the client is not ready. */
  private volatile @Nullable TimeBound baseTimeBound;

  private volatile long epochMicros;
  private volatile boolean isClosing;
  private volatile ClientStatus status;
  private volatile GroupProgress progress = GroupProgress.UNKNOWN;
  private boolean wasReady;

  /**
   * {@code transport} is null for a client with links of its own, and otherwise runs on {@code
   * loop}.
   */
  public CoreDriver(
      EventLoop loop,
      @Nullable CellTransport transport,
      Identity identity,
      GroupAccess access,
      ClientSettings settings,
      SecureRandom random,
      RedialLimiter limiter,
      Executor callbackExecutor,
      Executor listenerExecutor) {
    long nowNanos = BootClock.getNanos();
    this.callbackExecutor = callbackExecutor;
    this.listenerExecutor = listenerExecutor;
    handle = loop.createHandle();
    Verifier verifier = new Ed25519Verifier();
    List<InetSocketAddress> addresses = access.descriptor().listEndpointAddresses();
    Network network;
    CellPlacement placement;
    if (transport == null) {
      TlsNetwork ownNetwork = new TlsNetwork(handle, new TlsContext(identity), addresses);
      network = ownNetwork;
      networkCloser = ownNetwork::close;
      sentBytes = ownNetwork::getSentBytes;
      placement = new CellPlacement(access.descriptor().authorityKey(), verifier);
    } else {
      SharedLinks.GroupNetwork sharedNetwork =
          transport.getLinks().createNetwork(addresses, handle::wake);
      network = sharedNetwork;
      networkCloser = sharedNetwork::close;
      sentBytes = () -> 0;
      placement = transport.getPlacement();
    }
    core =
        new ClientCore(
            access, settings, network, identity, verifier, random, limiter, placement, nowNanos);
    status = core.getStatus(nowNanos);
  }

  public void start() {
    handle.start(this::poll);
  }

  public EventLoop getLoop() {
    return handle.getLoop();
  }

  public MessageBudget getBudget() {
    return core.getBudget();
  }

  /** Returns the core, which only the loop's thread may use. */
  public ClientCore getCore() {
    return core;
  }

  public ClientStatus getStatus() {
    return status;
  }

  public GroupProgress getProgress() {
    return progress;
  }

  public long getEpochMicros() {
    return epochMicros;
  }

  /** Thread-safe. */
  public boolean mayHaveExpired(long issuedMicros, long expiryMicros) {
    long latestMicros = cellOffsetMicros + BootClock.getNanos() / 1000;
    boolean hasMissedPause = issuedMicros > latestMicros + CellClock.MAX_STEP_MICROS;
    return Expiry.hasPassed(
        issuedMicros, expiryMicros, hasMissedPause ? Long.MAX_VALUE : latestMicros, epochMicros);
  }

  /** Thread-safe. */
  public Optional<TimeBound> findTimeBound() {
    long advanceMicros = CellClock.getMinAdvanceMicros(BootClock.getNanos());
    return Optional.ofNullable(baseTimeBound)
        .map(
            base ->
                new TimeBound(
                    base.earliestMicros() + advanceMicros,
                    base.epochMicros(),
                    base.historyNumber()));
  }

  /** Passes the core's bounds on the cell's time to other threads. Loop thread only. */
  public void publishClock(long nowNanos) {
    if (core.hasClockBounds()) {
      epochMicros = core.getEpochMicros();
      cellOffsetMicros = core.getLatestCellMicros(nowNanos) - nowNanos / 1000;
    }
  }

  public long getSentBytes() {
    return sentBytes.getAsLong();
  }

  public CompletableFuture<Void> getReadiness() {
    return readiness;
  }

  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Runs {@code task} on the loop's thread, in order. Returns false once the client is closing. */
  public boolean postTask(Consumer<ClientCore> task) {
    return postTask(task, false);
  }

  /** The core gets all messages of {@code poster} in one poll, so that they can share a request. */
  public synchronized <T> T postTogether(Supplier<T> poster) {
    return poster.get();
  }

  /** Posts a message whose budget is reserved. A wake-up costs more than a small message does. */
  public boolean postMessage(PendingMessage message) {
    Operation operation = message.operation;
    return postTask(
        target -> target.addReservedMessage(message),
        !message.options.urgent()
            && operation.kind() != Operation.Kind.QUERY
            && operation.payload().length <= MAX_DEFERRED_BYTES);
  }

  /** Runs {@code callback}, which must not throw, on the user's executor. */
  public void runCallback(Runnable callback) {
    runOnExecutor(callbackExecutor, callback);
  }

  /** Runs a subscription's {@code calls}, which must not throw, on the listeners' executor. */
  public void runListener(Runnable calls) {
    runOnExecutor(listenerExecutor, calls);
  }

  private static void runOnExecutor(Executor executor, Runnable callback) {
    try {
      executor.execute(callback);
    } catch (RejectedExecutionException e) {
      callback.run(); // Dropping it would leave a future incomplete for ever.
    }
  }

  /** Has the loop close the core. Thread-safe. */
  public void close() {
    synchronized (this) {
      isClosing = true;
    }
    handle.wake();
  }

  /** Fails all pending work. It runs on the loop's thread, also after the loop has failed. */
  public void terminate() {
    synchronized (this) {
      isClosing = true;
    }
    if (termination.isDone()) {
      return;
    }
    try {
      networkCloser.run();
      runTasks();
      core.close();
    } finally {
      long deadlineNanos;
      do {
        deadlineNanos = core.poll(BootClock.getNanos());
      } while (deadlineNanos != Long.MAX_VALUE);
      status = core.getStatus(Long.MAX_VALUE);
      handle.close();
      runCallback(() -> readiness.completeExceptionally(new ClientClosedException()));
      termination.complete(null);
    }
  }

  private boolean postTask(Consumer<ClientCore> task, boolean isDeferrable) {
    synchronized (this) {
      if (isClosing) {
        return false;
      }
      tasks.add(task);
      if (isDeferrable && isPacing && tasks.size() < MAX_DEFERRED_MESSAGES) {
        return true;
      }
    }
    handle.wake();
    return true;
  }

  private long poll(long wakeNanos) {
    if (isClosing) {
      terminate();
      return Long.MAX_VALUE;
    }
    // The clock is read again so that no message was submitted after the core's present.
    long nowNanos = runTasks() ? BootClock.getNanos() : wakeNanos;
    long deadlineNanos = core.poll(nowNanos);
    isPacing = core.isPacing();
    progress = core.getProgress();
    status = core.getStatus(nowNanos);
    if (status.leased()) {
      publishClock(nowNanos);
    }
    baseTimeBound =
        status.isReady() && core.hasClockBounds() ? computeBaseTimeBound(nowNanos) : null;
    if (!wasReady && status.isReady()) {
      wasReady = true;
      runCallback(() -> readiness.complete(null));
    }
    return deadlineNanos;
  }

  private TimeBound computeBaseTimeBound(long nowNanos) {
    long earliestMicros = core.getLease().getClock().getEarliestMicros(nowNanos);
    long roundingMicros = 2;
    return new TimeBound(
        earliestMicros - CellClock.getMinAdvanceMicros(nowNanos) - roundingMicros,
        core.getEpochMicros(),
        core.getHistoryCount());
  }

  private boolean runTasks() {
    List<Consumer<ClientCore>> dueTasks;
    synchronized (this) {
      isPacing = false;
      if (tasks.isEmpty()) {
        return false;
      }
      dueTasks = tasks;
      tasks = new ArrayList<>();
    }
    dueTasks.forEach(task -> task.accept(core));
    return true;
  }
}
