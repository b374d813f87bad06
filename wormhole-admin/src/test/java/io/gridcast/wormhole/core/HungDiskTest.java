package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.Progress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host whose disk hangs still sends frames. Its status is not current, and it delays no pin. */
class HungDiskTest {
  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

  @Test
  void noHostIsCurrentWhileFourDisksHang() {
    cell.runFor(10_000);
    assertThat(cell.hosts).allMatch(host -> host.getLogStatus().isCurrent());
    List<Integer> hungHosts = List.of(hangDisk(1), hangDisk(2), hangDisk(3), hangDisk(4));
    cell.runTraffic(0, 4000);

    assertThat(cell.hosts).noneMatch(host -> host.getLogStatus().isCurrent());
    assertThat(listFailedHosts()).containsOnlyKeys(hungHosts);
  }

  @Test
  void hostWithAHungDiskIsNotCurrentAndDelaysNoPin() {
    int hungHost = hangDisk(1);
    cell.runTraffic(0, 5000);
    assertThat(cell.hosts)
        .allMatch(host -> host.getLogStatus().isCurrent() == (host.index != hungHost));
    assertThat(listFailedHosts()).containsOnlyKeys(hungHost);

    long pinCount =
        cell.getCoordinator().core.getOrders().pinImage(SimulatedHost.CONFIGURED_IMAGE, false);
    cell.runFor(500);
    assertThat(cell.getCoordinator().getStatus().rollout())
        .matches(rollout -> rollout.pinCount() == pinCount && !rollout.pinPending());
  }

  @Test
  void hostThatCannotSendIsNotCurrentUntilItHasCaughtUp() {
    SimulatedHost host = cell.getFollower(1);
    cell.linkFilter = (sender, receiver) -> sender != host.index;
    cell.runTraffic(0, 5000);
    assertThat(host.getLogStatus().isCurrent()).isFalse();

    cell.linkFilter = (sender, receiver) -> true;
    cell.runTraffic(0, 1500);
    assertThat(host.getLogStatus().isCurrent()).isTrue();
    assertThat(listFailedHosts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostThatCannotHearFailsOnEveryOtherHostUntilItHears(boolean hearsFollowers) {
    int host = cell.getFollower(1).index;
    int coordinator = cell.getCoordinator().index;
    cell.linkFilter =
        (sender, receiver) -> receiver != host || (hearsFollowers && sender != coordinator);
    cell.runFor(4000);
    for (SimulatedHost observer : cell.hosts) {
      if (observer.index != host) {
        CellStatus status = observer.getStatus();
        assertThat(status.diagnostics().unreachableHosts()).containsOnlyKeys(host);
        assertThat(status.shards().get(0).slots().get(host).progress()).isEqualTo(Progress.SILENT);
      }
    }

    cell.linkFilter = (sender, receiver) -> true;
    cell.runFor(1500);
    assertThat(cell.hosts)
        .allMatch(observer -> observer.getStatus().diagnostics().unreachableHosts().isEmpty());
  }

  @Test
  void noHostCountsAsBehindAfterAnOutage() {
    cell.restartOnly(0, 5);
    cell.runFor(5000);
    cell.hosts.subList(5, 7).forEach(SimulatedHost::start);
    cell.waitUntil(1000, () -> cell.findCoordinator().isPresent());
    cell.runFor(10);

    assertThat(listFailedHosts()).isEmpty();
  }

  private int hangDisk(int followerOffset) {
    SimulatedHost host = cell.getFollower(followerOffset);
    host.syncNanos = TimeUnit.HOURS.toNanos(1);
    return host.index;
  }

  private Map<Integer, String> listFailedHosts() {
    return cell.getCoordinator().getStatus().diagnostics().unreachableHosts();
  }
}
