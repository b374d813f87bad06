package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.host.Host;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.admin.ShardStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gives hosts of a real cell the disks of another deployment, or older ones. */
class ForeignDiskIT {
  @TempDir Path scratch;

  @Test
  void keepsBothDeploymentsDataAndReportsTheHaltedHosts() throws Exception {
    Installation gridcast = Installation.unpack(scratch);
    Path own = scratch.resolve("own");
    Path other = scratch.resolve("other");
    for (Path directory : List.of(own, other)) {
      try (Run dev = gridcast.startCommand("dev", "--dir", directory)) {
        dev.waitUntilReady();
        int value = directory.equals(own) ? 1 : 2;
        gridcast.getOutput("publish", "--dir", directory, "--substation", 1, "point", value);
      }
    }
    List<HostBundle> hosts = Deployment.openHostBundles(own);
    List<HostBundle> otherHosts = Deployment.openHostBundles(other);
    replaceTree(hosts.get(0).getStateDirectory(), otherHosts.get(0).getStateDirectory());
    replaceTree(hosts.get(1).getReplicasDirectory(), otherHosts.get(1).getReplicasDirectory());
    List<Path> foreignTrees =
        List.of(
            hosts.get(0).getWormholeDataDirectory(),
            hosts.get(0).getReplicasDirectory(),
            hosts.get(1).getReplicasDirectory());
    Map<Path, Digest> foreignFiles = hashFiles(foreignTrees);

    try (Run dev = gridcast.startCommand("dev", "--dir", own)) {
      dev.waitUntilReady();
      assertThat(gridcast.getOutput("read", "--dir", own, "--substation", 1, "point"))
          .startsWith("1");
      Outcome status = gridcast.runCommand("status", "--dir", own);
      assertThat(status.exitCode()).isNotZero();
      assertThat(status.output())
          .contains("host=0 halted", "host=1 halted", "cellId=" + otherHosts.get(0).getCellId());
    }
    assertThat(hashFiles(foreignTrees)).isNotEmpty().isEqualTo(foreignFiles);
  }

  @Test
  void keepsTheReplicasDataIfEveryCellLogIsAnOlderCopy() throws Exception {
    Installation gridcast = Installation.unpack(scratch);
    Path cell = scratch.resolve("cell");
    for (int value = 1; value <= 2; value++) {
      try (Run dev = gridcast.startCommand("dev", "--dir", cell)) {
        dev.waitUntilReady();
        gridcast.getOutput("publish", "--dir", cell, "--substation", 1, "point", value);
      }
      for (HostBundle host : Deployment.openHostBundles(cell)) {
        FileTrees.copyTree(host.getWormholeDataDirectory(), getLogCopy(host, value));
      }
    }
    List<HostBundle> hosts = Deployment.openHostBundles(cell);
    List<Path> replicaTrees = hosts.stream().map(HostBundle::getReplicasDirectory).toList();
    Map<Path, Digest> replicaFiles = hashFiles(replicaTrees);
    for (HostBundle host : hosts) {
      replaceTree(host.getWormholeDataDirectory(), getLogCopy(host, 1));
    }

    Run waitingDev = gridcast.startCommand("dev", "--dir", cell);
    try (waitingDev) {
      Installation.waitUntil(
          "the alarm",
          () ->
              gridcast
                  .runCommand("status", "--dir", cell)
                  .output()
                  .contains("newerReplicaHosts=[0, 1, 2, 3, 4, 5, 6]"));
    }

    assertThat(hashFiles(replicaTrees)).isEqualTo(replicaFiles);
    for (HostBundle host : hosts) {
      replaceTree(host.getWormholeDataDirectory(), getLogCopy(host, 2));
    }
    try (Run dev = gridcast.startCommand("dev", "--dir", cell)) {
      dev.waitUntilReady();
      assertThat(gridcast.getOutput("read", "--dir", cell, "--substation", 1, "point"))
          .startsWith("2");
    }
  }

