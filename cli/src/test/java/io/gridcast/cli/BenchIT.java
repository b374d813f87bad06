package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.process.SyncMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the packaged benchmark on a real cell. No assertion depends on latency. */
class BenchIT {
  private static final String WORKLOAD =
      """
      seed = 1
      duration_s = 8
      warmup_s = 2
      groups = 1
      substations = 3
      consoles = 1
      rate_per_s = 40
      command_fraction = 0.2
      alarm_fraction = 0.2
      rebuild_interval_s = 0
      state = [{mib = 1}]
      fault = [
        {kind = "lie", at_s = 0, replicas = [0]},
        {kind = "stale_disk", at_s = 1, replicas = [1]},
        {kind = "partition_host", at_s = 3, for_s = 2, replicas = [2]},
        {kind = "empty_disk_host", at_s = 6, for_s = 1, replicas = [2]},
      ]
      # No latency can meet this bound, so the run must fail for that reason and no other.
      expect = {max_late = -1, p99_ms = 0}
      """;

  @TempDir private Path directory;

  private Installation installation;
  private Path workloadFile;
  private Path dataDirectory;
  private Path outputDirectory;

  @BeforeEach
  void installArchive() throws IOException, InterruptedException {
    installation = Installation.unpack(directory);
    workloadFile = Files.writeString(directory.resolve("workload.toml"), WORKLOAD);
    dataDirectory = directory.resolve("data");
    outputDirectory = directory.resolve("out");
  }

  @Test
  void checksHistoryUnderFaultsAndExitsWith1OnMissedExpectation() throws Exception {
    Installation.Outcome outcome = startBench().waitForExit();
    assertThat(outcome.exitCode()).as(outcome.toString()).isEqualTo(1);
    JsonNode report = new ObjectMapper().readTree(outputDirectory.resolve("report.json").toFile());
    assertThat(report.get("violations").findValuesAsText("kind"))
        .as(outcome.output())
        .containsExactly("expectation");
    assertThat(report.get("faults").findValuesAsText("took_effect"))
        .hasSize(4)
        .containsOnly("true");
    assertThat(report.get("completed").asLong()).isPositive();
    assertThat(report.at("/checked/events").asLong()).isPositive();
    assertThat(report.at("/checked/group_events").asLong()).isPositive();
    assertThat(report.at("/view_comparisons").asLong()).isPositive();
    assertThat(report.at("/claim_latency_ms/count").asLong()).isPositive();
    assertThat(report.at("/checked/records_read_back").asLong()).isEqualTo(128);
    assertThat(outputDirectory.resolve("history.jsonl")).isNotEmptyFile();
    assertThat(dataDirectory).isEmptyDirectory();
  }

  @Test
  void checksLabelledHistoryBesideTwoHostileMembersAndARebuild() throws Exception {
    Files.writeString(
        workloadFile,
        """
        duration_s = 8
        warmup_s = 0
        groups = 1
        substations = 3
        consoles = 1
        rate_per_s = 40
        command_fraction = 0.2
        alarm_fraction = 0.2
        point_lists = true
        rebuild_interval_s = 0
        fault = [
          {kind = "lie", at_s = 0, replicas = [0, 1]},
          {kind = "corrupt_state", at_s = 0, replicas = [0, 1]},
          {kind = "rebuild", at_s = 1, replicas = [2]},
        ]
        expect = {max_late = -1, max_late_commands = -1}
        """);

    Installation.Outcome outcome = startBench().waitForExit();

    assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
    JsonNode report = new ObjectMapper().readTree(outputDirectory.resolve("report.json").toFile());
    assertThat(report.at("/faults/0/took_effect").asBoolean()).isTrue();
    assertThat(report.at("/checked/group_events").asLong()).isPositive();
  }

