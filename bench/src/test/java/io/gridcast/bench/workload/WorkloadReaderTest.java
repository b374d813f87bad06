package io.gridcast.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.bench.workload.WorkloadReader.Overrides;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadReaderTest {
  private static final String BASE =
      "duration_s = 60\ngroups = 3\nsubstations = 7\nconsoles = 2\nrate_per_s = 90\n";

  private static Workload parseWorkload(String extraText) {
    return WorkloadReader.parse("test.toml", BASE + extraText, Overrides.NONE);
  }

  @Test
  void readsEveryBundledWorkload() throws IOException {
    List<Path> files =
        FileTrees.listTree(Path.of("..", "workloads")).stream()
            .filter(Files::isRegularFile)
            .toList();
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      assertThat(WorkloadReader.read(file, Overrides.NONE).durationSeconds()).isPositive();
    }
  }

  @Test
  void appliesDefaults() {
    Workload workload =
        parseWorkload("[[fault]]\nkind = \"flood\"\nat_s = 5\nreplicas = \"worst:2\"");
    assertThat(workload.warmupSeconds()).isEqualTo(20);
    assertThat(workload.rebuildIntervalSeconds()).isEqualTo(180);
    assertThat(workload.topology().groupsPerConsole()).isEqualTo(3);
    assertThat(workload.traffic().payloads()).containsExactly(new Traffic.Payload(200, 1));
    assertThat(workload.expectations().deadlineMillis()).isEqualTo(200);
    assertThat(workload.expectations().maxLateCount()).isZero();
    Fault fault = workload.faults().get(0);
    assertThat(fault.endSeconds()).isEqualTo(60);
    assertThat(fault.groups()).containsExactly(0, 1, 2);
    assertThat(fault.multiplier()).isEqualTo(10);
    assertThat(fault.reinfect()).isFalse();
  }

  @Test
  void readsByteOrderMarkAndCrlfLikeACleanFile() {
    String text = "\uFEFF" + BASE.replace("\n", "\r\n");
    assertThat(WorkloadReader.parse("test.toml", text, Overrides.NONE))
        .isEqualTo(parseWorkload(""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "warmup = 3|warmup = 3",
        "alarm_fraction = 1.5|alarm_fraction = 1.5",
        "groups_per_console = 1|consoles = 2",
        "payload = [{bytes = 15}]|bytes = 15",
        "payload = []|payload = []",
        "state = [{mib = 1, groups = [3]}]|groups = [3]",
        "state = [{mib = 1, groups = \"some\"}]|groups = \"some\"",
        "fault = [{kind = \"melt\", at_s = 1, replicas = [0]}]|kind = \"melt\"",
        "fault = [{kind = \"kill\", at_s = 60, replicas = [0]}]|at_s = 60",
        "fault = [{kind = \"kill\", at_s = 1, replicas = [7]}]|replicas = [7]",
        "fault = [{kind = \"kill\", at_s = 1, replicas = [1, 1]}]|replicas = [1, 1]",
        "fault = [{kind = \"kill\", at_s = 1, replicas = \"worst:8\"}]|replicas = \"worst:8\"",
        "fault = [{kind = \"kill\", at_s = 1, replicas = [0], reinfect = true}]|reinfect = true",
        "expect = {max_late = -2}|max_late = -2",
        "followers = -1|followers = -1",
        "network = {sites = [3, 3]}|sites = [3, 3]",
        "network = {site_round_trip_ms = 10}|two or more sites",
        "network = {client_loss_percent = 101}|client_loss_percent = 101",
        "disk = {read_delay_ms = -1}|read_delay_ms = -1",
        "state = [{mib = 1, seeded = true}, {mib = 1}]|one seeded for each group",
        "avalanche = [{at_s = 1, for_s = 1, alarms = 201}]|points_per_substation=200",
        "avalanche = [{at_s = 59, for_s = 2, alarms = 1}]|for_s = 2",
        "fault = [{kind = \"partition_site\", at_s = 1, site = 0}]|two or more sites",
        "fault = [{kind = \"partition_clients\", at_s = 1, fraction = 2}]|fraction = 2",
        "fault = [{kind = \"hostile_host\", at_s = 1, replicas = [0]}]|separate_wormholes"
      })
  void namesKeyAndValueOfBadInput(String line, String expectedText) {
    assertThatThrownBy(() -> parseWorkload(line))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedText);
  }

  @Test
  void overridesDurationAndRefusesToOverwriteAbsentState() {
    assertThat(
            WorkloadReader.parse("test.toml", BASE, new Overrides(3600.0, false)).durationSeconds())
        .isEqualTo(3600);
    assertThatThrownBy(() -> WorkloadReader.parse("test.toml", BASE, new Overrides(null, true)))
        .hasMessageContaining("no preloaded state");
  }

  @Test
  void overlappingFaultsShareTheirChoiceWithinAGroup() {
    Workload workload =
        parseWorkload(
            """
            fault = [
              {kind = "slow", at_s = 8, for_s = 10, replicas = "worst:2"},
              {kind = "lie", at_s = 1, for_s = 10, replicas = "worst:2", groups = [0]},
              {kind = "pause", at_s = 15, for_s = 10, replicas = "worst:1"},
              {kind = "kill", at_s = 25, replicas = "worst:1"},
            ]
            """);
    assertThat(workload.faults())
        .map(fault -> workload.findChoiceOwner(fault, 0))
        .containsExactly(1, 1, 1, 3);
    assertThat(workload.findChoiceOwner(workload.faults().get(2), 1)).isZero();
  }

  @Test
  void assignsClientsToTheSameGroupsAsTheInventory() {
    Topology topology = new Topology(5, 12, 3, 4, 0);
    Inventory inventory = Inventory.createLocal(5, 10_000).withClients(12, 3, 4);
    for (int group : topology.listGroups()) {
      assertThat(topology.listClients(group))
          .isEqualTo(
              inventory.getClients().stream()
                  .filter(client -> inventory.getClientGroups(client).contains(group))
                  .toList());
      assertThat(topology.getAdditionalSubstation(group, 0)).isEqualTo(15 + group);
    }
  }

  @Test
  void resolvesSitesToSlots() {
    Workload workload =
        parseWorkload(
            """
  network = {sites = [2, 2, 2, 1]}
  fault = [
    {kind = "partition_site", at_s = 1, site = 1},
    {kind = "partition_site", at_s = 9, site = "worst"},
  ]
  """);
    assertThat(workload.network().getSite(6)).isEqualTo(3);
    assertThat(workload.faults().get(0).slots()).containsExactly(2, 3);
    assertThat(workload.faults().get(1).selectsWorst()).isTrue();
  }
}
