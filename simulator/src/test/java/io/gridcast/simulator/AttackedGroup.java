package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.SendOptions;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.AttackOrder;
import io.gridcast.hostile.HostileClient;
import io.gridcast.hostile.HostileReplica;
import io.gridcast.protocol.Operation;
import io.gridcast.simulator.attack.HostileWrapper;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** A simulated group whose members can be ordered to attack, with honest clients' latencies. */
final class AttackedGroup {
  static final List<Integer> HOSTILE_SLOTS = List.of(0, 1);

  private static final long STEP_NANOS = 100_000;
  private static final int MESSAGES_PER_SECOND = 83;
  static final int CLIENT_COUNT = 6;

  final Scenario scenario;
  private final Map<SimulatedReplica, HostileReplica> hostileReplicas = new LinkedHashMap<>();
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final SplittableRandom random;
  private final long seed;

  /** Which slots propose the substations' requests first. For the console, the hostile ones do. */
  enum FirstProposers {
    ALL_SLOTS,
    HOSTILE_SLOTS
  }

  AttackedGroup(boolean hasDirectVotes) {
    this(hasDirectVotes, FirstProposers.ALL_SLOTS);
  }

  AttackedGroup(boolean hasDirectVotes, FirstProposers proposers) {
    this(
        hasDirectVotes ? CellSettings.DEFAULT : CellSettings.DEFAULT.withoutDirectVotes(),
        CLIENT_COUNT,
        1,
        proposers);
  }

  AttackedGroup(CellSettings settings, int clientCount) {
    this(settings, clientCount, 1);
  }

  AttackedGroup(CellSettings settings, int clientCount, long seed) {
    this(settings, clientCount, seed, FirstProposers.ALL_SLOTS);
  }

  AttackedGroup(CellSettings settings, int clientCount, long seed, FirstProposers proposers) {
    this(new Scenario(settings, seed), clientCount, seed, proposers);
  }

  AttackedGroup(Scenario scenario, int clientCount, long seed, FirstProposers proposers) {
    this.seed = seed;
    this.scenario = scenario;
    random = new SplittableRandom(seed);
    scenario.shard.setWrapperFactory(this::createHostileWrapper);
    for (int slot = 0; slot <= Thresholds.MAX_HOSTILE; slot++) {
      scenario.rebuildSlot(slot);
    }
    for (int index = 1; index < clientCount; index++) {
      int substation =
          proposers == FirstProposers.ALL_SLOTS ? 10 + index : Thresholds.SLOT_COUNT * (30 + index);
      clients.add(
          new SimulatedClient(
              scenario.environment, scenario.group, ClientId.ofSubstation(substation)));
    }
    clients.add(new SimulatedClient(scenario.environment, scenario.group, ClientId.ofConsole(7)));
    scenario.waitUntil(
        "leases", () -> clients.stream().allMatch(client -> client.getStatus().leased()));
    measureLatencies(Nanos.SECOND);
  }

  void startAttack(List<Integer> slots, Attack... attacks) {
    slots.forEach(scenario::compromiseReplica);
    giveOrder(slots, List.of(attacks), false);
  }

  void giveOrder(List<Integer> slots, List<Attack> attacks, boolean isPartitioned) {
    for (int slot : slots) {
      SimulatedReplica replica = scenario.getReplica(slot);
      getHostileReplica(slot)
          .setOrder(
              new AttackOrder(
                  replica.getIncarnation(),
                  attacks,
                  isPartitioned,
                  slots,
                  MESSAGES_PER_SECOND,
                  seed));
      replica.getProcess().requestPoll();
    }
  }

  HostileReplica getHostileReplica(int slot) {
    return Objects.requireNonNull(hostileReplicas.get(scenario.getReplica(slot)));
  }

  HostileClient startHostileClient(int index, HostileClient.Tactic tactic) {
    Environment environment = scenario.environment;
    ClientId id = ClientId.ofSubstation(100 + index);
    scenario.group.getHistory().addHostileClient(id);
    Signer signer = environment.getKeys().createSigner();
    SimulatedProcess process =
        new SimulatedProcess(
            environment.getScheduler(),
            environment.getMachine(Environment.ATTACKER_MACHINE),
            id.toString());
    HostileClient client =
        new HostileClient(
            scenario.group.issueCredential(id, signer.getKey()),
            signer,
            environment
                .getLinks()
                .createNetwork(process, signer.getKey(), scenario.shard::getAddress),
            seed,
            List.of(tactic));
    process.setPoller(client::poll);
    process.requestPoll();
    return client;
  }

