package io.gridcast.client;

import io.gridcast.api.ClientId;
import io.gridcast.base.BootClock;
import io.gridcast.client.internal.CoreDriver;
import io.gridcast.client.internal.link.CellTransport;
import io.gridcast.client.internal.link.RedialLimiter;
import io.gridcast.client.internal.stream.OutboxObservers;
import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.transport.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The threads that serve any number of {@link GroupClient}s. It is thread-safe, and its threads are
 * daemons.
 *
 * <pre>{@code
 * try (ClientRuntime runtime = ClientRuntime.start()) {
 *   GroupClient client = runtime.connect(ClientBundle.read(path), group);
 *   Result result = client.update(payload).join();
 * }
 * }</pre>
 */
@SuppressWarnings("FutureReturnValueIgnored") // Those stages only clean up.
public final class ClientRuntime implements AutoCloseable {
  private static final int MIN_CALLBACK_THREADS = 4;
  private static final long IDLE_THREAD_SECONDS = 60;

  private record OutboxKey(String deployment, int group, ClientId client) {}

  private final Map<OutboxKey, OutboxObservers> outboxObservers = new ConcurrentHashMap<>();
  private final List<EventLoop> loops = new ArrayList<>();
  private final Executor callbackExecutor;
  private final Executor listenerExecutor;
  private final Runnable executorShutdown;
  private final SecureRandom random;
  private final RedialLimiter redialLimiter = new RedialLimiter(BootClock.getNanos());

  // Guarded by this.
  private final Set<CoreDriver> drivers = new LinkedHashSet<>();
  private final List<CellTransport> transports = new ArrayList<>();
  private int nextLoopIndex;
  private long closedSentBytes;
  private boolean isClosed;

