package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.host.Ports;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives one {@code gridcast dev} cell of real processes through the installed command. */
class DevCellIT {
  @TempDir static Path scratch;
  private static Installation gridcast;
  private static Path directory;
  private static Run dev;

  @BeforeAll
  static void startCell() throws Exception {
    gridcast = Installation.unpack(scratch);
    // Longer than a Unix socket's path may be.
    directory = scratch.resolve("a cell " + "x".repeat(110));
    startDev("--rebuild-interval", 0);
  }

  @AfterAll
  static void stopCell() {
    dev.close();
  }

  @BeforeEach
  void waitUntilAllAreMembers() throws Exception {
    Installation.waitUntil(
        "7 members, none of them a suspect",
        () -> {
          DeploymentStatus status = collectStatus();
          return status.isReady()
              && status.groups().get(0).committed().slots().stream()
                  .allMatch(slot -> slot.suspicion().isEmpty());
        });
  }

  @Test
  void servesWithThreePausedReplicasAndTimesOutWithFour() throws Exception {
    List<Long> pids = listReplicaPids();
    try {
      sendSignal("STOP", pids.subList(0, 3));
      publishValue("three", 3);
      assertThat(readValue("three")).isEqualTo(3);

      // The others exclude paused members. A pending replacement would restore the quorum.
      sendSignal("CONT", pids);
      waitUntilAllAreMembers();
      pids = listReplicaPids().subList(0, 4);
      sendSignal("STOP", pids);
      try (Run publish =
              gridcast.startCommand(
                  "publish", "--dir", directory, "--substation", 1, "--timeout", 2, "four", 4);
          Run read =
              gridcast.startCommand(
                  "read", "--dir", directory, "--substation", 1, "--timeout", 2, "three")) {
        for (Outcome outcome : List.of(publish.waitForExit(), read.waitForExit())) {
          assertThat(outcome.exitCode()).isNotZero();
          assertThat(outcome.output()).isEmpty();
          assertThat(outcome.errors()).hasLineCount(1).containsPattern("(?i)timed? ?out");
        }
      }
      Installation.waitUntil(
          "the stall", () -> gridcast.runCommand("status", "--dir", directory).exitCode() == 3);
    } finally {
      sendSignal("CONT", pids);
    }
    assertThat(readValue("three")).isEqualTo(3);
  }

  @Test
  void keepsAcknowledgedValuesAfterSigkillOfEveryProcess() throws Exception {
    for (int point = 0; point < 3; point++) {
      publishValue("kept" + point, point + 0.5);
    }
    List<ProcessHandle> processes = dev.process().descendants().toList();
    dev.close();
    waitForExit(processes);
    assertThat(gridcast.runCommand("status", "--dir", directory).exitCode()).isEqualTo(3);
    startDev();
    for (int point = 0; point < 3; point++) {
      assertThat(readValue("kept" + point)).isEqualTo(point + 0.5);
    }
  }

  @Test
  void raisesAlarmsAndKeepsValuesWhenEveryDataFileIsDeleted() throws Exception {
    publishValue("undeleted", 7);
    for (String dataDirectory : getStatusJson().findValuesAsText("data_directory")) {
      for (Path file : FileTrees.listDirectory(Path.of(dataDirectory))) {
        Files.deleteIfExists(file);
      }
    }

    Installation.waitUntil(
        "the alarms of 7 wormholes and 7 replicas",
        () ->
            Collections.frequency(getStatusJson().findValuesAsText("type"), "files_restored")
                == 14);

    assertThat(gridcast.runCommand("status", "--dir", directory).exitCode()).isEqualTo(1);
    List<ProcessHandle> processes = dev.process().descendants().toList();
    dev.close();
    waitForExit(processes);
    startDev();
    assertThat(readValue("undeleted")).isEqualTo(7);
  }

