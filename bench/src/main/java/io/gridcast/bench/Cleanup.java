package io.gridcast.bench;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.process.SyncMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Closes resources in reverse order, at the end of a run or when the JVM is told to exit. */
final class Cleanup implements AutoCloseable {
  /** One step of the cleanup. */
  @FunctionalInterface
  interface Step {
    void run() throws IOException;
  }

  private final Deque<Step> steps = new ArrayDeque<>();
  private final Thread shutdownHook = new Thread(this::abortRun, "bench-cleanup");
  private final Consumer<String> log;

  Cleanup(Consumer<String> log) {
    this.log = log;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  synchronized void addStep(Step step) {
    steps.push(step);
  }

  /** Deletes the host's file in /dev/shm. Call it before adding the step that stops the host. */
  void addSyncMarker(HostBundle host) throws IOException {
    Path file =
        SyncMarker.getFile(
            WormholeKeys.read(host.getKeyFile()).controlKeys().get(0), host.getSlot());
    addStep(() -> Files.deleteIfExists(file));
  }

  @Override
  public void close() {
    runSteps();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException exiting) {
      throw new BenchException("interrupted", exiting);
    }
  }

  /** The main thread may be starting a process for which it has not yet added a step. */
  private void abortRun() {
    log.accept("interrupted; stopping the processes and deleting the state");
    ProcessHandle.current().descendants().toList().forEach(ProcessHandle::destroyForcibly);
    runSteps();
  }

  private synchronized void runSteps() {
    for (Step step = steps.poll(); step != null; step = steps.poll()) {
      try {
        step.run();
      } catch (IOException | RuntimeException e) {
        log.accept("a cleanup step failed: " + e);
      }
    }
  }
}
