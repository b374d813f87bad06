package io.gridcast.replica.process.training;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.replica.HostPort;
import io.gridcast.replica.ReplicaCore;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.transfer.LsmService;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * A quorum of real replica cores with a few clients, on one thread and in virtual time. It has its
 * own keys, and no socket or file, so it shares only compiled code with the process's replica.
 */
final class SyntheticShard {
  private static final int CLIENT_COUNT = 16;
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_STEP_COUNT = 1000;

  private final Queue<Runnable> events = new ArrayDeque<>();
  private final Random random = new Random(0);
  private final Verifier verifier = new Ed25519Verifier();
  private final List<MemoryLink.Endpoint> endpoints = new ArrayList<>();
  private final List<LongConsumer> pollers = new ArrayList<>();
  private final List<TrainingClient> clients = new ArrayList<>();
  private final TrainingWormhole wormhole = new TrainingWormhole(Digest.ZERO, this::getNanos);
  private long nowNanos;

  /** Starts the replicas, and runs until all are members. */
  SyntheticShard() {
    Identity authority = Identity.generate();
    InetSocketAddress unusedAddress = InetSocketAddress.createUnresolved("localhost", 1);
    Placement placement =
        Placement.issueForOneShard(
            authority, Collections.nCopies(Thresholds.SLOT_COUNT, unusedAddress), List.of(0));
    for (int slot = 0; slot < Thresholds.QUORUM; slot++) {
      startReplica(
          new ReplicaSettings(
              placement,
              0,
              slot,
              authority.getKey(),
              ReplicaSettings.DEFAULT_HEDGE_DELAY_NANOS,
              ReplicaSettings.DEFAULT_CHECKPOINT_INTERVAL_MICROS,
              ReplicaSettings.DEFAULT_MAX_DIRECT_REQUESTS_PER_SECOND,
              GroupLimits.DEFAULT));
    }
    runUntil(() -> IntStream.range(0, Thresholds.QUORUM).allMatch(wormhole::isMember));
    Identity clientIdentity = Identity.generate();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      ClientId id = index == 0 ? ClientId.ofConsole(0) : ClientId.ofSubstation(index);
      TrainingClient client =
          new TrainingClient(
              Credential.issue(authority, 0, id, 0, clientIdentity.getKey()),
              clientIdentity,
              new MemoryNetwork(clientIdentity.getKey()),
              events::add);
      IntStream.range(0, Thresholds.QUORUM).forEach(client::connect);
      clients.add(client);
    }
  }

  /** Has each client send a request, and runs until all are answered. Returns their number. */
  int orderRequests() {
    List<Operation> operations = List.of(new Operation(Operation.Kind.UPDATE, new byte[32]));
    clients.forEach(client -> client.submitRequest(operations));
    runUntil(() -> clients.stream().allMatch(TrainingClient::isAnswered));
    return clients.size();
  }

  private void startReplica(ReplicaSettings settings) {
    int slot = settings.slot();
    VerificationKey key = Identity.generate().getKey();
    Disk disk = new HeapDisk();
    Network network = new MemoryNetwork(key);
    LsmService store =
        LsmService.createService(
            slot,
            settings.listGroups(),
            StoreOptions.TINY,
            LsmOptions.DEFAULT,
            new StatePorts(disk, null, network, events::add, () -> {}, () -> {}, slot));
    ReplicaCore core =
        new ReplicaCore(
            settings,
            new ReplicaPorts(
                key,
                network,
                call -> events.add(() -> wormhole.handleCall(slot, call)),
                new SegmentedBatchLog(disk, null, SegmentedBatchLog.DEFAULT_SEGMENT_BYTES),
                store.getStore(),
                verifier,
                events::add,
                this::getNanos,
                () -> 0,
                random::nextLong,
                HostPort.NONE,
                () -> false),
            (group, version) -> new SyntheticApplication());
    wormhole.addReplica(slot, notice -> events.add(() -> core.onNotice(notice, nowNanos)));
    endpoints.add(new MemoryLink.Endpoint(key, core));
    pollers.add(store::poll);
    pollers.add(core::poll);
  }

  private void runUntil(BooleanSupplier condition) {
    for (int stepCount = 0; !condition.getAsBoolean(); stepCount++) {
      if (stepCount == MAX_STEP_COUNT) {
        throw new IllegalStateException("no progress after stepCount=" + stepCount);
      }
      nowNanos += STEP_NANOS;
      for (Runnable event; (event = events.poll()) != null; ) {
        event.run();
      }
      pollers.forEach(poller -> poller.accept(nowNanos));
    }
  }

  private long getNanos() {
    return nowNanos;
  }

  private final class MemoryNetwork implements Network {
    private final VerificationKey key;

    MemoryNetwork(VerificationKey key) {
      this.key = key;
    }

    @Override
    public Link connect(int slot, LinkListener listener) {
      return MemoryLink.connectEndpoints(
          new MemoryLink.Endpoint(key, listener),
          endpoints.get(slot),
          events::add,
          SyntheticShard.this::getNanos);
    }

    @Override
    public void flush() {}
  }
}
