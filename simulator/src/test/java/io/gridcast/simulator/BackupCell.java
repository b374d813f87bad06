package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.AttackOrder;
import io.gridcast.hostile.HostileReplica;
import io.gridcast.protocol.Operation;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.attack.HostileWrapper;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.storage.transfer.TransferHandler;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard for backups and restores. Its first group runs a key-value application without the
 * history checker, whose reference state a restore would contradict. Its second has checked
 * traffic.
 */
final class BackupCell {
  static final ClientId ADMINISTRATOR = new ClientId(Role.ADMINISTRATOR, 0);
  static final ClientId SUBSTATION = ClientId.ofSubstation(50);
  static final int KEY_COUNT = 100;

  /** An update of this key sets a timer of 30 s, whose call appends a byte to the value. */
  static final byte TIMER_KEY = -1;

  private static final long COMMAND_LIFETIME_MICROS = TimeUnit.DAYS.toMicros(1);

  final Scenario scenario;
  final List<SimulatedClient> otherClients = new ArrayList<>();
  private final List<HostileReplica> hostileReplicas = new ArrayList<>();

  /** Stores each update under its first byte, and sends the substation a command. */
  private static final class KeyValueApplication implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      transaction.put(Arrays.copyOf(message.payload(), 1), message.payload());
      if (Arrays.equals(message.payload(), new byte[] {TIMER_KEY})) {
        transaction.setTimer(message.payload(), message.timestampMicros() + 30_000_000);
      }
      transaction.sendEvent(
          SUBSTATION, new byte[1], message.timestampMicros() + COMMAND_LIFETIME_MICROS);
      return new byte[0];
    }

    @Override
    public void applyTimer(DueTimer timer, Transaction transaction) {
      byte[] value = transaction.get(timer.key());
      transaction.put(timer.key(), Arrays.copyOf(value, value.length + 1));
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return Objects.requireNonNullElse(state.get(message.payload()), new byte[0]);
    }
  }

  /** Equal seeds give equal keys. With {@code attacks}, each incarnation of 2 slots is hostile. */
  BackupCell(long seed, Attack... attacks) {
    scenario =
        new Scenario(
            CellSettings.DEFAULT
                .withLayout(new CellSettings.Layout(1, 2, false))
                .withCheckpointIntervalMicros(ReplicaSettings.DEFAULT_CHECKPOINT_INTERVAL_MICROS),
            seed);
    for (SimulatedClient client : scenario.workload.getClients()) {
      if (client.getGroup().equals(scenario.group)) {
        client.getProcess().kill();
      } else {
        otherClients.add(client);
      }
    }
    scenario.shard.setWrapperFactory(replica -> createWrapper(replica, List.of(attacks), seed));
    cutAllPower();
    waitForMembers();
  }

  static byte[] createValue(int key, int version) {
    byte[] value = new byte[100 + 20 * key];
    Arrays.fill(value, (byte) version);
    value[0] = (byte) key;
    return value;
  }

  BackupClient startClient(ClientId id) {
    return new BackupClient(scenario, id);
  }

  /** Writes the first {@code keyCount} keys, and returns the last write's index. */
  long writeValues(int keyCount, int version) {
    BackupClient client = startClient(SUBSTATION);
    long lastIndex = 0;
    for (int key = 0; key < keyCount; key++) {
      lastIndex =
          client
              .callGroup(new Operation(Operation.Kind.UPDATE, createValue(key, version)))
              .logIndex();
    }
    client.process.kill();
    return lastIndex;
  }

  void assertValues(int version) {
    BackupClient client = startClient(SUBSTATION);
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(
              client
                  .callGroup(new Operation(Operation.Kind.QUERY, new byte[] {(byte) key}))
                  .value())
          .isEqualTo(createValue(key, version));
    }
    client.process.kill();
  }

  /** Sends the second group 50 messages a second from now on. */
  void startTraffic() {
    scenario.workload.submitMessage(
        otherClients.get(scenario.environment.getRandom().nextInt(otherClients.size())));
    scenario.environment.getScheduler().scheduleAfter(20 * Nanos.MILLISECOND, this::startTraffic);
  }

  /** Loses every write that is not synced, and starts all hosts again. */
  void cutAllPower() {
    scenario.cell.getHosts().forEach(host -> host.cutPower(0));
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    scenario.cell.getHosts().forEach(SimulatedHost::endOutage);
  }

  /** Waits until each correct slot has a member. */
  void waitForMembers() {
    scenario.waitUntil(
        "members",
        () ->
            scenario.shard.getReplicas().stream()
                    .filter(replica -> replica.isHostile() || scenario.shard.isMember(replica))
                    .map(SimulatedReplica::getSlot)
                    .distinct()
                    .count()
                == Thresholds.SLOT_COUNT);
  }

  long countActions(AttackKind kind) {
    return hostileReplicas.stream()
        .mapToLong(replica -> replica.createReport(0).actionCounts().getOrDefault(kind, 0L))
        .sum();
  }

  private ReplicaWrapper createWrapper(SimulatedReplica replica, List<Attack> attacks, long seed) {
    if (attacks.isEmpty() || !AttackedGroup.HOSTILE_SLOTS.contains(replica.getSlot())) {
      return new FirstGroupWrapper(ReplicaWrapper.NONE);
    }
    HostileReplica hostile = new HostileReplica();
    hostileReplicas.add(hostile);
    scenario.shard.compromiseReplica(replica);
    hostile.setOrder(
        new AttackOrder(
            replica.getIncarnation(), attacks, false, AttackedGroup.HOSTILE_SLOTS, 50, seed));
    return new FirstGroupWrapper(new HostileWrapper(hostile));
  }

  private static final class FirstGroupWrapper implements ReplicaWrapper {
    private final ReplicaWrapper delegate;
    private @Nullable StateMachine firstApplication;

    FirstGroupWrapper(ReplicaWrapper delegate) {
      this.delegate = delegate;
    }

    @Override
    public StateMachine createApplication(Digest version, StateMachine checked) {
      firstApplication = Objects.requireNonNullElse(firstApplication, checked);
      return checked.equals(firstApplication) ? new KeyValueApplication() : checked;
    }

    @Override
    public ReplicaHandler createCore(
        ReplicaSettings settings,
        ReplicaPorts ports,
        Function<ReplicaPorts, ReplicaHandler> factory) {
      return delegate.createCore(settings, ports, factory);
    }

    @Override
    public TransferHandler createTransfer(
        StatePorts ports, Function<StatePorts, TransferHandler> factory) {
      return delegate.createTransfer(ports, factory);
    }
  }
}
