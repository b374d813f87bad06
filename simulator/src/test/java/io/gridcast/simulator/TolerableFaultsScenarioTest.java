package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.HostileClient;
import io.gridcast.monitoring.status.FaultTolerance;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After each fault of the benchmark, as many further hosts stop as the most optimistic host's
 * status tolerates. The shard must go on committing, before any rebuild could repair it.
 */
class TolerableFaultsScenarioTest {
  private static final long DETECTION_NANOS = 5 * Nanos.SECOND;
  private static final long COMMIT_TIMEOUT_NANOS = 2 * Nanos.SECOND;
  private static final List<AttackKind> WITHHOLDING_ATTACKS =
      List.of(AttackKind.SILENT, AttackKind.CENSOR, AttackKind.EQUIVOCATE);

  @SuppressWarnings("NullAway.Init") // Each test creates it.
  private Scenario scenario;

  /** The benchmark's faults without attack code, and others that it cannot inject. */
  enum BenignFault {
    KILL,
    PAUSE,
    PARTITION,
    EMPTY_DISK,
    STALE_DISK,
    REBUILD,
    KILL_HOST,
    PAUSE_HOST,
    EMPTY_DISK_HOST,
    STALE_DISK_HOST,
    KILL_WORMHOLE,
    PAUSE_WORMHOLE,
    PARTITION_SITE,
    CONTROL_INPUT_LOST,
    CONTROL_OUTPUT_LOST,
    COORDINATOR_INPUT_LOST,
    FOLLOWER_LINKS_LOST,
    HOST_LINK_LOST,
    LOG_SYNC_HUNG
  }

  static Stream<Arguments> listBenignCases() {
    return Stream.of(BenignFault.values())
        .flatMap(kind -> IntStream.of(1, 2, 3).mapToObj(count -> Arguments.of(kind, count)));
  }

  static List<AttackKind> listVotingAttacks() {
    return AttackKind.listProtocolKinds().stream()
        .filter(kind -> !WITHHOLDING_ATTACKS.contains(kind))
        .toList();
  }

  static List<List<AttackKind>> listWithholdingAttacks() {
    List<AttackKind> hostileHost =
        List.of(AttackKind.LIE, AttackKind.EQUIVOCATE, AttackKind.FORGE, AttackKind.FALSE_ACCUSE);
    return Stream.concat(WITHHOLDING_ATTACKS.stream().map(List::of), Stream.of(hostileHost))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listBenignCases")
  void survivesTheClaimedFaultsAfterABenignFault(BenignFault kind, int hostCount) {
    scenario = new Scenario();
    List<Integer> hosts =
        Faults.exclude(Faults.ALL_HOSTS, List.of(getCoordinator())).subList(0, hostCount);
    hosts.forEach(scenario.faults::saveBackup);
    scenario.sendMessages(5);
    injectFault(kind, hosts);

    int claimedCount = waitForClaimedFaults();

    assertThat(claimedCount).isGreaterThanOrEqualTo(Thresholds.MAX_HOSTILE - hostCount);
    assertSurvives(claimedCount, hosts);
  }

  @ParameterizedTest
  @MethodSource("listVotingAttacks")
  void survivesTheClaimedFaultsBesideTwoAttackers(AttackKind kind) {
    createAttackedGroup().startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(kind));

    assertSurvives(waitForClaimedFaults(), AttackedGroup.HOSTILE_SLOTS);
  }

  /** Until it is detected, such an attacker is one of the faults that the status tolerates. */
  @ParameterizedTest
  @MethodSource("listWithholdingAttacks")
  void survivesTheRemainingFaultsBesideAnAttackerThatWithholdsVotes(List<AttackKind> kinds) {
    createAttackedGroup()
        .startAttack(List.of(0), kinds.stream().map(Attack::createDefault).toArray(Attack[]::new));

    assertSurvives(waitForClaimedFaults() - 1, List.of(0));
  }

  @Test
  void survivesTheClaimedFaultsBesideHostileClients() {
    AttackedGroup group = createAttackedGroup();
    for (HostileClient.Tactic tactic : HostileClient.Tactic.values()) {
      group.startHostileClient(tactic.ordinal(), tactic);
    }

    assertSurvives(waitForClaimedFaults(), List.of());
  }

  private AttackedGroup createAttackedGroup() {
    AttackedGroup group = new AttackedGroup(CellSettings.DEFAULT, 2);
    scenario = group.scenario;
    return group;
  }

