package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedTimeTest {
  private static final long HOUR_MICROS = 3_600_000_000L;

  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

  @Test
  void skewedClockOfTheCoordinatorDoesNotReachTimestamps() {
    cell.runFor(300);
    cell.getCoordinator().clockOffsetMicros = HOUR_MICROS;
    cell.runTraffic(0, 2000);

    assertThat(getLeadMicros()).isBetween(-100_000L, 999L);
    assertThat(cell.hosts)
        .filteredOn(AgreedTimeTest::hasSkewAlarm)
        .containsExactly(cell.getCoordinator());
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MICROS, HOUR_MICROS})
  void stepOfAllClocksOnlyRaisesAnAlarm(long stepMicros) {
    stepAllClocks(stepMicros);
    cell.runFor(5000);
    SimulatedHost coordinator = cell.getCoordinator();
    coordinator.machineBootCount++;
    coordinator.crash();
    coordinator.start();
    cell.runFor(5000);
    cell.runTraffic(0, 100);

    assertThat(getLeadMicros()).isBetween(-100_000L, 100_000L);
    assertThat(cell.hosts).allMatch(AgreedTimeTest::hasSkewAlarm);
  }

  @ParameterizedTest
  @ValueSource(longs = {-40_000, 40_000})
  void agreedTimeApproachesTheWallClocks(long stepMicros) {
    stepAllClocks(stepMicros);
    cell.runFor(100_000);

    assertThat(cell.getCoordinator().getLogStatus().clockOffsetMicros()).isBetween(-2000L, 2000L);
  }

  @Test
  void slewsOfSeveralHostsDoNotAddUp() {
    // Restarts at different times give the hosts' probes different phases.
    for (SimulatedHost host : cell.hosts) {
      host.crash();
      host.start();
      cell.runFor(1070);
    }
    cell.getDelayNanos = (sender, receiver) -> 20_000;
    stepAllClocks(HOUR_MICROS);
    long startOffsetMicros = cell.getCoordinator().getLogStatus().clockOffsetMicros();
    cell.runFor(100_000);

    assertThat(cell.getCoordinator().getLogStatus().clockOffsetMicros() - startOffsetMicros)
        .isBetween(90L * Budgets.MAX_CLOCK_SLEW_PPM, 101L * Budgets.MAX_CLOCK_SLEW_PPM);
  }

  /** The others slew backward by 100 ms meanwhile, and the latest reading wins. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningHostDoesNotUndoABackwardSlew(boolean isRestarted) {
    stepAllClocks(-HOUR_MICROS);
    cell.runFor(2000);
    SimulatedHost host = cell.getFollower(1);
    host.pausedUntilNanos = cell.nowNanos + 200_000_000_000L;
    if (isRestarted) {
      host.crash();
    }
    cell.runFor(199_000);
    long startOffsetMicros = cell.getCoordinator().getLogStatus().clockOffsetMicros();

    cell.runFor(1000);
    if (isRestarted) {
      host.start();
    }
    cell.runFor(3000);

    assertThat(cell.getCoordinator().getLogStatus().clockOffsetMicros() - startOffsetMicros)
        .isBetween(-10L * Budgets.MAX_CLOCK_SLEW_PPM, 10L * Budgets.MAX_CLOCK_SLEW_PPM);
  }

  @Test
  void restartWithoutRebootCountsTheOutage() {
    long epochMicros = getEpochMicros();
    stepAllClocks(-HOUR_MICROS);
    cell.hosts.subList(0, 3).forEach(host -> host.machineBootCount++);

    restartCellAfter(20_000);

    assertThat(getEpochMicros()).isEqualTo(epochMicros);
    assertThat(getLeadMicros()).isBetween(-100_000L, 100_000L);
  }

  /** The rebooted hosts could have committed a claim, and lost it in a rollback. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void rebootOfAQuorumBeginsAnEpochAndStillCountsTheOutage(int rebootCount) {
    long epochMicros = getEpochMicros();
    stepAllClocks(-HOUR_MICROS);
    cell.hosts.subList(0, rebootCount).forEach(host -> host.machineBootCount++);

    restartCellAfter(20_000);

    assertThat(getEpochMicros()).isGreaterThan(epochMicros);
    assertThat(getLeadMicros()).isBetween(-100_000L, 100_000L);
  }

  /** Hosts 0 to 2 keep the probes from before they were cut off, and the others lose commits. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6})
  void markerOfAnAbsentHostDoesNotCount(int absentHost) {
    long epochMicros = getEpochMicros();
    cell.runFor(2000);
    List<SimulatedHost> majority = cell.hosts.subList(3, 7);
    List<MemoryStorage> backups =
        cell.hosts.stream().map(host -> host.storage.copySynced()).toList();
    cell.linkFilter = (sender, receiver) -> (sender < 3) == (receiver < 3);
    cell.runTraffic(0, 5000);
    for (SimulatedHost host : majority) {
      host.crash();
      host.machineBootCount++;
      host.storage = backups.get(host.index);
    }
    cell.entries.get(0).clear();
    cell.linkFilter = (sender, receiver) -> true;

    majority.stream().filter(host -> host.index != absentHost).forEach(SimulatedHost::start);
    cell.runFor(60_000);
    cell.runTraffic(0, 100);

    assertThat(getEpochMicros()).isGreaterThan(epochMicros);
  }

  /** A command may have survived its claim, so it must not be valid any longer. */
  @Test
  void forcedStartWithoutRebootBeginsAnEpoch() {
    long lastMicros = cell.entries.get(0).lastEntry().getValue().timestampMicros();
    cell.restartOnly(0, 4);
    cell.runFor(500);

    cell.hosts.get(1).core.getLog().forceColdStart();
    cell.runFor(5000);

    assertThat(cell.countEvents(LogStatus.Event.COLD_START_FORCED)).isOne();
    assertThat(getEpochMicros()).isGreaterThan(lastMicros);
  }

  @Test
  void restoreOfCopiedFilesWithoutRebootBeginsAnEpoch() {
    assertRestoreBeginsAnEpoch(true);
  }

  @Test
  void rollbackOfSnapshotsWithoutRebootBeginsAnEpoch() {
    assertRestoreBeginsAnEpoch(false);
  }

  /** The snapshots are of running hosts. A host that was stopped since still knows the time. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void rollbackBeginsAnEpochAlthoughOneHostLostNothing(int stoppedHost) {
    long epochMicros = getEpochMicros();
    cell.runFor(1000);
    cell.hosts.get(stoppedHost).crash();
    List<MemoryStorage> backups =
        cell.hosts.stream().map(host -> host.storage.copySynced()).toList();
    cell.runTraffic(0, 500);
    cell.hosts.forEach(SimulatedHost::crash);
    cell.hosts.forEach(host -> host.storage = backups.get(host.index));
    cell.entries.get(0).clear();

    restartCellAfter(1000);

    assertThat(getEpochMicros()).isGreaterThan(epochMicros);
  }

  @Test
  void rollbackThatRebootsAllHostsButAStoppedOneBeginsAnEpoch() {
    long epochMicros = getEpochMicros();
    cell.runFor(1000);
    cell.hosts.forEach(SimulatedHost::crash);
    List<MemoryStorage> backups =
        cell.hosts.stream().map(host -> host.storage.copySynced()).toList();
    List<SimulatedHost> rebootedHosts = cell.hosts.subList(1, cell.hosts.size());
    rebootedHosts.forEach(SimulatedHost::start);
    cell.runFor(10_000);
    cell.runTraffic(0, 500);
    rebootedHosts.forEach(SimulatedHost::crash);
    rebootedHosts.forEach(host -> host.machineBootCount++);
    cell.hosts.forEach(host -> host.storage = backups.get(host.index));
    cell.entries.get(0).clear();

    restartCellAfter(1000);

    assertThat(getEpochMicros()).isGreaterThan(epochMicros);
  }

  @Test
  void rollbackOfOneHostBeginsNoEpoch() {
    long epochMicros = getEpochMicros();
    MemoryStorage backup = cell.hosts.get(0).storage.copySynced();
    cell.runTraffic(0, 500);
    cell.hosts.forEach(SimulatedHost::crash);
    cell.hosts.get(0).storage = backup;

    restartCellAfter(1000);

    assertThat(getEpochMicros()).isEqualTo(epochMicros);
  }

  @Test
  void twoRestoresOfOneCopyUnderSlowClocksBeginDifferentEpochs() {
    cell.hosts.forEach(SimulatedHost::crash);
    List<MemoryStorage> backups =
        cell.hosts.stream().map(host -> host.storage.copySynced()).toList();
    stepAllClocks(-HOUR_MICROS);
    List<Long> epochsMicros = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      cell.hosts.forEach(SimulatedHost::crash);
      cell.hosts.forEach(host -> host.machineBootCount++);
      cell.hosts.forEach(host -> host.storage = backups.get(host.index).copySynced());
      cell.entries.get(0).clear();
      restartCellAfter(1000);
      epochsMicros.add(getEpochMicros());
    }

    assertThat(epochsMicros).doesNotHaveDuplicates();
  }

  private void assertRestoreBeginsAnEpoch(boolean isCopy) {
    long epochMicros = getEpochMicros();
    cell.hosts.forEach(SimulatedHost::crash);
    List<MemoryStorage> backups =
        cell.hosts.stream().map(host -> host.storage.copySynced()).toList();
    restartCellAfter(1000);
    cell.hosts.forEach(SimulatedHost::crash);
    for (int host = 0; host < backups.size(); host++) {
      cell.hosts.get(host).storage = backups.get(host);
      backups.get(host).isCopy = isCopy;
    }
    cell.entries.get(0).clear();

    restartCellAfter(1000);

    assertThat(getEpochMicros()).isGreaterThan(epochMicros);
  }

  @ParameterizedTest
  @ValueSource(longs = {-2 * HOUR_MICROS, 0, HOUR_MICROS})
  void rebootOfAllHostsBeginsAnEpochAndKeepsAges(long stepMicros) {
    long lastMicros = cell.entries.get(0).lastEntry().getValue().timestampMicros();
    stepAllClocks(stepMicros);
    cell.hosts.forEach(host -> host.machineBootCount++);

    restartCellAfter(TimeUnit.HOURS.toMillis(1));

    assertThat(getEpochMicros()).isGreaterThan(lastMicros);
    assertThat(cell.getCoordinator().getStatus().shards().get(0).slots())
        .allMatch(slot -> slot.ageMillis() < 60_000);
  }

  @Test
  void delayedProbeFromBeforeTheRebootDoesNotSetTheClock() {
    long epochMicros = getEpochMicros();
    List<byte[]> frames = new ArrayList<>();
    cell.hosts.get(1).onFrameSent = frames::add;
    cell.runFor(600);
    cell.hosts.get(1).onFrameSent = frame -> {};
    stepAllClocks(-HOUR_MICROS);
    cell.hosts.forEach(host -> host.machineBootCount++);
    cell.hosts.forEach(SimulatedHost::crash);
    cell.runFor(20_000);
    cell.hosts.forEach(SimulatedHost::start);

    frames.forEach(frame -> cell.hosts.get(0).core.getLog().onFrame(1, frame));
    cell.runFor(5000);

    assertThat(getEpochMicros()).isGreaterThan(epochMicros);
  }

  @Test
  void probesThatWaitedThroughAPauseDoNotSetTheClock() {
    SimulatedHost host = cell.hosts.get(6);
    host.machineBootCount++;
    host.crash();
    host.start();
    host.core.poll();
    host.pausedUntilNanos = cell.nowNanos + TimeUnit.SECONDS.toNanos(10);
    cell.runFor(1000);
    cell.linkFilter = (sender, receiver) -> receiver != 6; // Its socket buffer is full.
    cell.runFor(9100);

    assertThat(host.getLogStatus().clockOffsetMicros()).isBetween(-100_000L, 100_000L);
  }

  @Test
  void uncommittedEpochFromBeforeAClockStepMovesNoClock() {
    cell.hosts.forEach(host -> host.machineBootCount++);
    cell.hosts.forEach(SimulatedHost::crash);
    stepAllClocks(2 * HOUR_MICROS);
    // The first coordinator is cut off at its election, when it has just begun an epoch.
    List<SimulatedHost> isolatedHosts = new ArrayList<>();
    cell.linkFilter =
        (sender, receiver) -> {
          if (isolatedHosts.isEmpty()) {
            cell.findCoordinator().ifPresent(isolatedHosts::add);
            isolatedHosts.forEach(host -> stepAllClocks(-HOUR_MICROS));
          }
          return isolatedHosts.stream()
              .noneMatch(host -> host.index == sender || host.index == receiver);
        };
    cell.hosts.forEach(SimulatedHost::start);
    cell.runFor(60_000);
    cell.runTraffic(0, 100);
    assertThat(getLeadMicros()).isBetween(HOUR_MICROS - 100_000, HOUR_MICROS + 100_000);

    cell.linkFilter = (sender, receiver) -> true;
    cell.runFor(5000);
    cell.runTraffic(0, 100);

    assertThat(getLeadMicros()).isBetween(HOUR_MICROS - 100_000, HOUR_MICROS + 100_000);
    assertThat(cell.hosts).noneMatch(AgreedTimeTest::hasSkewAlarm);
  }

  /** Host 6 misses an epoch, and is the only host with a clock at the next cold start. */
  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MICROS, 15_000_000})
  void clockOfASupersededEpochDoesNotMeasureAnOutage(long stepMicros) {
    long firstEpochMicros = getEpochMicros();
    cell.hosts.forEach(SimulatedHost::crash);
    cell.runFor(20_000);
    List<SimulatedHost> rebootedHosts = cell.hosts.subList(0, 6);
    rebootedHosts.forEach(host -> host.machineBootCount++);
    stepAllClocks(stepMicros);
    rebootedHosts.forEach(SimulatedHost::start);
    cell.runFor(60_000);
    stepAllClocks(-stepMicros);
    cell.runTraffic(0, 100);
    assertThat(getEpochMicros()).isGreaterThan(firstEpochMicros);
    long lastMicros = cell.entries.get(0).lastEntry().getValue().timestampMicros();
    rebootedHosts.forEach(host -> host.machineBootCount++);

    restartCellAfter(20_000);

    assertThat(getEpochMicros()).isGreaterThan(lastMicros);
  }

  /** The abandoned epoch is later than the cell's, but earlier than the last record. */
  @Test
  void clockOfAnAbandonedEpochDoesNotMeasureAnOutage() {
    SimulatedHost isolatedHost = isolateCoordinatorOfNewEpoch();
    stepAllClocks(-20_000_000);
    cell.runFor(60_000);
    cell.runTraffic(0, 100);
    long lastMicros = cell.entries.get(0).lastEntry().getValue().timestampMicros();
    cell.hosts.stream()
        .filter(host -> host != isolatedHost)
        .forEach(host -> host.machineBootCount++);
    cell.linkFilter = (sender, receiver) -> true;

    restartCellAfter(1000);

    assertThat(getEpochMicros()).isGreaterThan(lastMicros);
  }

  @Test
  void abandonedEpochDoesNotMoveTheClockOfACoordinatorBeforeItsFirstCommit() {
    SimulatedHost isolatedHost = isolateCoordinatorOfNewEpoch();
    stepAllClocks(-HOUR_MICROS);
    List<byte[]> frames = new ArrayList<>();
    isolatedHost.onFrameSent = frames::add;
    SimulatedHost coordinator = runUntilElection(isolatedHost.index);

    // A probe has type 0 after the frame's header.
    List.copyOf(frames).stream()
        .filter(frame -> frame[33] == 0)
        .forEach(frame -> coordinator.core.getLog().onFrame(isolatedHost.index, frame));
    cell.runFor(5000);
    cell.runTraffic(0, 100);

    assertThat(getLeadMicros()).isBetween(HOUR_MICROS - 100_000, HOUR_MICROS + 100_000);
  }

  @Test
  void coldStartAdoptsWallClocksThatWereCorrectedForward() {
    long epochMicros = getEpochMicros();
    stepAllClocks(HOUR_MICROS);

    restartCellAfter(1000);

    assertThat(getEpochMicros()).isGreaterThan(epochMicros + HOUR_MICROS);
    assertThat(cell.hosts).noneMatch(AgreedTimeTest::hasSkewAlarm);
  }

  @Test
  void viewAnnouncesTheEpochOfACoordinatorThatNeverLearnedTheTime() {
    for (SimulatedHost host : cell.hosts) {
      host.machineBootCount++;
      // A probe has type 0 after the frame's header, and then the wall clock and the epoch.
      host.onFrameSent =
          frame -> {
            if (frame[33] == 0) {
              ByteBuffer.wrap(frame).putLong(42, 0);
            }
          };
    }
    restartCellAfter(1000);
    long epochMicros = getEpochMicros();
    long batchCount = cell.countBatches(0);

    cell.getCoordinator().crash();
    cell.runTraffic(0, 1000);

    assertThat(cell.countBatches(0)).isGreaterThan(batchCount);
    assertThat(getEpochMicros()).isGreaterThan(epochMicros);
  }

  @Test
  void coldStartAnnouncesItsEpochAtOnceToAQuorumThatSurvivesIt() {
    long oldEpochMicros = getEpochMicros();
    cell.linkFilter = (sender, receiver) -> sender != 0 && receiver != 0;
    cell.hosts.subList(4, 7).forEach(SimulatedHost::crash);
    stepAllClocks(HOUR_MICROS);
    cell.runFor(1000);
    cell.hosts.subList(4, 7).forEach(SimulatedHost::start);

    cell.waitUntil(60_000, () -> getEpochMicros() > oldEpochMicros);

    assertThat(cell.entries.get(0).values())
        .filteredOn(entry -> entry.timestampMicros() >= getEpochMicros())
        .first()
        .isInstanceOfSatisfying(
            LogEntry.ViewCommitted.class,
            change ->
                assertThat(change.view().slots())
                    .allMatch(member -> member.state() == Member.State.MEMBER));
  }

  @Test
  void replicaThatSurvivesAColdStartLearnsItsBranchBeforeItsEntries() {
    ScriptedReplica survivor = cell.hosts.get(1).replicas.get(0);
    long lastIndex = cell.entries.get(0).lastKey();
    assertThat(survivor.branches).isEmpty();

    coldStartAnnouncesItsEpochAtOnceToAQuorumThatSurvivesIt();
    cell.runFor(100);

    assertThat(cell.entries.get(0).get(lastIndex).timestampMicros()).isLessThan(getEpochMicros());
    assertThat(survivor.branches)
        .singleElement()
        .matches(Fork::hasRandomId)
        .extracting(Fork::lastIndex)
        .isEqualTo(lastIndex);
  }

  /** Reboots all hosts 2 hours ahead, and cuts off the first coordinator at its election. */
  private SimulatedHost isolateCoordinatorOfNewEpoch() {
    cell.hosts.forEach(host -> host.machineBootCount++);
    cell.hosts.forEach(SimulatedHost::crash);
    stepAllClocks(2 * HOUR_MICROS);
    List<SimulatedHost> isolatedHosts = new ArrayList<>();
    cell.linkFilter =
        (sender, receiver) -> {
          if (isolatedHosts.isEmpty()) {
            cell.findCoordinator().ifPresent(isolatedHosts::add);
          }
          return isolatedHosts.stream()
              .noneMatch(host -> host.index == sender || host.index == receiver);
        };
    cell.hosts.forEach(SimulatedHost::start);
    return runUntilElection(-1);
  }

  private SimulatedHost runUntilElection(int excludedHost) {
    for (int elapsedMillis = 0; elapsedMillis < 60_000; elapsedMillis++) {
      cell.runFor(1);
      for (SimulatedHost host : cell.hosts) {
        if (host.index != excludedHost && host.getLogStatus().coordinatorHost() == host.index) {
          return host;
        }
      }
    }
    throw new AssertionError("no election within timeoutMillis=60000");
  }

  private void restartCellAfter(long outageMillis) {
    cell.hosts.forEach(SimulatedHost::crash);
    cell.runFor(outageMillis);
    cell.hosts.forEach(SimulatedHost::start);
    cell.runFor(5000);
    cell.runTraffic(0, 100);
  }

  private void stepAllClocks(long stepMicros) {
    cell.hosts.forEach(host -> host.clockOffsetMicros += stepMicros);
  }

  private long getLeadMicros() {
    return cell.entries.get(0).lastEntry().getValue().timestampMicros()
        - SimulatedCell.EPOCH_MICROS
        - cell.nowNanos / 1000;
  }

  private long getEpochMicros() {
    return cell.entries.get(0).values().stream()
        .mapToLong(entry -> entry instanceof LogEntry.ViewCommitted view ? view.epochMicros() : 0)
        .max()
        .orElseThrow();
  }

  private static boolean hasSkewAlarm(SimulatedHost host) {
    CellStatus status = host.getStatus();
    return Math.abs(status.log().clockOffsetMicros() / 1000)
        > status.diagnostics().maxClockSkewMillis();
  }
}