  @Test
  void coldStartFailsIfTwoHistoriesHaveEquallyManyDisks() throws Exception {
    Installation gridcast = Installation.unpack(scratch);
    Path cell = scratch.resolve("cell");
    for (int history = 0; history < 2; history++) {
      try (Run dev = gridcast.startCommand("dev", "--dir", cell)) {
        dev.waitUntilReady();
      }
      for (HostBundle host : Deployment.openHostBundles(cell)) {
        Files.move(host.getStateDirectory(), getLogCopy(host, history));
        Host.formatHost(host);
      }
    }
    for (HostBundle host : Deployment.openHostBundles(cell).subList(0, 6)) {
      replaceTree(host.getStateDirectory(), getLogCopy(host, host.getSlot() / 3));
    }

    Run waitingDev = gridcast.startCommand("dev", "--dir", cell);
    try (waitingDev) {
      List<HostBundle> hosts = Deployment.openHostBundles(cell);
      Installation.waitUntil(
          "all hosts to hear each other",
          () ->
              StatusCollector.collectStatus(hosts).hosts().stream()
                  .allMatch(
                      host ->
                          host.status() != null
                              && host.status().cell().log().reachableHosts().size() == 7));
      Outcome outcome = gridcast.runCommand("cold-start", "--dir", cell, "--accept-data-loss");
      assertThat(outcome.exitCode()).isEqualTo(2);
      assertThat(outcome.errors()).contains("divergedHosts=[3, 4, 5]", "stop one side first");
    }
  }

  @Test
  void coldStartGivesUpWhatNoReplicaHas() throws Exception {
    Installation gridcast = Installation.unpack(scratch);
    Path cell = scratch.resolve("cell");
    for (int value = 1; value <= 2; value++) {
      try (Run dev = gridcast.startCommand("dev", "--dir", cell)) {
        dev.waitUntilReady();
        gridcast.getOutput("publish", "--dir", cell, "--substation", 1, "point", value);
        if (value == 1) {
          commitCheckpoint(gridcast, cell);
        }
      }
      for (HostBundle host : Deployment.openHostBundles(cell)) {
        if (value == 1) {
          FileTrees.copyTree(host.getReplicasDirectory(), getLogCopy(host, 1));
        } else {
          replaceTree(host.getReplicasDirectory(), getLogCopy(host, 1));
        }
      }
    }

    try (Run dev = gridcast.startCommand("dev", "--dir", cell)) {
      Installation.waitUntil(
          "the next step",
          () ->
              gridcast.runCommand("cold-start", "--dir", cell).errors().contains("none of hosts="));
      assertThat(gridcast.runCommand("status", "--dir", cell).exitCode()).isEqualTo(3);

      assertThat(gridcast.getOutput("cold-start", "--dir", cell, "--accept-data-loss"))
          .contains("group=0 gives up indexes=", "group=0 serves clients again");

      dev.waitUntilReady();
      assertThat(gridcast.getOutput("read", "--dir", cell, "--substation", 1, "point"))
          .startsWith("1");
      Outcome repetition = gridcast.runCommand("cold-start", "--dir", cell, "--accept-data-loss");
      assertThat(repetition.exitCode()).isEqualTo(2);
      assertThat(repetition.errors()).contains("needs no cold start");
    }
  }

  /** After two later checkpoints, a recovery keeps only what a checkpoint in the copy covers. */
  private static void commitCheckpoint(Installation gridcast, Path cell) throws Exception {
    long lastIndex = readGroupStatus(cell).lastIndex();
    // The view that removes a member is followed by a checkpoint.
    gridcast.getOutput("rebuild", "--dir", cell, "--group", 0, "--slot", 6, "--wait");
    Installation.waitUntil(
        "a checkpoint", () -> readGroupStatus(cell).checkpointIndex() > lastIndex);
  }

  private static ShardStatus readGroupStatus(Path cell) throws IOException {
    HostBundle host = Deployment.openHostBundles(cell).get(0);
    return host.createAdminClient(Duration.ofSeconds(30)).getStatus().cell().shards().get(0);
  }

  private Path getLogCopy(HostBundle host, int value) {
    return scratch.resolve("log-" + host.getSlot() + "-" + value);
  }

  private static void replaceTree(Path target, Path source) throws IOException {
    FileTrees.deleteTree(target);
    Files.move(source, target);
  }

  private static Map<Path, Digest> hashFiles(List<Path> roots) throws IOException {
    Map<Path, Digest> digests = new TreeMap<>();
    for (Path root : roots) {
      for (Path path : FileTrees.listTree(root)) {
        if (Files.isRegularFile(path)) {
          digests.put(path, Digest.compute(Files.readAllBytes(path)));
        }
      }
    }
    return digests;
  }
}
