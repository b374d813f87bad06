package io.gridcast.provisioning.backup;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.internal.admin.TransferCalls;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.Pollable;
import io.gridcast.protocol.transport.TlsNetwork;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.backup.ShardTransfer;
import io.gridcast.storage.transfer.ShardConnection;
import io.gridcast.storage.transfer.StatePorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;

/** An administrator's connections to some groups, and the threads on which transfers run. */
final class AdministratorSession implements TransferPort, AutoCloseable {
  private static final int WORKER_COUNT = 16;
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_ATTEMPTS = 2;

  private final ClientBundle bundle;
  private final Consumer<String> log;
  private final ClientRuntime runtime;
  private final Map<Integer, GroupClient> clients = new TreeMap<>();
  private final ExecutorService workers = Executors.newFixedThreadPool(WORKER_COUNT);
  private final SecureRandom random = new SecureRandom();

  /** Some groups of one shard, and the shard's own addresses. */
  record ShardGroups(int shard, List<Integer> groups, List<InetSocketAddress> addresses) {}

  AdministratorSession(ClientBundle bundle, Collection<Integer> groups, Consumer<String> log) {
    this.bundle = bundle;
    this.log = log;
    groups.forEach(bundle::getGroup); // Refuses an unknown group before any thread starts.
    runtime = ClientRuntime.start();
    groups.forEach(group -> clients.put(group, runtime.connect(bundle, group)));
  }

  long createTransferId() {
    return random.nextLong();
  }

  @Override
  public void submitOrder(int group, TransferOrder order, Consumer<TransferPort.Answer> listener) {
    TransferCalls.submitOrder(Objects.requireNonNull(clients.get(group)), order, listener);
  }

  /** Sends each group its order, and returns the replies by group unless any group fails. */
  Map<Integer, TransferPort.Reply> callGroups(IntFunction<TransferOrder> orders)
      throws IOException {
    Map<Integer, CompletableFuture<TransferPort.Answer>> answers = new TreeMap<>();
    for (int group : clients.keySet()) {
      answers.put(group, callGroup(group, orders.apply(group), MAX_ATTEMPTS));
    }
    Map<Integer, TransferPort.Reply> replies = new TreeMap<>();
    SortedMap<Integer, String> failures = new TreeMap<>();
    answers.forEach(
        (group, answer) -> {
          if (answer.join() instanceof TransferPort.Reply reply) {
            replies.put(group, reply);
          } else if (answer.join() instanceof TransferPort.Failure failure) {
            failures.put(group, failure.message());
          }
        });
    if (!failures.isEmpty()) {
      throw new IOException(
          "nothing was changed, because of groups=%s; group=%s: %s"
              .formatted(
                  failures.keySet(), failures.firstKey(), failures.get(failures.firstKey())));
    }
    return replies;
  }

  /** Divides the groups by the placements that their cells have sent. */
  static List<ShardGroups> listShards(Map<Integer, TransferPort.Reply> replies) {
    Map<Integer, ShardGroups> shards = new TreeMap<>();
    replies.forEach(
        (group, reply) -> {
          Placement.Shard shard = Objects.requireNonNull(reply.placement().findShardOfGroup(group));
          shards
              .computeIfAbsent(
                  shard.id(),
                  id ->
                      new ShardGroups(
                          id, new ArrayList<>(), reply.placement().listAddresses(shard)))
              .groups
              .add(group);
        });
    return List.copyOf(shards.values());
  }

  /**
   * Runs the transfer that {@code factory} creates until it is complete, and returns it. It fails
   * with the cause {@link GroupMovedException} if one of the groups leaves the shard.
   */
  <T extends ShardTransfer> T runTransfer(
      ShardGroups shard, Disk disk, Function<ShardConnection, T> factory) {
    GroupDescriptor keys = bundle.getGroup(shard.groups.get(0)).descriptor();
    List<InetSocketAddress> addresses =
        keys.withAddresses(shard.addresses).listEndpointAddresses().stream()
            .map(GroupDescriptor::getTransferAddress)
            .toList();
    TlsContext tls = new TlsContext(Identity.parsePrivateKey(bundle.privateKey()));
    EventLoop loop = EventLoop.start("state-transfer");
    try (loop) {
      // The termination reports a failure, which the thread would also print as a stack trace.
      loop.execute(() -> Thread.currentThread().setUncaughtExceptionHandler((thread, e) -> {}));
      CoreHandle handle = loop.createHandle();
      ShardConnection connection =
          new ShardConnection(
              LsmOptions.DEFAULT,
              new StatePorts(
                  disk,
                  null,
                  new TlsNetwork(handle, tls, addresses),
                  workers,
                  handle::wake,
                  handle::wake,
                  random.nextLong()));
      T transfer = factory.apply(connection);
      handle.start(new TransferPoller(shard, connection, transfer, handle));
      loop.getTermination().join();
      return transfer;
    }
  }

  @Override
  public void close() {
    runtime.close();
    workers.shutdown();
  }

  CompletableFuture<TransferPort.Answer> callGroup(int group, TransferOrder order) {
    return callGroup(group, order, MAX_ATTEMPTS);
  }

  private CompletableFuture<TransferPort.Answer> callGroup(
      int group, TransferOrder order, int attemptCount) {
    CompletableFuture<TransferPort.Answer> first = new CompletableFuture<>();
    submitOrder(group, order, first::complete);
    return first.thenCompose(
        answer ->
            answer instanceof TransferPort.Failure failure
                    && !failure.isRefusal()
                    && attemptCount > 1
                ? callGroup(group, order, attemptCount - 1)
                : first);
  }

  /** Ends the loop once the transfer is complete. An exception of the transfer ends it too. */
  private final class TransferPoller implements Pollable {
    private final ShardGroups shard;
    private final ShardConnection connection;
    private final ShardTransfer transfer;
    private final CoreHandle handle;
    private long reportedNanos = BootClock.getNanos();
    private volatile int movedGroup = -1;

    TransferPoller(
        ShardGroups shard, ShardConnection connection, ShardTransfer transfer, CoreHandle handle) {
      this.shard = shard;
      this.connection = connection;
      this.transfer = transfer;
      this.handle = handle;
    }

    @Override
    public long poll(long nowNanos) {
      if (movedGroup >= 0) {
        connection.close(nowNanos);
        throw new GroupMovedException(movedGroup, shard.shard);
      }
      long deadlineNanos = transfer.poll(nowNanos);
      if (transfer.isComplete() || nowNanos - reportedNanos >= PROGRESS_INTERVAL_NANOS) {
        reportedNanos = nowNanos;
        shard.groups.forEach(this::checkPlacement);
        ShardTransfer.Progress progress = transfer.getProgress();
        log.accept(
            "shard="
                + shard.shard
                + ": "
                + (progress.totalBytes() == 0
                    ? "waiting for a committed checkpoint"
                    : String.format(
                        Locale.ROOT,
                        "%.1f of %.1f MB",
                        progress.completeBytes() / 1e6,
                        progress.totalBytes() / 1e6)));
      }
      if (transfer.isComplete()) {
        connection.close(nowNanos);
        handle.close();
        handle.getLoop().close();
      }
      return deadlineNanos;
    }

    /** Replies cannot show a move: the target waits for an order that the frozen source took. */
    private void checkPlacement(int group) {
      TransferCalls.readPlacement(
          Objects.requireNonNull(clients.get(group)),
          placement -> {
            if (!placement.getShard(shard.shard).groups().contains(group)) {
              movedGroup = group;
            }
          });
    }
  }
}