  @Test
  void leavesNoProcessAndNoStateWhenTerminated() throws Exception {
    try (Installation.Run run = startBench()) {
      Installation.waitUntil(
          "the warm-up",
          () ->
              !run.process().isAlive() || Files.readString(run.errorFile()).contains("warming up"));
      List<ProcessHandle> descendants = run.process().descendants().toList();
      assertThat(descendants).hasSizeGreaterThanOrEqualTo(14);
      List<Path> syncMarkers = listSyncMarkers();
      assertThat(syncMarkers).hasSize(7).allMatch(Files::exists);
      run.process().destroy();
      assertThat(run.waitForExit().exitCode()).isNotZero();
      // An orphan stays a zombie, which has no command, until init reaps it.
      assertThat(descendants).allMatch(process -> process.info().command().isEmpty());
      assertThat(dataDirectory).isEmptyDirectory();
      assertThat(syncMarkers).noneMatch(Files::exists);
    }
  }

  @Test
  void createsAGridsConditionsAndLeavesNoMount() throws Exception {
    assumeTrue(FileTrees.isRoot(), "loop devices and network namespaces need root");
    Files.writeString(
        workloadFile,
        """
        duration_s = 6
        warmup_s = 0
        groups = 2
        shards = 1
        substations = 5
        consoles = 1
        rate_per_s = 40
        record_fraction = 0.9
        rebuild_interval_s = 0
        state = [{mib = 1, record_bytes = 2000, seeded = true}]
        disk = {read_delay_ms = 3, sync_delay_ms = 1}
        followers = 1
        network = {sites = [2, 2, 2, 1], site_round_trip_ms = 4, client_round_trip_ms = 8, client_loss_percent = 0.5}
        avalanche = [{at_s = 0, for_s = 1, alarms = 10}]
        fault = [
          {kind = "partition_site", at_s = 1, for_s = 4, site = 3},
          {kind = "partition_clients", at_s = 1, for_s = 4, fraction = 0.4},
        ]
        expect = {max_late = -1, max_late_commands = -1}
        """);
    Installation.Outcome outcome = startBench().waitForExit();
    assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
    JsonNode report = new ObjectMapper().readTree(outputDirectory.resolve("report.json").toFile());
    assertThat(report.at("/checked/records_read_back").asLong()).isGreaterThan(1000);
    assertThat(report.get("disks"))
        .hasSize(7)
        .allMatch(disk -> disk.get("read_ms").asDouble() >= 3)
        .allMatch(disk -> disk.get("sync_ms").asDouble() >= 1);
    assertThat(report.at("/conditions/site_round_trip_ms/p50").asDouble()).isGreaterThan(4);
    assertThat(report.at("/conditions/client_round_trip_ms/p50").asDouble()).isGreaterThan(8);
    // Its 6 hops are a round trip to the client and 2 between sites.
    assertThat(report.at("/floor/hops_6/p50").asDouble()).isGreaterThan(16);
    assertThat(report.at("/avalanche_latency_ms/count").asLong()).isGreaterThanOrEqualTo(30);
    assertThat(report.get("untimed").asLong()).isPositive();
    assertThat(report.get("faults").findValuesAsText("took_effect"))
        .containsExactly("true", "true");
    assertThat(dataDirectory).isEmptyDirectory();
    assertThat(Path.of("/proc/self/mounts")).content().doesNotContain(dataDirectory.toString());
  }

  @Test
  void exitsWith2AndOneLineOnUnknownKey() throws Exception {
    Files.writeString(workloadFile, "warmup = 5\n" + WORKLOAD);
    Installation.Outcome outcome = startBench().waitForExit();
    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.errors()).hasLineCount(1).contains("warmup = 5");
  }

  private List<Path> listSyncMarkers() throws IOException {
    Path hosts = FileTrees.listDirectory(dataDirectory).get(0).resolve("deployment/hosts");
    List<Path> markers = new ArrayList<>();
    for (Path host : FileTrees.listDirectory(hosts)) {
      HostBundle bundle = HostBundle.open(host);
      byte[] controlKey = WormholeKeys.read(bundle.getKeyFile()).controlKeys().get(0);
      markers.add(SyncMarker.getFile(controlKey, bundle.getSlot()));
    }
    return markers;
  }

  private Installation.Run startBench() throws IOException {
    return installation.startCommand(
        "bench", workloadFile, "--out", outputDirectory, "--data-dir", dataDirectory);
  }
}
