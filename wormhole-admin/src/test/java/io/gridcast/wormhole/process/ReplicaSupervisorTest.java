package io.gridcast.wormhole.process;

import static io.gridcast.wormhole.process.ProcessCell.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.config.WormholeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaSupervisorTest {
  private static final ReplicaEndpoint ENDPOINT = new ReplicaEndpoint(0, 0);

  private WormholeConfig config;
  private ReplicaSupervisor supervisor;

  @Test
  void slowExitDelaysOnlyItsOwnEndpoint(@TempDir Path root) throws Exception {
    assumeTrue(runScript("unshare --pid --fork true") == 0, "this machine lacks PID namespaces");
    List<String> command = List.of("sh", "-c", "exec unshare --pid --fork sleep 300", "replica");
    try (ProcessCell cell = new ProcessCell(root, List.of(0, 1), command)) {
      config = cell.configs.get(0);
    }
    ReplicaDirectories.createPrivateDirectory(config.logDirectory());
    supervisor = new ReplicaSupervisor(config, startLoop());
    startReplica(ENDPOINT, 1);
    waitUntil(() -> supervisor.getReplicaPid(ENDPOINT, 1) != 0);
    Process blocker =
        blockExit(ProcessHandle.of(supervisor.getReplicaPid(ENDPOINT, 1)).orElseThrow());
    try {
      supervisor.killReplica(ENDPOINT);
      startReplica(ENDPOINT, 2);
      startReplica(ENDPOINT.getOther(), 1);
      startReplica(new ReplicaEndpoint(1, 0), 1);

      waitUntil(() -> supervisor.getReplicaPid(ENDPOINT.getOther(), 1) != 0);
      waitUntil(() -> supervisor.getReplicaPid(new ReplicaEndpoint(1, 0), 1) != 0);
      assertThat(config.getReplicaOutputFile(0)).content().doesNotContain("is still running");
      assertThat(supervisor.getReplicaPid(ENDPOINT, 2)).isZero();
      runScript("kill -CONT " + blocker.pid());
      waitUntil(() -> supervisor.getReplicaPid(ENDPOINT, 2) != 0);
    } finally {
      blocker.destroyForcibly();
      supervisor.killAllReplicas();
    }
  }

  private void startReplica(ReplicaEndpoint endpoint, long incarnation) {
    supervisor.startReplica(
        new ReplicaLaunch(
            endpoint.shard(), incarnation, endpoint.index(), false, false, config.imageDigest()),
        new ReplicaSocket(endpoint, incarnation, null, socket -> {}),
        () -> {},
        reason -> {});
  }

  /**
   * A namespace's first process exits only once the others are reaped, here by a stopped parent.
   */
  private static Process blockExit(ProcessHandle replica) throws Exception {
    waitUntil(() -> replica.children().findAny().isPresent());
    String firstPid = Long.toString(replica.children().findAny().orElseThrow().pid());
    Process parent =
        new ProcessBuilder("nsenter", "--pid", "--target", firstPid, "sleep", "300").start();
    waitUntil(() -> parent.children().findAny().isPresent());
    assertThat(runScript("kill -STOP " + parent.pid())).isZero();
    return parent;
  }

  private static int runScript(String script) throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", script).start().waitFor();
  }

  private static EventLoop startLoop() {
    CompletableFuture<EventLoop> loop = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            loop.complete(new EventLoop());
            loop.join().run(() -> Long.MAX_VALUE, () -> {});
          } catch (IOException e) {
            loop.completeExceptionally(e);
          }
        };
    EventLoop.createThread("loop", task).start();
    return loop.join();
  }
}
