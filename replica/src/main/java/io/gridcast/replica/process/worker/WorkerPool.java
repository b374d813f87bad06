package io.gridcast.replica.process.worker;

import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.replica.execution.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts a replica's workers. A load can take seconds, for which the group would wait, so the jar
 * in use and each preloaded one have a loaded spare. Ordering thread only.
 */
public final class WorkerPool {
  /** The system property with the largest heap of a worker. */
  public static final String HEAP_MIB_PROPERTY = "gridcast.worker.heapMib";

  /** Set for the training run, whose 5 replicas share one sandbox's limit on threads. */
  public static final String NO_SPARE_PROPERTY = "gridcast.worker.noSpare";

  private final CoreHandle core;
  private final Consumer<String> abortListener;
  private final Map<Path, WorkerProcess> spares = new HashMap<>();
  private final Set<Path> preloadedJars = new HashSet<>();
  private @Nullable ConnectedWorker activeWorker;
  private @Nullable Path activeJar;

  /** {@code abortListener} gets the untrusted location of each call that a worker aborts. */
  public WorkerPool(CoreHandle core, Consumer<String> abortListener) {
    this.core = core;
    this.abortListener = abortListener;
  }

  /** Keeps a spare for {@code jar}, also while another jar is in use. */
  public void preloadJar(Path jar) {
    preloadedJars.add(jar);
    getSpare(jar);
  }

  /** Blocks, so it is only for a replica's start. Throws if {@code jar} cannot be loaded. */
  public void waitUntilLoaded(Path jar) throws IOException {
    getSpare(jar).waitUntilLoaded();
  }

  public Worker startWorker(Path jar, Worker.Listener listener) {
    WorkerProcess process = getSpare(jar);
    spares.remove(jar);
    activeJar = jar;
    activeWorker = new ConnectedWorker(process, core, listener, abortListener);
    if (!Boolean.getBoolean(NO_SPARE_PROPERTY)) {
      // Two loads at once would share the replica's CPU time.
      process.addLoadListener(() -> core.getLoop().execute(this::updateSpares));
    }
    return activeWorker;
  }

  /** Returns whether a worker may be about to read the state. */
  public boolean isExecuting() {
    return activeWorker != null && activeWorker.isExecuting();
  }

  private void updateSpares() {
    Set<Path> neededJars = new HashSet<>(preloadedJars);
    neededJars.add(activeJar);
    for (Path jar : List.copyOf(spares.keySet())) {
      if (!neededJars.contains(jar)) {
        getSpare(jar).killProcess();
        spares.remove(jar);
      }
    }
    neededJars.forEach(this::getSpare);
  }

  private WorkerProcess getSpare(Path jar) {
    return spares.computeIfAbsent(
        jar, unused -> WorkerProcess.startProcess(WorkerCommand.createBuilder(jar)));
  }
}
