package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Uses real control groups, below that of the test. */
class CpuGroupsTest {
  /** The kernel's process IDs are below this value. */
  private static final int UNUSED_PID = 1 << 22;

  @Test
  void setsTheWeightOfOneReplica() throws IOException {
    try (CpuGroups groups = createGroups(1)) {
      double fullWeight = readWeight(groups, "3_0");
      groups.setShare(new ReplicaEndpoint(3, 1), 0.25);

      assertThat(readWeight(groups, "3_1")).isEqualTo(fullWeight / 4);
      assertThat(readWeight(groups, "3_0")).isEqualTo(fullWeight);
    }
  }

  @Test
  void limitsAShareToTheRangeOfTheVersion2Weight() throws IOException {
    try (CpuGroups groups = createGroups(1)) {
      double fullWeight = readWeight(groups, "3_0");
      groups.setShare(new ReplicaEndpoint(3, 1), 250);

      assertThat(readWeight(groups, "3_1")).isEqualTo(100 * fullWeight);
    }
  }

  @Test
  void removesAGroupWhoseProcessExitsDuringTheClose() throws IOException {
    CpuGroups groups = createGroups(1);
    Process process = new ProcessBuilder("cat").start();
    try {
      Files.writeString(
          groups.getDirectory("3_1").resolve("cgroup.procs"), Long.toString(process.pid()));
      CompletableFuture<Void> removal = CompletableFuture.runAsync(groups::close);
      ChildProcesses.waitUntil(
          () -> !Files.exists(groups.getDirectory("3_0")), Duration.ofMinutes(1));
      process.destroyForcibly();
      removal.join();
    } finally {
      process.destroyForcibly();
    }

    for (String suffix : List.of("3_1", "3_0")) {
      assertThat(groups.getDirectory(suffix)).doesNotExist();
    }
  }

  @Test
  void removesOnlyTheGroupsOfDeadOwnersAtTheStart() throws IOException {
    try (CpuGroups running = createGroups(1)) {
      Path staleGroup =
          Files.createDirectories(
              running.getDirectory("3_1").resolveSibling("gridcast-" + UNUSED_PID + "-7400-3"));
      createGroups(2).close();

      assertThat(staleGroup).doesNotExist();
      assertThat(running.getDirectory("3_1")).exists();
    }
  }

  private static CpuGroups createGroups(int hostId) {
    try {
      return CpuGroups.create(
          hostId, List.of(new ReplicaEndpoint(3, 0), new ReplicaEndpoint(3, 1)));
    } catch (IOException e) {
      return abort("this machine denies the CPU controller: " + e.getMessage());
    }
  }

  private static double readWeight(CpuGroups groups, String suffix) throws IOException {
    Path version2File = groups.getDirectory(suffix).resolve("cpu.weight");
    return Double.parseDouble(
        Files.readString(
            Files.exists(version2File) ? version2File : version2File.resolveSibling("cpu.shares")));
  }
}
