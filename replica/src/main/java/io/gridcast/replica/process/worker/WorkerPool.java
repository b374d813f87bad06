package io.gridcast.replica.process.worker;

import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.replica.execution.verified.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/**
 * Starts a replica's workers: one for each group, so that neither a hanging call nor a static field
 * reaches another group. A load can take seconds, for which a group would wait. So the groups share
 * a loaded spare of the jar in use, and each has one of every other preloaded jar. Ordering thread
 * only.
 */
public final class WorkerPool {
  /** The system property with the largest heap of a worker. */
  public static final String HEAP_MIB_PROPERTY = "gridcast.worker.heapMib";

  /** Set for the training run, whose 5 replicas share one sandbox's limit on threads. */
  public static final String NO_SPARE_PROPERTY = "gridcast.worker.noSpare";

  private final CoreHandle core;
  private final ObjIntConsumer<String> abortListener;
  private final int groupCount;
  private final Map<Path, ArrayDeque<WorkerProcess>> spares = new HashMap<>();
  private final Set<Path> preloadedJars = new HashSet<>();
  private final Map<Integer, Assignment> assignments = new HashMap<>();

  private final List<ConnectedWorker> sharedWorkers = new ArrayList<>();

  private record Assignment(Path jar, ConnectedWorker worker) {}

  /**
   * {@code abortListener} gets the untrusted location and the group of each call that a worker
   * aborts.
   */
  public WorkerPool(CoreHandle core, int groupCount, ObjIntConsumer<String> abortListener) {
    this.core = core;
    this.groupCount = groupCount;
    this.abortListener = abortListener;
  }

  /** Keeps spares for {@code jar}, also while another jar is in use. */
  public void preloadJar(Path jar) {
    preloadedJars.add(jar);
    addSpares(jar, groupCount);
  }

  /** Blocks, so it is only for a replica's start. Throws if {@code jar} cannot be loaded. */
  public void waitUntilLoaded(Path jar) throws IOException {
    for (WorkerProcess spare : addSpares(jar, 1)) {
      spare.waitUntilLoaded();
    }
  }

  /** The caller has closed the previous worker of {@code group}. */
  public Worker startWorker(int group, Path jar, Worker.Listener listener) {
    WorkerProcess process = addSpares(jar, 1).removeFirst();
    ConnectedWorker worker =
        new ConnectedWorker(
            process, core, listener, location -> abortListener.accept(location, group));
    assignments.put(group, new Assignment(jar, worker));
    if (!Boolean.getBoolean(NO_SPARE_PROPERTY)) {
      // A spare's load would share the CPU with this one, for which the group waits.
      process.addLoadListener(() -> core.getLoop().execute(this::updateSpares));
    }
    return worker;
  }

  /** Returns the workers of an extended version's {@code jar}, which all groups share. */
  public SharedWorkers createSharedWorkers(Path jar, boolean isPreloaded) {
    // With two, a call that hangs or ends its worker does not delay the other groups.
    int workerCount = Boolean.getBoolean(NO_SPARE_PROPERTY) ? 1 : 2;
    addSpares(jar, isPreloaded ? workerCount : 0);
    return new SharedWorkers(
        workerCount,
        (listener, workerAbortListener) -> {
          WorkerProcess process = addSpares(jar, 1).removeFirst();
          ConnectedWorker worker =
              new ConnectedWorker(process, core, listener, workerAbortListener);
          sharedWorkers.removeIf(ConnectedWorker::isClosed);
          sharedWorkers.add(worker);
          return worker;
        },
        abortListener,
        task ->
            core.getLoop()
                .execute(
                    () -> {
                      task.run();
                      core.wake();
                    }));
  }

  /** Returns whether a worker may be about to read the state. */
  public boolean isExecuting() {
    if (assignments.isEmpty() && sharedWorkers.isEmpty()) {
      return false; // Every round asks, also in a shard without a worker.
    }
    return assignments.values().stream().anyMatch(assignment -> assignment.worker.isExecuting())
        || sharedWorkers.stream().anyMatch(ConnectedWorker::isExecuting);
  }

  private void updateSpares() {
    for (Path jar : List.copyOf(spares.keySet())) {
      int userCount =
          (int)
              assignments.values().stream()
                  .filter(assignment -> assignment.jar.equals(jar))
                  .count();
      int spareCount =
          Math.max(
              Math.min(1, userCount), preloadedJars.contains(jar) ? groupCount - userCount : 0);
      ArrayDeque<WorkerProcess> processes = addSpares(jar, spareCount);
      while (processes.size() > spareCount) {
        processes.removeLast().killProcess();
      }
    }
  }

  /** Returns the spares of {@code jar}, of which there are at least {@code minCount}. */
  private ArrayDeque<WorkerProcess> addSpares(Path jar, int minCount) {
    ArrayDeque<WorkerProcess> processes = spares.computeIfAbsent(jar, unused -> new ArrayDeque<>());
    while (processes.size() < minCount) {
      processes.add(WorkerProcess.startProcess(WorkerCommand.createBuilder(jar)));
    }
    return processes;
  }
}
