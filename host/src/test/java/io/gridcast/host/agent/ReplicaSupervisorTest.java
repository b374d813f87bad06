package io.gridcast.host.agent;

import static io.gridcast.wormhole.process.ProcessCell.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.link.ImageError;
import io.gridcast.wormhole.process.ProcessCell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaSupervisorTest {
  private static final ReplicaEndpoint ENDPOINT = new ReplicaEndpoint(0, 0);

  private final Map<ReplicaLaunch, Long> pids = new ConcurrentHashMap<>();
  private AgentConfig config;
  private Digest image;
  private ReplicaSupervisor supervisor;

  @Test
  void slowExitDelaysOnlyItsOwnEndpoint(@TempDir Path root) throws Exception {
    assumeTrue(runScript("unshare --pid --fork true") == 0, "this machine lacks PID namespaces");
    List<String> command = List.of("sh", "-c", "exec unshare --pid --fork sleep 300", "replica");
    try (ProcessCell cell = new ProcessCell(root, List.of(0, 1), command)) {
      config = cell.agentConfigs.get(0);
      image = cell.configs.get(0).image().digest();
    }
    supervisor = new ReplicaSupervisor(config, Runnable::run);
    startReplica(ENDPOINT, 1);
    waitUntil(() -> getReplicaPid(ENDPOINT, 1) != 0);
    Process blocker = blockExit(ProcessHandle.of(getReplicaPid(ENDPOINT, 1)).orElseThrow());
    try {
      supervisor.killReplica(ENDPOINT);
      startReplica(ENDPOINT, 2);
      startReplica(ENDPOINT.getOther(), 1);
      startReplica(new ReplicaEndpoint(1, 0), 1);

      waitUntil(() -> getReplicaPid(ENDPOINT.getOther(), 1) != 0);
      waitUntil(() -> getReplicaPid(new ReplicaEndpoint(1, 0), 1) != 0);
      assertThat(config.getReplicaOutputFile(0)).content().doesNotContain("is still running");
      assertThat(getReplicaPid(ENDPOINT, 2)).isZero();
      runScript("kill -CONT " + blocker.pid());
      waitUntil(() -> getReplicaPid(ENDPOINT, 2) != 0);
    } finally {
      blocker.destroyForcibly();
      supervisor.close();
    }
  }

  private void startReplica(ReplicaEndpoint endpoint, long incarnation) {
    ReplicaLaunch launch = createLaunch(endpoint, incarnation);
    supervisor.startReplica(
        launch,
        incarnation,
        new Supervisor.Listener() {
          @Override
          public void onRunning(long pid) {
            pids.put(launch, pid);
          }

          @Override
          public void onExited(ImageError error) {}
        });
  }

  private long getReplicaPid(ReplicaEndpoint endpoint, long incarnation) {
    return pids.getOrDefault(createLaunch(endpoint, incarnation), 0L);
  }

  private ReplicaLaunch createLaunch(ReplicaEndpoint endpoint, long incarnation) {
    return new ReplicaLaunch(endpoint.shard(), incarnation, endpoint.index(), false, false, image);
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
}
