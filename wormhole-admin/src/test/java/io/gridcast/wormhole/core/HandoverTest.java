package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.admin.LogStatus.Event;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class HandoverTest {
  private static final int MILLISECOND_NANOS = 1_000_000;
  private static final int LAN_NANOS = 200_000;

  enum Fault {
    DELAY,
    INBOUND_LOSS,
    OUTBOUND_LOSS,
    CAPPED_LINK,
    SLOW_DISK,
    STOLEN_CPU
  }

  static Stream<Arguments> getFaultsAndSeeds() {
    return Stream.of(Fault.values())
        .flatMap(
            fault ->
                LongStream.range(0, Long.getLong("gridcast.seeds", 2))
                    .mapToObj(seed -> Arguments.of(fault, seed)));
  }

  @ParameterizedTest
  @MethodSource("getFaultsAndSeeds")
  void replacesSlowCoordinatorWithinTwoSecondsAndLosesNoVote(Fault fault, long seed) {
    SimulatedCell cell = startCell(seed);
    SimulatedHost slowHost = cell.getCoordinator();
    injectFault(cell, fault, host -> host == slowHost.index);

    cell.runTraffic(0, 2000);

    assertThat(cell.getCoordinator()).isNotSameAs(slowHost);
    long term = getTerm(cell);
    cell.runTraffic(0, 5000);
    assertThat(getTerm(cell)).isEqualTo(term);
    assertThat(cell.countBatches(0)).isEqualTo(cell.votedDigests.size());
    assertThat(measureCommitMillis(cell)).isLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("getFaultsAndSeeds")
  void doesNotOscillateWhenAllHostsAreEquallySlow(Fault fault, long seed) {
    SimulatedCell cell = startCell(seed);
    injectFault(cell, fault, host -> true);

    cell.runTraffic(0, 20_000);

    assertThat(cell.countEvents(Event.HANDOVER_WON)).isLessThanOrEqualTo(2);
  }

  /** This is all that a replica or a client can cause: load, which follows the role. */
  @Test
  void rarelyHandsOverWhenRoleItselfCausesDelay() {
    SimulatedCell cell = startCell(1);
    for (int step = 0; step < 600; step++) {
      int coordinator = cell.findCoordinator().map(host -> host.index).orElse(-1);
      injectFault(cell, Fault.DELAY, host -> host == coordinator);
      cell.runFor(100);
    }
    assertThat(cell.countEvents(Event.HANDOVER_WON)).isBetween(1L, 4L);
  }

  @Test
  void handsOverAgainWhenSuccessorBecomesSlow() {
    SimulatedCell cell = startCell(1);
    for (int round = 1; round <= 5; round++) {
      SimulatedHost slowHost = cell.getCoordinator();
      injectFault(cell, Fault.DELAY, host -> host == slowHost.index);
      cell.runTraffic(0, 2000);
      assertThat(cell.getCoordinator()).isNotSameAs(slowHost);
      cell.runTraffic(0, 2000);
    }
  }

  @Test
  void handoverDelaysNoCommitByElectionTimeout() {
    SimulatedCell cell = startCell(1);
    cell.getCoordinator().syncNanos = 30 * MILLISECOND_NANOS;
    for (int count = 0; count < 1000; count++) {
      assertThat(measureCommitMillis(cell)).isLessThanOrEqualTo(4);
    }
    assertThat(cell.countEvents(Event.HANDOVER_WON)).isOne();
  }

  @Test
  void keepsCoordinatorThroughShortDelays() {
    SimulatedCell cell = startCell(1);
    int coordinator = cell.getCoordinator().index;
    for (int round = 0; round < 20; round++) {
      cell.getDelayNanos =
          (sender, receiver) -> sender == coordinator ? 20 * MILLISECOND_NANOS : LAN_NANOS;
      cell.runTraffic(0, 100);
      cell.getDelayNanos = (sender, receiver) -> LAN_NANOS;
      cell.runFor(3000);
    }
    assertThat(cell.countEvents(Event.HANDOVER_WON)).isZero();
  }

  @Test
  void selectsNoSuccessorThatReachesFewerHosts() {
    SimulatedCell cell = startCell(1);
    int slowHost = cell.getCoordinator().index;
    int remoteHost = cell.getFollower(1).index;
    int connectedHost = cell.getFollower(5).index;
    cell.linkFilter =
        (sender, receiver) ->
            sender != remoteHost || receiver == slowHost || receiver == connectedHost;
    cell.runFor(2000);
    cell.getCoordinator().syncNanos = 30 * MILLISECOND_NANOS;

    cell.runTraffic(0, 2000);

    assertThat(cell.getCoordinator().index).isEqualTo(connectedHost);
  }

  /**
   * Hosts 2s and 2s + 1 are site s. The sites are on a line, with round trips of 7 ms between
   * neighbors.
   */
  @Test
  void movesCoordinatorFromOuterSiteToInnerSite() {
    SimulatedCell cell = startCell(1);
    while (cell.getCoordinator().index != 6) {
      cell.getCoordinator().crash();
      cell.runFor(200);
      cell.startAllHosts();
    }
    cell.getDelayNanos =
        (sender, receiver) -> LAN_NANOS + Math.abs(sender / 2 - receiver / 2) * 3_500_000;

    cell.runTraffic(0, 10_000);

    assertThat(cell.getCoordinator().index / 2).isBetween(1, 2);
    assertThat(cell.countEvents(Event.HANDOVER_WON)).isOne();
  }

  private static SimulatedCell startCell(long seed) {
    SimulatedCell cell = SimulatedCell.startCell(seed, 1, 0);
    cell.hosts.forEach(host -> host.replicas.get(0).checkpointing = false);
    cell.runTraffic(0, 2000);
    return cell;
  }

  private static long getTerm(SimulatedCell cell) {
    return cell.getCoordinator().getLogStatus().term();
  }

  private static long measureCommitMillis(SimulatedCell cell) {
    int entryCount = cell.entries.get(0).size();
    cell.voteForNextBatch(0);
    return cell.waitUntil(200, () -> cell.entries.get(0).size() > entryCount);
  }

  private static void injectFault(SimulatedCell cell, Fault fault, IntPredicate isSlow) {
    List<SimulatedHost> hosts =
        cell.hosts.stream().filter(host -> isSlow.test(host.index)).toList();
    switch (fault) {
      case DELAY ->
          cell.getDelayNanos =
              (sender, receiver) -> isSlow.test(sender) ? 15 * MILLISECOND_NANOS : LAN_NANOS;
      case INBOUND_LOSS ->
          cell.linkFilter =
              (sender, receiver) -> !isSlow.test(receiver) || cell.random.nextInt(20) > 0;
      case OUTBOUND_LOSS ->
          cell.linkFilter =
              (sender, receiver) -> !isSlow.test(sender) || cell.random.nextInt(20) > 0;
      case CAPPED_LINK -> capLinks(cell, hosts);
      case SLOW_DISK -> hosts.forEach(host -> host.syncNanos = 20 * MILLISECOND_NANOS);
      case STOLEN_CPU ->
          hosts.forEach(
              host ->
                  cell.scheduleTask(
                      cell.random.nextInt(25 * MILLISECOND_NANOS), () -> stealCpu(cell, host)));
    }
  }

  /**
   * Each host sends 2 Mbit/s, less than a coordinator needs, and drops what would wait for 30 ms.
   */
  private static void capLinks(SimulatedCell cell, List<SimulatedHost> hosts) {
    long[] idleAtNanos = new long[cell.hosts.size()];
    boolean[] dropped = new boolean[cell.hosts.size()];
    for (SimulatedHost host : hosts) {
      host.onFrameSent =
          frame -> {
            long startNanos = Math.max(cell.nowNanos, idleAtNanos[host.index]);
            dropped[host.index] = startNanos - cell.nowNanos > 30 * MILLISECOND_NANOS;
            idleAtNanos[host.index] = startNanos + (dropped[host.index] ? 0 : frame.length * 4000L);
          };
    }
    cell.linkFilter = (sender, receiver) -> !dropped[sender];
    cell.getDelayNanos =
        (sender, receiver) -> LAN_NANOS + (int) Math.max(0, idleAtNanos[sender] - cell.nowNanos);
  }

  private static void stealCpu(SimulatedCell cell, SimulatedHost host) {
    host.pausedUntilNanos = cell.nowNanos + 20 * MILLISECOND_NANOS;
    cell.scheduleTask(25 * MILLISECOND_NANOS, () -> stealCpu(cell, host));
  }
}
