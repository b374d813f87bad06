package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The coordinator's host fails under load, with seeded times, and then returns. */
class HostFailurePatternTest {
  private static final int MESSAGES_PER_SECOND = 200;

  enum Pattern {
    REPEATED_PAUSES,
    REPEATED_WORMHOLE_PAUSES,
    FLAPPING_CONTROL_LINK,
    FLAPPING_LINKS,
    EMPTY_DISK,
    OLD_DISK,
    SLOW_DISK,
    SECOND_HOST_DURING_CATCH_UP
  }

  private Scenario scenario;
  private Random random;

  static Stream<Arguments> listPatternsAndSeeds() {
    return Stream.of(Pattern.values())
        .flatMap(pattern -> listSeeds().mapToObj(seed -> Arguments.of(pattern, seed)));
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("gridcast.failureSeeds", 2));
  }

  @ParameterizedTest
  @MethodSource("listPatternsAndSeeds")
  void noMessageTakesOver120Millis(Pattern pattern, long seed) {
    startScenario(CellSettings.DEFAULT, seed);
    Faults faults = scenario.faults;
    int host = getCoordinatorHost();
    switch (pattern) {
      case REPEATED_PAUSES -> repeatFault(() -> faults.pauseHost(host));
      case REPEATED_WORMHOLE_PAUSES -> repeatFault(() -> faults.pauseWormhole(host));
      case FLAPPING_CONTROL_LINK ->
          repeatFault(() -> faults.partitionControlChannel(List.of(host)));
      case FLAPPING_LINKS -> repeatFault(() -> partitionHost(host));
      case EMPTY_DISK -> replaceDisk(host, false);
      case OLD_DISK -> replaceDisk(host, true);
      case SLOW_DISK ->
          holdFault(faults.slowDisk(host, random.nextInt(20, 2000) * Nanos.MILLISECOND), 4000);
      case SECOND_HOST_DURING_CATCH_UP -> {
        replaceDisk(host, false);
        runFor(1 << random.nextInt(9));
        holdFault(faults.cutPower(getCoordinatorHost(), 0.5), 1000);
      }
    }
    assertMaxLatency(120 * Nanos.MILLISECOND);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void failoversMeetDeadlineWithRoundTripsOf20Millis(long seed) {
    startScenario(CellSettings.DEFAULT.withRoundTripMillis(20), seed);
    holdFault(scenario.faults.pauseHost(getCoordinatorHost()), random.nextInt(40, 400));
    runFor(1000);
    holdFault(partitionHost(getCoordinatorHost()), random.nextInt(40, 400));
    runFor(1000);
    holdFault(scenario.faults.cutPower(getCoordinatorHost(), 0.5), 1000);
    assertMaxLatency(Scenario.DEADLINE_NANOS);
  }

  /** No client reaches the member after its partition, so it must fetch 2,000 batches a second. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void memberWithSlowLinksCatchesUpWithBusyShard(long seed) {
    scenario = new Scenario(CellSettings.DEFAULT, seed);
    SimulatedReplica member = scenario.getReplica(2);
    List<RawClient> clients =
        IntStream.range(100, 200)
            .mapToObj(id -> scenario.createHostileClient(ClientId.ofSubstation(id)))
            .toList();
    Faults.delayTraffic(scenario.environment.getLinks().getConditions(), 2, 40 * Nanos.MILLISECOND);
    Fault partition = partitionHost(2);
    int requestCount = 6000;
    for (int index = 0; index < requestCount; index++) {
      if (index == 400) {
        partition.end();
      }
      RawClient client = clients.get(index % clients.size());
      client.sendRequest(
          List.of(0, 1, 3, 4, 5, 6), client.signRequest(1, 1 + index / clients.size()));
      scenario.cell.runFor(Nanos.MILLISECOND / 2);
    }

    assertThat(member.getCounter(ReplicaCounter.FETCHED_BATCHES)).isGreaterThan(requestCount - 400);
  }

  private void startScenario(CellSettings settings, long seed) {
    scenario = new Scenario(settings, seed);
    random = new Random(new Random(seed).nextLong());
    scenario.workload.setRate(MESSAGES_PER_SECOND);
    runFor(random.nextInt(1000, 2000));
  }

  /** The outages grow from well below the election timeout to well above it. */
  private void repeatFault(Supplier<Fault> beginFault) {
    for (int maxMillis = 20; maxMillis < 80; maxMillis++) {
      holdFault(beginFault.get(), random.nextInt(maxMillis / 2, maxMillis));
      runFor(random.nextInt(2, 40));
    }
  }

  private void replaceDisk(int host, boolean isRolledBack) {
    scenario.faults.saveBackup(host);
    runFor(1500);
    Fault powerLoss = scenario.faults.cutPower(host, 0);
    scenario.faults.loseHostDisk(host, isRolledBack);
    holdFault(powerLoss, random.nextInt(200, 4000));
  }

  private Fault partitionHost(int host) {
    Fault links = scenario.faults.partitionLinks(List.of(host));
    Fault controlChannel = scenario.faults.partitionControlChannel(List.of(host));
    return () -> {
      links.end();
      controlChannel.end();
    };
  }

  private void holdFault(Fault fault, long millis) {
    runFor(millis);
    fault.end();
  }

  private void runFor(long millis) {
    scenario.cell.runFor(millis * Nanos.MILLISECOND);
  }

  private int getCoordinatorHost() {
    return scenario.cell.findCoordinator().orElseThrow().getIndex();
  }

  private void assertMaxLatency(long maxNanos) {
    runFor(2000);
    scenario.waitForConvergence();
    assertThat(scenario.workload.getMaxLatencyNanos()).isPositive().isLessThanOrEqualTo(maxNanos);
    assertThat(scenario.workload.getFailureCount()).isZero();
  }
}
