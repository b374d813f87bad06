package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.ViewLease;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Seven state services, their workers and their network, on one thread and in simulated time. */
final class TestCluster {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1000 * MILLISECOND;

  final Random random;

  /** Whether a started replica acts like one whose groups all have data. */
  boolean releasesUnknownFiles = true;

  private final BiFunction<Integer, StatePorts, LsmService> serviceFactory;
  private final PriorityQueue<ScheduledEvent> events =
      new PriorityQueue<>(
          Comparator.comparingLong(ScheduledEvent::timeNanos)
              .thenComparingLong(ScheduledEvent::sequence));
  private final Replica[] replicas = new Replica[Member.ENDPOINT_COUNT * Thresholds.SLOT_COUNT];
  private View view = View.INITIAL;

  /** A monotonic clock has no fixed origin. */
  private long nowNanos = -3600 * SECOND;

  private long eventCount;

  private record ScheduledEvent(long timeNanos, long sequence, Runnable action) {}

  /** One incarnation. */
  final class Replica {
    final int slot;
    final VerificationKey key = createKey();
    final MemoryDisk disk;
    final LsmService service;
    final ShardStore shard;

    /** The store of group 0. */
    final StateStore store;

    /** Replaces each served frame, or drops it by returning null. */
    UnaryOperator<byte[]> responseFilter = UnaryOperator.identity();

    long responseDelayNanos;
    long servedBytes;
    int maxTaskDelayNanos = 300_000;
    private final List<TestLink> links = new ArrayList<>();
    private boolean running = true;
    private long pollNanos = Long.MAX_VALUE;

    private Replica(int addressIndex, MemoryDisk disk, Disk predecessorDisk) {
      this.slot = addressIndex % Thresholds.SLOT_COUNT;
      this.disk = disk;
      Network network =
          new Network() {
            @Override
            public Link connect(int remoteSlot, LinkListener listener) {
              return openLink(Replica.this, key, remoteSlot, listener);
            }

            @Override
            public void flush() {}
          };
      StatePorts ports =
          new StatePorts(
              disk,
              predecessorDisk,
              network,
              task -> scheduleWhileRunning(random.nextInt(maxTaskDelayNanos), task),
              () -> {},
              () -> schedulePoll(nowNanos),
              random.nextLong());
      service = serviceFactory.apply(addressIndex, ports);
      shard = service.getStore();
      store = shard.getGroupStore(0);
    }

    /** Returns the root of group 0 in a retained checkpoint. */
    Digest getGroupRoot(Digest shardRoot) {
      return shardRoot.equals(Digest.ZERO)
          ? shardRoot
          : service.readManifest(shardRoot, ShardManifest::readFrom).getGroupRoot(0);
    }

    void startCheckpoint(long index) {
      shard.startCheckpoint(index, new byte[0]);
      shard.listGroups().forEach(group -> shard.getGroupStore(group).startCheckpoint(index));
    }

    void releaseUnknownFiles() {
      shard.listGroups().forEach(group -> shard.getTransferStore(group).releaseUnknownFiles());
    }

    /** Ends the process at once: queued tasks never run. */
    void kill() {
      running = false;
      closeLinks();
    }

    void closeLinks() {
      links.forEach(TestLink::close);
    }

    private void scheduleWhileRunning(long delayNanos, Runnable action) {
      schedule(
          nowNanos + delayNanos,
          () -> {
            if (running) {
              action.run();
            }
          });
    }

    private void schedulePoll(long timeNanos) {
      if (timeNanos < pollNanos) {
        pollNanos = timeNanos;
        scheduleWhileRunning(
            timeNanos - nowNanos,
            () -> {
              if (pollNanos == timeNanos) {
                pollNanos = Long.MAX_VALUE;
                schedulePoll(Math.max(nowNanos, service.poll(nowNanos)));
              }
            });
      }
    }
  }

  private TestCluster(long seed, int groupCount, StoreOptions options, LsmOptions format) {
    System.out.println("seed=" + seed);
    random = new Random(seed);
    List<Integer> groups = IntStream.range(0, groupCount).boxed().toList();
    serviceFactory =
        (addressIndex, ports) ->
            LsmService.createService(addressIndex, groups, options, format, ports);
  }

  /** Returns a cluster of stores with tiny files. */
  static TestCluster createLsmCluster(long seed, int groupCount) {
    return new TestCluster(seed, groupCount, StoreOptions.TINY, LsmOptions.TINY);
  }

  static TestCluster createFullSizeCluster() {
    return createFullSizeCluster(1);
  }

  static TestCluster createFullSizeCluster(int groupCount) {
    return new TestCluster(1, groupCount, StoreOptions.DEFAULT, LsmOptions.DEFAULT);
  }

  long getNowNanos() {
    return nowNanos;
  }

  VerificationKey createKey() {
    return new VerificationKey(new Digest(random.nextLong(), 0, 0, 1));
  }

  /** Replaces the incarnation in {@code slot} by a joiner that starts to restore. */
  Replica startReplica(int slot, MemoryDisk disk, Disk predecessorDisk, Checkpoint checkpoint) {
    if (replicas[slot] != null) {
      replicas[slot].kill();
    }
    Replica replica = new Replica(slot, disk, predecessorDisk);
    if (releasesUnknownFiles) {
      replica.releaseUnknownFiles();
    }
    replicas[slot] = replica;
    changeView(slot, Member.State.JOINING, replica.key);
    replica.shard.updateLease(new ViewLease(0, Long.MAX_VALUE));
    replica.shard.startRestore(checkpoint);
    return replica;
  }