  private ClientRuntime(
      int threadCount,
      Executor callbackExecutor,
      Executor listenerExecutor,
      Runnable executorShutdown) {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount=" + threadCount + " must be at least 1");
    }
    CryptoProvider.install();
    this.callbackExecutor = callbackExecutor;
    this.listenerExecutor = listenerExecutor;
    this.executorShutdown = executorShutdown;
    this.random = new SecureRandom();
    for (int index = 0; index < threadCount; index++) {
      EventLoop loop = EventLoop.start("gridcast-client-" + index);
      loop.pauseWhileBusy();
      loops.add(loop);
      loop.getTermination().whenComplete((result, failure) -> onLoopEnded(loop));
    }
  }

  /** Starts a runtime with one I/O thread. */
  public static ClientRuntime start() {
    return start(1);
  }

  /**
   * Starts a runtime with {@code threadCount} I/O threads, a small pool that completes futures, and
   * a thread for each listener that is in a call.
   */
  public static ClientRuntime start(int threadCount) {
    int parallelism = Math.max(MIN_CALLBACK_THREADS, threadCount);
    // With minimumRunnable=parallelism, each callback that waits for another future adds a thread.
    ForkJoinPool pool =
        new ForkJoinPool(
            parallelism,
            ForkJoinPool.defaultForkJoinWorkerThreadFactory,
            null,
            true,
            parallelism,
            Integer.MAX_VALUE,
            parallelism,
            null,
            IDLE_THREAD_SECONDS,
            TimeUnit.SECONDS);
    ExecutorService listenerPool =
        Executors.newCachedThreadPool(
            task -> {
              Thread thread = new Thread(task, "gridcast-listener");
              thread.setDaemon(true);
              return thread;
            });
    return new ClientRuntime(
        threadCount,
        pool,
        listenerPool,
        () -> {
          pool.shutdown();
          listenerPool.shutdown();
        });
  }

  /**
   * Starts a runtime that completes futures and calls listeners on {@code callbackExecutor}, which
   * it does not shut down. {@code Runnable::run} is the cheapest: it uses the I/O threads, so a
   * callback that blocks then stalls other clients, and one that waits for a result deadlocks.
   */
  public static ClientRuntime start(int threadCount, Executor callbackExecutor) {
    return new ClientRuntime(threadCount, callbackExecutor, callbackExecutor, () -> {});
  }

  /** Connects with {@link ClientSettings#createDefault}. */
  public GroupClient connect(ClientBundle bundle, int group) {
    return connect(bundle, group, ClientSettings.createDefault(bundle.hedgeDelayNanos()));
  }

  /**
   * Returns a client at once, which connects to {@code group} in the background.
   *
   * @throws IllegalArgumentException if the bundle has no usable key and credential for the group
   * @throws ClientClosedException if this runtime is closed
   */
  public GroupClient connect(ClientBundle bundle, int group, ClientSettings settings) {
    GroupAccess access = bundle.getGroup(group);
    Identity identity = Identity.parsePrivateKey(bundle.privateKey());
    access.checkKey(identity.getKey());
    boolean hasSeveralGroups = bundle.groups().stream().filter(access::isInCellOf).count() > 1;
    CoreDriver driver;
    synchronized (this) {
      if (isClosed) {
        throw new ClientClosedException();
      }
      CellTransport transport = hasSeveralGroups ? joinTransport(identity, access) : null;
      driver =
          new CoreDriver(
              transport == null ? selectLoop() : transport.getLoop(),
              transport,
              identity,
              access,
              settings,
              random,
              redialLimiter,
              callbackExecutor,
              listenerExecutor);

      drivers.add(driver);
      driver.getTermination().thenRun(() -> removeDriver(driver, transport, group));
      driver.start();
    }
    OutboxObservers observers =
        outboxObservers.computeIfAbsent(
            new OutboxKey(access.getDeploymentId(), group, access.credential().client()),
            unused -> new OutboxObservers());
    return new GroupClient(driver, access, identity, observers);
  }

  /** Returns the bytes that all clients of this runtime have sent, handshakes excluded. */
  public synchronized long getSentBytes() {
    return closedSentBytes
        + drivers.stream().mapToLong(CoreDriver::getSentBytes).sum()
        + transports.stream().mapToLong(CellTransport::getSentBytes).sum();
  }

  /** Closes every client. Unless it is called on an I/O thread, it waits until those have ended. */
  @Override
  public void close() {
    CompletableFuture<Void> termination = stopLoops();
    if (loops.stream().noneMatch(EventLoop::isLoopThread)) {
      termination.join();
    }
  }

  private CompletableFuture<Void> stopLoops() {
    List<CoreDriver> openDrivers;
    synchronized (this) {
      isClosed = true;
      openDrivers = List.copyOf(drivers);
    }
    openDrivers.forEach(CoreDriver::close);
    return CompletableFuture.allOf(
            openDrivers.stream()
                .map(CoreDriver::getTermination)
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              loops.forEach(EventLoop::close);
              executorShutdown.run();
            });
  }

  private EventLoop selectLoop() {
    EventLoop loop = loops.get(nextLoopIndex);
    nextLoopIndex = (nextLoopIndex + 1) % loops.size();
    return loop;
  }

  private CellTransport joinTransport(Identity identity, GroupAccess access) {
    CellTransport transport =
        transports.stream().filter(other -> other.canServe(access)).findFirst().orElse(null);
    if (transport == null) {
      transport = new CellTransport(selectLoop(), identity, access);
      transports.add(transport);
    }
    transport.groups.add(access.getGroup());
    return transport;
  }

  private synchronized void removeDriver(
      CoreDriver driver, @Nullable CellTransport transport, int group) {
    drivers.remove(driver);
    closedSentBytes += driver.getSentBytes();
    if (transport != null && transport.groups.remove(group) && transport.groups.isEmpty()) {
      transports.remove(transport);
      closedSentBytes += transport.getSentBytes();
      transport.close();
    }
  }

  /** A loop that fails closes the runtime, so that no future waits for ever. */
  private void onLoopEnded(EventLoop loop) {
    stopLoops();
    List<CoreDriver> orphans;
    synchronized (this) {
      orphans = drivers.stream().filter(driver -> driver.getLoop().equals(loop)).toList();
    }
    orphans.forEach(CoreDriver::terminate);
  }
}
