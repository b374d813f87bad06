package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.admin.ShardStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs shard 0 with groups 0 and 1, and shard 1 with groups 2 and 3, as real processes. */
class ShardIT {
  private static final int GROUP_COUNT = 4;

  @TempDir Path scratch;
  private Installation gridcast;
  private Path cell;

  @BeforeEach
  void install() throws Exception {
    gridcast = Installation.unpack(scratch);
    cell = scratch.resolve("cell");
  }

  @Test
  void groupsKeepTheirOwnValuesThroughRebuildRestartAndTruncation() throws Exception {
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(GROUP_COUNT));
    try (Run dev =
        gridcast.startCommand(
            "dev",
            "--dir",
            cell,
            "--groups",
            GROUP_COUNT,
            "--shards",
            2,
            "--base-port",
            basePort,
            "--rebuild-interval",
            0)) {
      dev.waitUntilReady();
      publishValues(10);
      checkMetrics(basePort);
      rebuildShardOfGroup3();
    }
    for (HostBundle host : Deployment.openHostBundles(cell)) {
      FileTrees.copyTree(host.getReplicasDirectory(), scratch.resolve(host.host().name()));
    }

    try (Run dev = gridcast.startCommand("dev", "--dir", cell)) {
      dev.waitUntilReady();
      assertThat(readValues()).containsExactly(10.0, 11.0, 12.0, 13.0);
      publishValues(20);
    }
    restoreShard1();

    try (Run dev = gridcast.startCommand("dev", "--dir", cell)) {
      truncateShard1();
      dev.waitUntilReady();
      assertThat(readValues()).containsExactly(20.0, 21.0, 12.0, 13.0);
    }
  }

  private void checkMetrics(int basePort) throws Exception {

    Pattern series = Pattern.compile("replica_applied_messages_total\\{.*shard=\"1\"} (\\d+)");
    Installation.waitUntil(
        "more messages in group 3 than in group 2",
        () -> {
          // Repeated, since each group also applies a varying number of its own messages.
          gridcast.getOutput("publish", "--dir", cell, "--substation", 3, "other", 1);
          List<Integer> counts =
              series
                  .matcher(MonitoringIT.fetchText("http://127.0.0.1:" + basePort + "/metrics"))
                  .results()
                  .map(match -> Integer.parseInt(match.group(1)))
                  .toList();
          return counts.size() == 2 && counts.get(0) > 0 && counts.get(1) > counts.get(0);
        });
  }

  private void rebuildShardOfGroup3() throws Exception {
    long lastIndex = readShard1().lastIndex();
    Outcome rebuild =
        gridcast.runCommand("rebuild", "--dir", cell, "--group", 3, "--slot", 6, "--wait");
    assertThat(rebuild.exitCode()).as(rebuild.toString()).isZero();
    assertThat(rebuild.errors()).contains("shard=1 (groups=[2, 3])");

    List<String> events =
        gridcast
            .getOutput("audit", "--dir", cell, "--json", "--event", "rebuild_started")
            .lines()
            .toList();
    assertThat(events)
        .satisfiesExactly(
            line -> assertThat(line).contains("\"group\":2,\"shard\":1,\"slot\":6"),
            line -> assertThat(line).contains("\"group\":3,\"shard\":1,\"slot\":6"));
    Installation.waitUntil("a checkpoint", () -> readShard1().checkpointIndex() > lastIndex);
  }

  private void restoreShard1() throws IOException {
    for (HostBundle host : Deployment.openHostBundles(cell)) {
      for (Path directory :
          List.of(host.getReplicaDirectory(1, 0), host.getReplicaDirectory(1, 1))) {
        Path copy = scratch.resolve(host.host().name()).resolve(directory.getFileName());
        FileTrees.deleteTree(directory);
        if (Files.exists(copy)) {
          Files.move(copy, directory);
        }
      }
    }
  }

  private void truncateShard1() throws Exception {
    Installation.waitUntil(
        "the next step",
        () -> gridcast.runCommand("cold-start", "--dir", cell).errors().contains("none of hosts="));
    Outcome refusal = gridcast.runCommand("cold-start", "--dir", cell, "--accept-data-loss");
    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(refusal.output()).isEmpty();
    assertThat(refusal.errors()).contains("groups=[2, 3]", "needs --shard 1");

    assertThat(gridcast.getOutput("cold-start", "--dir", cell, "--accept-data-loss", "--shard", 1))
        .contains("shard=1 (groups=[2, 3]) gives up indexes=");
  }

  private ShardStatus readShard1() throws IOException {
    HostBundle host = Deployment.openHostBundles(cell).get(0);
    return host.createAdminClient(Duration.ofSeconds(30)).getStatus().cell().shards().get(1);
  }

  private void publishValues(int firstValue) throws Exception {
    for (int group = 0; group < GROUP_COUNT; group++) {
      gridcast.getOutput(
          "publish", "--dir", cell, "--substation", group, "point", firstValue + group);
    }
  }

  private List<Double> readValues() throws Exception {
    List<Double> values = new ArrayList<>();
    for (int group = 0; group < GROUP_COUNT; group++) {
      values.add(
          Double.parseDouble(
              gridcast.getOutput("read", "--dir", cell, "--substation", group, "point")));
    }
    return values;
  }
}