  /** Starts a joiner on endpoint 1 of {@code slot}, beside the slot's running instance. */
  Replica startSuccessor(int slot, Checkpoint checkpoint) {
    int addressIndex = Member.getAddressIndex(slot, 1);
    Replica replica = new Replica(addressIndex, new MemoryDisk(), null);
    replicas[addressIndex] = replica;
    publishView(
        view.replaceSuccessor(
            slot, new Member(Member.State.JOINING, view.number() + 1, replica.key, 1)));
    replica.shard.startRestore(checkpoint);
    return replica;
  }

  Replica restoreReplica(int slot, MemoryDisk disk, Checkpoint checkpoint) {
    Replica replica = startReplica(slot, disk, null, checkpoint);
    runUntil(replica.shard::isRestored);
    return replica;
  }

  void changeView(int slot, Member.State state, VerificationKey key) {
    publishView(view.replaceSlot(slot, new Member(state, view.number() + 1, key)));
  }

  private void publishView(View newView) {
    view = newView;
    Arrays.stream(replicas)
        .filter(Objects::nonNull)
        .forEach(replica -> replica.shard.updateView(view));
  }

  Checkpoint writeCheckpoint(Replica replica, long index) {
    replica.startCheckpoint(index);
    Checkpoint[] result = new Checkpoint[1];
    runUntil(() -> (result[0] = replica.shard.pollSyncedCheckpoint()) != null);
    return result[0];
  }

  /** Connects a listener of the test to {@code slot}, as the holder of {@code key}. */
  Link connectAs(VerificationKey key, int slot, LinkListener listener) {
    return openLink(null, key, slot, listener);
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineNanos = nowNanos + 120 * SECOND;
    while (!condition.getAsBoolean()) {
      assertThat(nowNanos).as("simulated time of an unmet condition").isLessThan(deadlineNanos);
      ScheduledEvent event = events.remove();
      nowNanos = event.timeNanos();
      event.action().run();
    }
  }

  void runFor(long durationNanos) {
    boolean[] elapsed = {false};
    schedule(nowNanos + durationNanos, () -> elapsed[0] = true);
    runUntil(() -> elapsed[0]);
  }

  private void schedule(long timeNanos, Runnable action) {
    events.add(new ScheduledEvent(timeNanos, eventCount++, action));
  }

  private Link openLink(Replica client, VerificationKey key, int slot, LinkListener listener) {
    Replica server = replicas[slot];
    TestLink outgoing = new TestLink(client, listener, key, false);
    if (server == null || !server.running) {
      outgoing.deliverClose();
      return outgoing;
    }
    TestLink accepted = new TestLink(server, server.service, server.key, true);
    outgoing.remote = accepted;
    accepted.remote = outgoing;
    for (TestLink link : List.of(accepted, outgoing)) {
      link.deliverEvent(0, () -> link.listener.onOpen(link, nowNanos));
    }
    return outgoing;
  }

  private final class TestLink implements Link {
    private final Replica owner;
    private final LinkListener listener;
    private final VerificationKey localKey;
    private final boolean accepted;
    private TestLink remote;
    private int maxFrameBytes = Limits.MAX_HELLO_BYTES;
    private int queuedBytes;
    private long lastDeliveryNanos = Long.MIN_VALUE;
    private boolean closed;

    TestLink(Replica owner, LinkListener listener, VerificationKey localKey, boolean accepted) {
      this.owner = owner;
      this.listener = listener;
      this.localKey = localKey;
      this.accepted = accepted;
      if (owner != null) {
        owner.links.add(this);
      }
    }

    @Override
    public VerificationKey getRemoteKey() {
      return remote.localKey;
    }

    @Override
    public void send(byte[] original) {
      byte[] frame = accepted ? owner.responseFilter.apply(original) : original;
      if (closed || frame == null) {
        return;
      }
      if (accepted) {
        owner.servedBytes += frame.length;
      }
      queuedBytes += frame.length;
      remote.deliverEvent(
          accepted ? owner.responseDelayNanos : 0,
          () -> {
            queuedBytes -= frame.length;
            assertThat(frame.length).isLessThanOrEqualTo(remote.maxFrameBytes);
            remote.listener.onFrame(remote, frame, nowNanos);
          });
    }

    @Override
    public int getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public void setMaxFrameBytes(int maxFrameBytes) {
      this.maxFrameBytes = maxFrameBytes;
    }

    @Override
    public void setReading(boolean reading) {
      throw new UnsupportedOperationException("state transfer bounds its input with windows");
    }

    @Override
    public void close() {
      if (!closed && remote != null) {
        remote.deliverClose();
      }
      closed = true;
    }

    private void deliverClose() {
      deliverEvent(
          0,
          () -> {
            closed = true;
            listener.onClose(this, nowNanos);
          });
    }

    private void deliverEvent(long extraDelayNanos, Runnable event) {
      lastDeliveryNanos =
          Math.max(lastDeliveryNanos, nowNanos + random.nextInt(500_000)) + extraDelayNanos;
      schedule(
          lastDeliveryNanos,
          () -> {
            if (!closed) {
              event.run();
              if (owner != null) {
                owner.schedulePoll(nowNanos);
              }
            }
          });
    }
  }
}
