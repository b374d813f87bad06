package io.gridcast.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.monitoring.status.StatusJson;
import io.gridcast.monitoring.status.StatusTable;
import io.gridcast.monitoring.status.StopCheck;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.SiteLoss;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slots 0 to 2 are in the site north, 3 and 4 in east, 5 in south and 6 in west. */
class SiteStatusTest {
  @Test
  void statesWhatEachSitesLossLeavesOfEachCell() {
    DeploymentStatus status = createStatus(StatusFixtures.createInventory(2, 2), Set.of(13));

    assertThat(status.listSiteLosses())
        .containsExactly(
            new SiteLoss(0, "east", 2, 5),
            new SiteLoss(0, "north", 3, 4),
            new SiteLoss(0, "south", 1, 6),
            new SiteLoss(0, "west", 1, 6),
            new SiteLoss(1, "east", 2, 4),
            new SiteLoss(1, "north", 3, 3),
            new SiteLoss(1, "south", 1, 5),
            new SiteLoss(1, "west", 1, 6));
    assertThat(StatusTable.formatLines(status))
        .anyMatch(
            line ->
                line.matches("cell 0 without site east .*2 hostile members can stall a shard.*"))
        .anyMatch(line -> line.matches("cell 1 without site north .*service stops.*"));
    assertThat(StatusJson.toJson(status).get("site_losses").findValuesAsText("tolerable_faults"))
        .containsExactly("1", "0", "2", "2", "0", "0", "1", "2");
  }

  @Test
  void statesNoLossWithoutSites() {
    DeploymentStatus status = createStatus(Inventory.createLocal(1, 7400), Set.of());

    assertThat(status.listSiteLosses()).isEmpty();
    assertThat(StopCheck.checkSlots(status, 0, Set.of(0), 2).isSafe()).isTrue();
  }

  @Test
  void oneForgedAnswerRaisesNoCount() {
    DeploymentStatus status =
        createStatus(Inventory.createLocal(1, 7400), Set.of(1, 2, 3, 4, 5, 6));

    assertThat(status.groups().get(0).getTolerableFaultCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "'', 0, 2, true",
    "'', 01, 2, false",
    "'', 01, 1, true",
    "'', 0123, 0, false",
    "6, 0, 2, false",
    "6, 0, 1, true",
    "456, 6, 2, true",
    "456, 0, 0, false",
    "0123456, 0, 0, false"
  })
  void allowsAStopThatLeavesEnoughWorkingMembers(
      String cutOffSlots, String stoppedSlots, int minFaultCount, boolean expected) {
    DeploymentStatus status =
        createStatus(StatusFixtures.createInventory(1, 1), parseSlots(cutOffSlots));

    assertThat(StopCheck.checkSlots(status, 0, parseSlots(stoppedSlots), minFaultCount).isSafe())
        .isEqualTo(expected);
  }

  @Test
  void stopCheckCountsTheWeakestShardAndNamesTheSitesThatTheCellThenNeeds() {
    Inventory inventory = StatusFixtures.createInventory(StatusFixtures.REBUILDING_GROUP + 1, 1);

    StopCheck check = StopCheck.checkSlots(createStatus(inventory, Set.of()), 0, Set.of(6), 2);

    assertThat(check.isSafe()).isFalse();
    assertThat(check.lines()).hasSize(2);
    assertThat(check.lines().get(0)).contains("5 working members");
    assertThat(check.lines().get(1)).contains("without site north", "service stops");
  }

  @Test
  void hostThatIsCutOffNamesNoWorkingHostAsUnreachable() {
    Inventory inventory = StatusFixtures.createInventory(1, 1);
    List<HostReport> reports = new ArrayList<>(createStatus(inventory, Set.of(6)).hosts());
    HostReport cutOff = reports.remove(6);
    List<Alarm> alarms = List.of(new Alarm(AlarmType.HOST_UNREACHABLE, -1, 0, "is silent"));
    HostReport alarmed = new HostReport(cutOff.bundle(), 1L, cutOff.status(), "", alarms);
    reports.add(alarmed);

    assertThat(StatusCollector.mergeReports(reports).getAlarms()).isEmpty();
    assertThat(StatusCollector.mergeReports(List.of(alarmed)).getAlarms()).hasSize(1);
  }

  private static Set<Integer> parseSlots(String digits) {
    return digits.chars().mapToObj(Character::getNumericValue).collect(Collectors.toSet());
  }

  private static DeploymentStatus createStatus(Inventory inventory, Set<Integer> cutOffHosts) {
    List<HostReport> reports = new ArrayList<>();
    for (int index = 0; index < inventory.hosts().size(); index++) {
      HostBundle host = StatusFixtures.createBundle(inventory, index, Path.of(""));
      int coordinator = cutOffHosts.contains(index) ? -1 : 0;
      reports.add(
          StatusFixtures.createReport(
              host, 0, StatusFixtures.createLog(coordinator, 7), slot -> 1));
    }
    return StatusCollector.mergeReports(reports);
  }
}
