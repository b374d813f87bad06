package io.gridcast.storage.transfer;

import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.engine.ReadScheduler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a {@link LsmService} in a real process: one transfer thread, and workers on demand. */
public final class StateRuntime implements AutoCloseable {
  /** Most of them wait for the disk. Each kind of task has a limit of its own within this. */
  private static final int MAX_WORKERS = 32;

  private final EventLoop loop;
  private final LsmService service;
  private final TlsNetwork network;

  /**
   * What a process supplies.
   *
   * @param addressIndex this replica's index in {@code replicaAddresses}
   * @param replicaAddresses the address of each endpoint; transfer uses the next port
   * @param wakeOrdering makes the ordering thread poll soon; called from any thread
   */
  public record Settings(
      int addressIndex,
      List<Integer> groups,
      List<InetSocketAddress> replicaAddresses,
      TlsContext tls,
      Disk disk,
      @Nullable Disk predecessorDisk,
      Runnable wakeOrdering) {}

  @SuppressWarnings("FutureReturnValueIgnored") // The callback is the only observer of a failure.
  private StateRuntime(
      EventLoop loop,
      Settings settings,
      TransferDecorator decorator,
      Function<StatePorts, LsmService> serviceFactory)
      throws IOException {
    this.loop = loop;
    List<InetSocketAddress> addresses =
        settings.replicaAddresses().stream().map(GroupDescriptor::getTransferAddress).toList();
    CoreHandle handle = loop.createHandle();
    network = new TlsNetwork(handle, settings.tls(), addresses);
    StatePorts ports =
        new StatePorts(
            settings.disk(),
            settings.predecessorDisk(),
            decorator.decorateNetwork(network),
            createWorkers(loop, "state-worker", MAX_WORKERS),
            createWorkers(loop, "state-reader", ReadScheduler.MAX_CONCURRENT_READS),
            settings.wakeOrdering(),
            handle::wake,
            new SecureRandom().nextLong());
    service = serviceFactory.apply(ports);
    TransferHandler handler = decorator.decorateHandler(service);
    network.listen(addresses.get(settings.addressIndex()), handler);
    handle.start(handler::poll);
    loop.getTermination()
        .exceptionally(
            cause -> {
              service.reportFailure(new IllegalStateException("state transfer failed", cause));
              return null;
            });
  }

  /**
   * Opens the store and listens on the transfer port.
   *
   * @throws IOException if that port cannot be bound
   */
  public static StateRuntime start(Settings settings, TransferDecorator decorator)
      throws IOException {
    return start(
        settings,
        decorator,
        ports ->
            LsmService.createService(
                    settings.addressIndex(),
                    settings.groups(),
                    StoreOptions.DEFAULT,
                    LsmOptions.DEFAULT,
                    ports)
                .enableDeferredVerification(DeferredVerifier.readHashedNames(settings.disk())));
  }

  /** The same with another store, or other options. */
  public static StateRuntime start(
      Settings settings,
      TransferDecorator decorator,
      Function<StatePorts, LsmService> serviceFactory)
      throws IOException {
    EventLoop loop = EventLoop.start("state-transfer");
    try {
      return new StateRuntime(loop, settings, decorator, serviceFactory);
    } catch (IOException | RuntimeException e) {
      loop.close();
      throw e;
    }
  }

  /** Returns the store, for the ordering thread. */
  public ShardStore getStore() {
    return service.getStore();
  }

  /** Replaces {@link Settings#replicaAddresses} for later connections. Any thread may call it. */
  public void setReplicaAddresses(List<InetSocketAddress> addresses) {
    loop.execute(
        () ->
            network.setAddresses(
                addresses.stream().map(GroupDescriptor::getTransferAddress).toList()));
  }

  public LsmService getService() {
    return service;
  }

  /** Stops like a crash: unfinished work is abandoned. */
  @Override
  public void close() {
    loop.close();
    loop.getTermination().exceptionally(cause -> null).join();
    service.reportFailure(new IllegalStateException("the store is closed")); // Ends the tasks.
    service.closeFiles();
  }

  /** Only the loop starts threads, so that the ordering thread never waits for that. */
  private static Executor createWorkers(EventLoop loop, String name, int maxThreadCount) {
    ElasticThreadPool pool = new ElasticThreadPool(name, maxThreadCount);
    return task -> {
      if (loop.isLoopThread()) {
        pool.execute(task);
      } else if (!pool.tryHandOff(task)) {
        loop.execute(() -> pool.execute(task));
      }
    };
  }
}
