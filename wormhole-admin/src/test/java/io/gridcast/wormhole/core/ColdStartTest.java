package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.admin.LogStatus.Event;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No single host's disk, links or version can keep the others from starting. */
class ColdStartTest {
  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

  @BeforeEach
  void commitBatches() {
    cell.runTraffic(0, 500);
  }

  @ParameterizedTest
  @CsvSource({"6,100", "6,200", "6,250", "6,300", "6,1000", "6,5000", "0,300", "0,5000"})
  void startsAllHostsDespiteOneSlowDisk(int host, int syncMillis) {
    cell.hosts.get(host).syncNanos = syncMillis * 1_000_000L;
    cell.restartOnly(0, 7);
    waitForCoordinator(1000 + 3L * syncMillis);
    assertThat(cell.countEvents(Event.COLD_START_ALL_HOSTS)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void forcedStartCompletesWithSlowDisks(int hostCount) {
    cell.hosts.get(2).syncNanos = 300_000_000;
    cell.hosts.get(3).syncNanos = 700_000_000;
    cell.restartOnly(0, hostCount);
    cell.runFor(500);
    cell.hosts.get(1).core.getLog().forceColdStart();
    cell.waitUntil(10_000, cell::isComplete);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void startsWithoutHostWhoseDiskNeverAnswers(int host) {
    cell.hosts.get(host).syncNanos = TimeUnit.HOURS.toNanos(1);
    cell.restartOnly(0, 7);
    waitForCoordinator(32_000);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true"})
  void startsAllHostsWhenOneLacksTwoLinks(boolean outboundBroken, boolean inboundBroken) {
    cell.linkFilter =
        (sender, receiver) ->
            !(outboundBroken && sender == 0 && receiver >= 5)
                && !(inboundBroken && receiver == 0 && sender >= 5);
    cell.restartOnly(0, 7);
    waitForCoordinator(1000);
  }

  @Test
  void retriesSoonAfterCandidateWasSuspendedDuringItsSync() {
    long term = cell.getCoordinator().getLogStatus().term();
    cell.hosts.forEach(host -> host.syncNanos = 50_000_000);
    cell.restartOnly(0, 7);
    cell.waitUntil(1000, () -> cell.hosts.get(0).getLogStatus().term() > term);
    cell.hosts.forEach(
        host -> host.pausedUntilNanos = cell.nowNanos + TimeUnit.MINUTES.toNanos(10));
    cell.linkFilter = (sender, receiver) -> false;
    cell.runFor(601_000);
    cell.linkFilter = (sender, receiver) -> true;
    waitForCoordinator(5000);
  }

  @Test
  void startsWithoutHostThatHasTheLongestLogAndLacksTwoLinks() {
    int longest = cell.getCoordinator().index;
    cell.linkFilter = (sender, receiver) -> sender != longest;
    cell.runTraffic(0, 10);
    cell.linkFilter =
        (sender, receiver) ->
            (sender != longest && receiver != longest)
                || Math.floorMod(sender + receiver - 2 * longest, 7) < 5;
    cell.restartOnly(0, 7);
    waitForCoordinator(32_000);
    assertThat(cell.countEvents(Event.COLD_START_SIX_HOSTS)).isOne();
  }

  @ParameterizedTest
  @ValueSource(bytes = {3, 4, 5, 7})
  void ignoresAndReportsControlFramesOfAnotherVersion(byte version) {
    byte[] frame = new byte[100];
    frame[0] = version;
    cell.hosts.get(6).crash();
    cell.getRunningHosts().forEach(host -> host.core.getLog().onFrame(6, frame));
    cell.runTraffic(0, 4000);
    assertThat(cell.isComplete()).isTrue();
    assertThat(cell.getCoordinator().getStatus().diagnostics().unreachableHosts().get(6))
        .contains("version=" + version);
  }

  private void waitForCoordinator(long timeoutMillis) {
    cell.waitUntil(timeoutMillis, () -> cell.findCoordinator().isPresent());
  }
}