  @Test
  void fencedHostKeepsItsWormholeAndRunsNoReplica() throws Exception {
    assertThat(gridcast.runCommand("host", "fence", "--dir", directory).errors())
        .contains("expected one of [host-0,");

    gridcast.getOutput("host", "fence", "--dir", directory, "--host", "host-4");
    Installation.waitUntil(
        "the alarm",
        () ->
            gridcast
                .runCommand("status", "--dir", directory)
                .output()
                .contains("host=4 is fenced"));
    assertThat(collectStatus().groups().get(0).replicas().get(4).pid()).isNull();
    assertThat(getStatusJson().at("/wormholes/4").has("commit_index")).isTrue();
    gridcast.getOutput("publish", "--dir", directory, "--substation", 1, "fenced", 1);

    gridcast.getOutput("host", "unfence", "--dir", directory, "--host", "host-4");
    Installation.waitUntil("all members", () -> collectStatus().isReady());
  }

  @Test
  void answersStatusAndRebuildsAfterRunDirectoryIsDeleted() throws Exception {
    Path runDirectory = directory.resolve("hosts/host-2/state/run");
    long replicaPid = listReplicaPids().get(2);
    FileTrees.deleteTree(runDirectory);
    for (String name : List.of("wormhole/admin/socket", "config/shard-0.properties")) {
      Installation.waitUntil("path=" + name, () -> Files.exists(runDirectory.resolve(name)));
    }
    assertThat(getStatusJson().at("/wormholes/2").has("commit_index")).isTrue();
    assertThat(Path.of("/proc/" + replicaPid + "/root/proc/uptime")).exists();
    assertThat(
            gridcast
                .runCommand("rebuild", "--dir", directory, "--group", 0, "--slot", 2)
                .exitCode())
        .isZero();
  }

  @Test
  void leavesNoProcessAfterItsOwnSigkill() throws Exception {
    List<ProcessHandle> processes = dev.process().descendants().toList();
    sendSignal(
        "STOP", List.of(getStatusJson().at("/wormholes/0/pid").asLong(), listReplicaPids().get(1)));
    dev.process().destroyForcibly();
    waitForExit(processes);
    startDev();
  }

  @Test
  void reportsStatusWithPausedWormholeAndRestartsKilledOne() throws Exception {
    JsonNode before = getStatusJson();
    long pid = before.at("/wormholes/2/pid").asLong();
    assertThat(before.findValues("coordinator")).filteredOn(JsonNode::asBoolean).hasSize(1);
    for (JsonNode replica : before.at("/groups/0/replicas")) {
      assertThat(replica.fieldNames())
          .toIterable()
          .contains("slot", "incarnation", "applied_index");
      assertThat(replica.get("state").asText()).isEqualTo("member");
      assertThat(Path.of(replica.get("data_directory").asText())).isDirectory();
    }
    try {
      sendSignal("STOP", List.of(pid));
      JsonNode during = getStatusJson();
      assertThat(during.get("health").asText()).isEqualTo("degraded");
      assertThat(during.at("/wormholes/2/state").asText()).isEqualTo("unresponsive");
      assertThat(during.at("/wormholes/2/pid").asLong()).isEqualTo(pid);
    } finally {
      sendSignal("KILL", List.of(pid));
    }
    long incarnation = before.at("/groups/0/replicas/2/incarnation").asLong();
    waitForSlot(
        2, replica -> replica.isMember() && replica.committed().incarnation() > incarnation);
  }

  @Test
  void rebuildsReplicaOnEmptyDirectory() throws Exception {
    publishValue("rebuilt", 7);
    Path marker =
        Files.createFile(
            collectStatus().groups().get(0).replicas().get(3).dataDirectory().resolve("marker"));
    assertThat(gridcast.getOutput("rebuild", "--dir", directory, "--group", 0, "--slot", 3))
        .contains("rebuilt");
    assertThat(marker).doesNotExist();
    assertThat(readValue("rebuilt")).isEqualTo(7);
  }

  @Test
  void refusesAlteredImageUntilItIsRestored() throws Exception {
    HostBundle host = Deployment.openHostBundles(directory).get(0);
    Path addedFile = host.getImageStore().getImageDirectory(host.image()).resolve("added.txt");
    Files.writeString(addedFile, "altered", StandardOpenOption.CREATE_NEW);
    try {
      sendSignal("KILL", listReplicaPids().subList(4, 5));
      Installation.waitUntil(
          "the alarm", () -> getStatusJson().toString().contains("image_refused"));
      assertThat(getStatusJson().at("/groups/0/replicas/4/state").asText()).isEqualTo("down");
    } finally {
      Files.delete(addedFile);
    }
    waitForSlot(4, ReplicaReport::isMember);
  }