  private void assertSurvives(int faultCount, List<Integer> faultyHosts) {
    int coordinator = getCoordinator();
    Faults.exclude(Faults.ALL_HOSTS, faultyHosts).stream()
        .sorted(Comparator.comparing(host -> host != coordinator))
        .limit(faultCount)
        .forEach(scenario.faults::pauseHost);

    List<SimulatedClient> clients = scenario.workload.getClients();
    int failureCount = scenario.workload.getFailureCount();
    clients.forEach(scenario.workload::submitMessage);
    assertThat(
            scenario.cell.runUntil(
                () -> clients.stream().noneMatch(SimulatedClient::hasPendingMessages),
                COMMIT_TIMEOUT_NANOS))
        .as("commits after faultCount=%s further faults", faultCount)
        .isTrue();
    assertThat(scenario.workload.getFailureCount()).isEqualTo(failureCount);
  }

  /** A status of several hosts claims no more than the most optimistic of them. */
  private int waitForClaimedFaults() {
    scenario.runTraffic(20, DETECTION_NANOS);
    Map<Integer, CellStatus> statuses = new HashMap<>();
    for (SimulatedHost host : scenario.cell.getHosts()) {
      host.getWormhole()
          .filter(wormhole -> !wormhole.getProcess().isPaused())
          .ifPresent(wormhole -> statuses.put(host.getIndex(), wormhole.sampleStatus()));
    }
    return statuses.entrySet().stream()
        .mapToInt(
            status -> FaultTolerance.mergeStatuses(0, Map.ofEntries(status)).countTolerableFaults())
        .max()
        .orElseThrow();
  }

  private int getCoordinator() {
    return scenario.cell.findCoordinator().orElseThrow().getIndex();
  }

  private void injectFault(BenignFault kind, List<Integer> hosts) {
    Faults faults = scenario.faults;
    List<Integer> others = Faults.exclude(Faults.ALL_HOSTS, hosts);
    List<Integer> lostDiskHosts = hosts.stream().limit(Thresholds.MAX_HOSTILE).toList();
    switch (kind) {
      case KILL -> hosts.forEach(host -> faults.killReplica(0, host));
      case PAUSE -> hosts.forEach(host -> faults.pauseReplica(0, host));
      case PARTITION -> hosts.forEach(host -> faults.partitionLinks(List.of(host)));
      case EMPTY_DISK, STALE_DISK ->
          lostDiskHosts.forEach(
              host -> faults.loseReplicaDisk(0, host, kind == BenignFault.STALE_DISK));
      case REBUILD -> hosts.forEach(host -> faults.orderRebuild(host, 0, host));
      case KILL_HOST -> hosts.forEach(host -> faults.cutPower(host, 0));
      case PAUSE_HOST -> hosts.forEach(faults::pauseHost);
      case EMPTY_DISK_HOST, STALE_DISK_HOST -> {
        for (int host : lostDiskHosts) {
          Fault outage = faults.cutPower(host, 0);
          faults.loseHostDisk(host, kind == BenignFault.STALE_DISK_HOST);
          outage.end();
        }
      }
      case KILL_WORMHOLE -> hosts.forEach(faults::killWormhole);
      case PAUSE_WORMHOLE -> hosts.forEach(faults::pauseWormhole);
      case PARTITION_SITE -> {
        faults.partitionLinks(hosts);
        faults.partitionControlChannel(hosts);
      }
      case CONTROL_INPUT_LOST -> blockControlFrames(others, hosts);
      case CONTROL_OUTPUT_LOST -> blockControlFrames(hosts, others);
      case COORDINATOR_INPUT_LOST -> blockControlFrames(List.of(getCoordinator()), hosts);
      case FOLLOWER_LINKS_LOST -> {
        List<Integer> followers = Faults.exclude(Faults.ALL_HOSTS, List.of(getCoordinator()));
        blockControlFrames(hosts, followers);
      }
      case HOST_LINK_LOST -> hosts.forEach(host -> faults.cutHostLink(host, true));
      case LOG_SYNC_HUNG ->
          hosts.forEach(host -> scenario.cell.getHost(host).delayLogSyncs(3600 * Nanos.SECOND));
    }
  }

  private void blockControlFrames(List<Integer> sources, List<Integer> destinations) {
    Faults.blockTraffic(
        scenario.environment.getControlChannel().getConditions(), sources, destinations);
  }
}
