package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.host.agent.ProcessTree;
import io.gridcast.monitoring.status.StatusJson;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Planned rebuilds with real processes. No assertion depends on latency. */
class SwapIT {
  private static final String WORKLOAD =
      """
      seed = 1
      duration_s = 12
      warmup_s = 1
      groups = 1
      substations = 3
      consoles = 1
      rate_per_s = 100
      command_fraction = 0.2
      rebuild_interval_s = 6
      state = [{mib = 1}]
      expect = {max_late = -1, min_rebuilds = 1}
      """;

  @TempDir private Path directory;

  private final Set<ProcessHandle> stoppedProcesses = new HashSet<>();

  /** By slot, its status when its successor was first seen overdue. */
  private final Map<Integer, JsonNode> overdueSlots = new HashMap<>();

  @Test
  void plannedSwapsUnderLoadBreakNoPromise() throws Exception {
    Path workloadFile = Files.writeString(directory.resolve("workload.toml"), WORKLOAD);
    Path output = directory.resolve("out");
    Installation.unpack(directory)
        .getOutput("bench", workloadFile, "--out", output, "--data-dir", directory.resolve("data"));
    JsonNode report = new ObjectMapper().readTree(output.resolve("report.json").toFile());
    assertThat(report.at("/view_comparisons").asLong()).isGreaterThanOrEqualTo(3);
    assertThat(report.at("/rebuild_latency_ms/count").asLong()).isPositive();
    assertThat(report.get("rebuild_list"))
        .filteredOn(rebuild -> rebuild.get("finished").asBoolean())
        .isNotEmpty()
        .allMatch(rebuild -> rebuild.get("swapped").asBoolean());
  }

  @Test
  void stoppedSuccessorsTakeNoMemberAwayAndReplaceThemOnceResumed() throws Exception {
    Inventory local = Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    Deployment deployment =
        Deployment.createDevelopment(
            directory.resolve("cell"), local.withRecovery(local.recovery().withInterval(6)), null);
    try (LocalCell cell =
        LocalCell.start(deployment, LaunchOptions.DEFAULT, Isolation.createLocal())) {
      cell.waitUntilReady(Duration.ofMinutes(2));
      Installation.waitUntil("two overdue successors", () -> stopSuccessors(cell) >= 2);
      for (ProcessHandle process : stoppedProcesses) {
        sendSignal("CONT", process);
      }
      for (JsonNode before : overdueSlots.values()) {
        checkReplacement(cell, before);
      }
    }
  }

  /** Returns the number of slots whose successors have been overdue. */
  private int stopSuccessors(LocalCell cell) throws Exception {
    for (JsonNode slot : getSlots(cell)) {
      ProcessHandle process =
          ProcessHandle.of(slot.at("/successor/pid").asLong(-1))
              .flatMap(SwapIT::findJvm)
              .orElse(null);
      if (stoppedProcesses.contains(process) && slot.get("overdue").asBoolean()) {
        overdueSlots.putIfAbsent(slot.get("slot").asInt(), slot);
      } else if (process != null && stoppedProcesses.add(process)) {
        sendSignal("STOP", process);
      }
      JsonNode before = overdueSlots.get(slot.get("slot").asInt());
      if (before != null) {
        assertThat(slot.get("state").asText()).as("%s after %s", slot, before).isEqualTo("member");
        assertThat(slot.get("pid")).isEqualTo(before.get("pid"));
      }
    }
    return overdueSlots.size();
  }

  private static void checkReplacement(LocalCell cell, JsonNode before) throws Exception {
    int slot = before.get("slot").asInt();
    Path oldDirectory = Path.of(before.get("data_directory").asText());
    Installation.waitUntil("the erasure of " + oldDirectory, () -> Files.notExists(oldDirectory));
    JsonNode after = getSlots(cell).get(slot);
    assertThat(after.get("state").asText()).isEqualTo("member");
    assertThat(after.get("successor").isNull()).isTrue();
    assertThat(after.get("data_directory")).isEqualTo(before.at("/successor/data_directory"));
    assertThat(ProcessHandle.of(before.get("pid").asLong()).flatMap(old -> old.info().command()))
        .isEmpty();
  }

  private static JsonNode getSlots(LocalCell cell) throws IOException {
    return StatusJson.toJson(cell.getStatus()).at("/groups/0/replicas");
  }

  /** Until a replica has connected, the status has the pid of its wrapper. */
  private static Optional<ProcessHandle> findJvm(ProcessHandle process) {
    return process.info().command().orElse("").endsWith("/java")
        ? Optional.of(process)
        : ProcessTree.listChildren(process).stream()
            .flatMap(child -> findJvm(child).stream())
            .findFirst();
  }

  private static void sendSignal(String name, ProcessHandle process) throws Exception {
    if (process.isAlive()) {
      new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
    }
  }
}