  @Test
  void refusesRebuildThatWouldCostTheQuorum() throws Exception {
    List<Long> wormholePids =
        collectStatus().hosts().subList(0, 3).stream().map(HostReport::pid).toList();
    try {
      sendSignal("STOP", wormholePids);
      Installation.waitUntil(
          "4 members", () -> collectStatus().groups().get(0).getMemberCount() == 4);
      Outcome outcome =
          gridcast.runCommand("rebuild", "--dir", directory, "--group", 0, "--slot", 6);
      assertThat(outcome.exitCode()).isEqualTo(2);
      assertThat(outcome.errors())
          .hasLineCount(1)
          .contains("3", "4")
          .containsIgnoringCase("quorum");
    } finally {
      sendSignal("CONT", wormholePids);
    }
  }

  @Test
  void refusesRevokedClientAndAcceptsItsNewBundle() throws Exception {
    Object[] publish = {"publish", "--dir", directory, "--substation", 77, "point", 1};
    gridcast.getOutput(publish);
    gridcast.getOutput("client", "revoke", "--dir", directory, "--substation", 77);
    assertThat(gridcast.runCommand(publish).errors()).containsIgnoringCase("revoked");
    gridcast.getOutput("client", "add", "--dir", directory, "--substation", 77);
    gridcast.getOutput(publish);
  }

  @Test
  void refusesSecondDevOnTheSameDirectory() throws Exception {
    Outcome outcome = gridcast.runCommand("dev", "--dir", directory);
    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.errors()).hasLineCount(1).contains("in use", "pid=" + dev.process().pid());
  }

  @Test
  void namesPortThatIsTaken() throws Exception {
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(1));
    try (ServerSocket taken = new ServerSocket(basePort + 1, 1, InetAddress.getLoopbackAddress())) {
      Outcome outcome =
          gridcast.runCommand("dev", "--dir", scratch.resolve("clash"), "--base-port", basePort);
      assertThat(outcome.exitCode()).isEqualTo(2);
      assertThat(outcome.errors()).hasLineCount(1).contains("port=" + taken.getLocalPort());
    }
  }

  private static void startDev(Object... options) throws Exception {
    List<Object> arguments = new ArrayList<>(List.of("dev", "--dir", directory));
    arguments.addAll(List.of(options));
    dev = gridcast.startCommand(arguments.toArray());
    dev.waitUntilReady();
  }

  private static void publishValue(String point, double value) throws Exception {
    gridcast.getOutput("publish", "--dir", directory, "--substation", 1, point, value);
  }

  private static double readValue(String point) throws Exception {
    return Double.parseDouble(
        gridcast.getOutput("read", "--dir", directory, "--substation", 1, point));
  }

  private static DeploymentStatus collectStatus() throws IOException {
    return StatusCollector.collectStatus(Deployment.openHostBundles(directory));
  }

  private static JsonNode getStatusJson() throws Exception {
    return new ObjectMapper()
        .readTree(gridcast.runCommand("status", "--dir", directory, "--json").output());
  }

  private static List<Long> listReplicaPids() throws Exception {
    return getStatusJson().at("/groups/0/replicas").findValues("pid").stream()
        .map(JsonNode::asLong)
        .toList();
  }

  private static void waitForSlot(int slot, Predicate<ReplicaReport> condition) throws Exception {
    Callable<Boolean> holds =
        () -> condition.test(collectStatus().groups().get(0).replicas().get(slot));
    Installation.waitUntil("slot " + slot, holds);
  }

  private static void waitForExit(List<ProcessHandle> processes) throws Exception {
    assertThat(processes).hasSizeGreaterThanOrEqualTo(14);
    Installation.waitUntil(
        "the exit of " + processes,
        () -> processes.stream().allMatch(process -> process.info().command().isEmpty()));
  }

  /** Signals those of {@code pids} that are still processes of this test's cell. */
  private static void sendSignal(String signal, List<Long> pids) throws Exception {
    for (ProcessHandle process : dev.process().descendants().toList()) {
      if (pids.contains(process.pid())) {
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start().waitFor();
      }
    }
  }
}
