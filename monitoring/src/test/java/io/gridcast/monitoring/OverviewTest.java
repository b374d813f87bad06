package io.gridcast.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.monitoring.dashboard.Dashboard;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.monitoring.status.StatusTable;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.admin.LogStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The document behind the dashboard's page. */
class OverviewTest {
  private final Inventory inventory =
      StatusFixtures.createInventory(StatusFixtures.STALLED_GROUP + 1, 1);
  private final List<HostReport> reports = new ArrayList<>();
  private final Dashboard dashboard = new Dashboard(() -> StatusCollector.mergeReports(reports));
  private final long[] incarnations = {1, 1, 1, 1, 1, 1, 1};

  @TempDir Path directory;

  @Test
  void twoLiarsDoNotChangeDisplayedLatency() throws IOException {
    reportCounters(Long.MAX_VALUE, Long.MAX_VALUE, 4000, 4000, 4000, 4000, 4000);

    assertThat(getGroup(0).get("p99_us").asLong()).isEqualTo(4000);
  }

  @Test
  void omitsLatencyOfStalledGroupAndSilentMember() throws IOException {
    reportCounters(70, 60, 50, 40, 30, 20, 10);

    JsonNode stalledGroup = getGroup(StatusFixtures.STALLED_GROUP);
    assertThat(List.of(stalledGroup.get("p50_us"), stalledGroup.get("p99_us")))
        .allMatch(JsonNode::isNull);
    assertThat(getGroup(0).get("p50_us").asLong()).isEqualTo(50);
    assertThat(getGroup(StatusFixtures.SUSPECT_GROUP).get("p50_us").asLong()).isEqualTo(40);
  }

  @Test
  void lateCountSurvivesRebuildsAndUnreachableHosts() throws IOException {
    long[] counts = {5, 5, 5, 0, 0, 0, 0};
    assertThat(pollLateCount(counts)).isEqualTo(5);
    assertThat(pollLateCount(5)).isEqualTo(5);
    for (int slot = 0; slot < counts.length; slot++) {
      incarnations[slot]++;
      counts[slot] = 0;
      assertThat(pollLateCount(counts)).isEqualTo(5);
    }

    assertThat(pollLateCount(0, 0, 0, 0, 2, 2, 2)).isEqualTo(7);
  }

  @Test
  void liarsInSuccessiveSlotsDoNotRaiseLateCount() throws IOException {
    for (int slot = 0; slot < 6; slot++) {
      long[] counts = new long[7];
      counts[slot] = Long.MAX_VALUE;
      counts[slot + 1] = Long.MAX_VALUE;
      assertThat(pollLateCount(counts)).isZero();
      incarnations[slot]++;
    }
  }

  @Test
  void healthIsUnknownWithoutRunningHost() throws IOException {
    reports.add(new HostReport(createBundle(0), null, null, "connection refused"));

    assertHealth("unknown");
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, unknown",
    "3, 3, unknown",
    "1, 6, unknown",
    "1, 7, unavailable",
    "4, 1, unavailable"
  })
  void healthWithoutCoordinatorIsUnknownIfOtherHostsCanHaveOne(
      int queriedCount, int reachableCount, String expectedHealth) throws IOException {
    LogStatus log = StatusFixtures.createLog(-1, reachableCount);
    for (int slot = 0; slot < queriedCount; slot++) {
      reports.add(StatusFixtures.createReport(createBundle(slot), 0, log, index -> 1));
    }

    assertHealth(expectedHealth);
  }

  private void assertHealth(String expectedHealth) throws IOException {
    assertThat(getOverview().get("health").asText()).isEqualTo(expectedHealth);
    assertThat(getGroup(0).get("health").asText()).isEqualTo(expectedHealth);
    assertThat(StatusTable.formatLines(dashboard.pollStatus()).get(0)).startsWith(expectedHealth);
  }

  private long pollLateCount(long... counts) throws IOException {
    reportCounters(counts);
    return getGroup(0).get("late_requests").asLong(-1);
  }

  private void reportCounters(long... values) {
    reports.clear();
    LogStatus log = StatusFixtures.createLog(0, 7);
    for (int slot = 0; slot < values.length; slot++) {
      reports.add(
          StatusFixtures.createReport(
              createBundle(slot), values[slot], log, index -> incarnations[index]));
    }
  }

  private HostBundle createBundle(int slot) {
    return StatusFixtures.createBundle(inventory, slot, directory);
  }

  private JsonNode getGroup(int group) throws IOException {
    return getOverview().get("groups").findParents("group").stream()
        .filter(node -> node.get("group").asInt() == group)
        .findFirst()
        .orElseThrow();
  }

  private JsonNode getOverview() throws IOException {
    return new ObjectMapper()
        .readTree(dashboard.createResources().get("/overview.json").source().createBody());
  }
}
