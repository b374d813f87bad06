package io.gridcast.bench.host;

import io.gridcast.host.Host;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Kills, pauses and restarts one host's processes, so that overlapping faults nest. Thread-safe.
 */
final class HostControl {
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(400);

  private final Host host;
  private final AdminClient statusClient;
  private final Map<ProcessHandle, Integer> pauseCounts = new HashMap<>();
  private int stopCount;

  HostControl(Host host) throws IOException {
    this.host = host;
    statusClient =
        host.findWormholeBundle().orElse(host.getBundle()).createAdminClient(STATUS_TIMEOUT);
  }

  Host getHost() {
    return host;
  }

  /** Returns the wormhole's status, or nothing while it is down or paused. */
  Optional<WormholeStatus> findStatus() {
    try {
      return Optional.of(statusClient.getStatus());
    } catch (IOException unavailable) {
      return Optional.empty();
    }
  }

  /** Returns the coordinator's slot, or -1 if the wormhole cannot tell. */
  int findCoordinator() {
    return findStatus().map(status -> status.cell().log().coordinatorHost()).orElse(-1);
  }

  /**
   * Returns a local wormhole followed by the replicas and their wrappers, or nothing if it is down.
   */
  List<ProcessHandle> listProcesses() {
    if (host.findWormholeBundle().isEmpty()) {
      return host.listReplicaProcesses();
    }
    List<ProcessHandle> processes = new ArrayList<>();
    host.findWormholeProcess()
        .ifPresent(
            wormhole -> {
              processes.add(wormhole);
              processes.addAll(host.listReplicaProcesses());
            });
    return processes;
  }

  /** Keeps the wormhole from being restarted until the matching {@link #releaseStop}. */
  synchronized void holdStop() {
    stopCount++;
  }

  synchronized void releaseStop() throws IOException {
    if (--stopCount == 0) {
      host.start();
    }
  }

  /** Restarts a wormhole that no fault stopped, as a service manager would; returns if it did. */
  synchronized boolean restartIfExited() throws IOException {
    if (stopCount > 0
        || host.findWormholeBundle().isEmpty()
        || host.findWormholeProcess().isPresent()) {
      return false;
    }
    host.start();
    return true;
  }

  synchronized void pauseProcesses(List<ProcessHandle> processes)
      throws IOException, InterruptedException {
    processes.forEach(process -> pauseCounts.merge(process, 1, Integer::sum));
    sendSignal("STOP", processes);
  }

  /** Returns the processes that were running already, so that their pause had ended early. */
  synchronized List<ProcessHandle> resumeProcesses(List<ProcessHandle> processes)
      throws IOException, InterruptedException {
    List<ProcessHandle> running = processes.stream().filter(ProcessFiles::isRunning).toList();
    processes.forEach(
        process ->
            pauseCounts.computeIfPresent(process, (key, count) -> count == 1 ? null : count - 1));
    sendSignal(
        "CONT", processes.stream().filter(process -> !pauseCounts.containsKey(process)).toList());
    return running;
  }

  /**
   * The JDK can only terminate a process. Callers verify the effect, so the exit code is unused.
   */
  private static void sendSignal(String signal, List<ProcessHandle> processes)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -s " + signal + " \"$@\"", "sh"));
    processes.stream()
        .filter(ProcessHandle::isAlive)
        .forEach(process -> command.add(Long.toString(process.pid())));
    new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor();
  }
}