  long countActions(AttackKind kind) {
    return hostileReplicas.values().stream()
        .mapToLong(
            hostileReplica -> hostileReplica.createReport(0).actionCounts().getOrDefault(kind, 0L))
        .sum();
  }

  /** Has every client submit {@code messageCount} queries of 60 kB at once. */
  void submitLargeQueries(int messageCount) {
    for (SimulatedClient client : clients) {
      for (int count = 0; count < messageCount; count++) {
        client.submitMessage(
            Operation.Kind.QUERY, TestMessage.Action.PUT, 0, new byte[60_000], SendOptions.DEFAULT);
      }
    }
  }

  long countBatches() {
    return scenario.shard.getLog().getEntries().stream()
        .filter(LogEntry.BatchCommitted.class::isInstance)
        .count();
  }

  /** Sends updates, one at a time, and returns their simulated latencies in ascending order. */
  long[] measureLatencies(long durationNanos) {
    Environment environment = scenario.environment;
    long endNanos = environment.getNowNanos() + durationNanos;
    List<Long> latencies = new ArrayList<>();
    while (environment.getNowNanos() < endNanos) {
      SimulatedClient client = clients.get(random.nextInt(clients.size()));
      long startNanos = environment.getNowNanos();
      client.submitMessage(
          Operation.Kind.UPDATE,
          TestMessage.Action.SEND_EXPIRING_EVENT,
          random.nextInt(TestMessage.KEY_COUNT),
          new byte[100],
          SendOptions.DEFAULT);
      while (client.hasPendingMessages()) {
        scenario.cell.runFor(STEP_NANOS);
      }
      latencies.add(environment.getNowNanos() - startNanos);
      scenario.cell.runFor(random.nextLong(1, 2 * Nanos.SECOND / MESSAGES_PER_SECOND));
    }
    assertThat(clients).allMatch(client -> client.getFailureCount() == 0);
    return latencies.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  /** Ascending simulated latencies. */
  record BurstLatencies(long[] updateNanos, long[] commandNanos) {
    long getUpdatePercentile(int percentile) {
      return updateNanos[(updateNanos.length - 1) * percentile / 100];
    }

    long getMaxCommandNanos() {
      return commandNanos[commandNanos.length - 1];
    }
  }

  /** Sends at Poisson times without awaiting results. One message in 20 is an urgent command. */
  BurstLatencies measureBurst(int messagesPerSecond, long durationNanos) {
    SimulatedClient console = clients.get(clients.size() - 1);
    LongStream.Builder updates = LongStream.builder();
    LongStream.Builder commands = LongStream.builder();
    clients.forEach(
        client -> client.setLatencyListener(client.equals(console) ? commands : updates));
    long endNanos = scenario.environment.getNowNanos() + durationNanos;
    while (scenario.environment.getNowNanos() < endNanos) {
      boolean isCommand = random.nextInt(20) == 0;
      SimulatedClient client =
          isCommand ? console : clients.get(random.nextInt(clients.size() - 1));
      client.submitMessage(
          Operation.Kind.UPDATE,
          TestMessage.Action.PUT,
          random.nextInt(TestMessage.KEY_COUNT),
          new byte[100],
          SendOptions.DEFAULT.withUrgent(isCommand));
      scenario.cell.runFor((long) (random.nextExponential() * Nanos.SECOND / messagesPerSecond));
    }
    scenario.waitUntil(
        "outcomes", () -> clients.stream().noneMatch(SimulatedClient::hasPendingMessages));
    clients.forEach(client -> client.setLatencyListener(latencyNanos -> {}));
    assertThat(clients).allMatch(client -> client.getFailureCount() == 0);
    return new BurstLatencies(
        updates.build().sorted().toArray(), commands.build().sorted().toArray());
  }

  private ReplicaWrapper createHostileWrapper(SimulatedReplica replica) {
    HostileReplica hostileReplica = new HostileReplica();
    hostileReplicas.put(replica, hostileReplica);
    return new HostileWrapper(hostileReplica);
  }
}
