package io.gridcast.worker;

import io.gridcast.api.StateMachine;
import io.gridcast.worker.budget.CallBudget;
import io.gridcast.worker.budget.InstanceSnapshot;
import io.gridcast.worker.budget.MeteredApplication;
import io.gridcast.worker.budget.XmlCosts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Finds a replica's {@link StateMachine} through {@link ServiceLoader}. */
public final class ApplicationLoader {
  /** Has one thread, which ends when it is idle, since its stack counts as the replica's memory. */
  private static final Executor BACKGROUND =
      new ThreadPoolExecutor(
          0, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), ApplicationLoader::createThread);

  private static volatile boolean isReloadingEnabled = true;

  private ApplicationLoader() {}

  /** The training run disables it: its one JVM has no memory for further copies in 5 replicas. */
  public static void setReloadingEnabled(boolean isEnabled) {
    isReloadingEnabled = isEnabled;
  }

  /**
   * Returns an instance of the only state machine that {@code jar} registers, with a budget on each
   * call. The calling thread needs a stack of {@link CallBudget#STACK_BYTES}.
   */
  public static StateMachine load(Path jar) throws IOException {
    XmlCosts.applyParserLimits();
    MeteredApplication.Instance first = loadInstance(jar, false);
    return new MeteredApplication(
        first,
        isReloadingEnabled ? () -> startTask(() -> loadInstance(jar, true)) : () -> () -> first);
  }

  /** Runs {@code loading} in the background, or in the thread that needs its result before then. */
  public static <T> Supplier<T> startTask(Callable<T> loading) {
    FutureTask<T> task = new FutureTask<>(loading);
    BACKGROUND.execute(
        () -> {
          // Copies of an application with large constants must not exhaust the heap.
          Runtime runtime = Runtime.getRuntime();
          if (runtime.totalMemory() - runtime.freeMemory() < runtime.maxMemory() / 4) {
            task.run();
          }
        });
    return () -> {
      task.run(); // It has no effect on a task that has started.
      try {
        return task.get();
      } catch (ExecutionException | InterruptedException e) {
        // A VirtualMachineError ends the replica. Any other would become the result of a call.
        throw new InternalError("cannot load the application", e);
      }
    };
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(null, task, "application-loader", CallBudget.STACK_BYTES);
    thread.setDaemon(true);
    return thread;
  }

  private static MeteredApplication.Instance loadInstance(Path jar, boolean isSpare)
      throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new IllegalArgumentException("application=" + jar + " is not a file");
    }
    ApplicationClassLoader loader = new ApplicationClassLoader(jar);
    List<Class<?>> classes = loader.initializeClasses();
    try {
      List<ServiceLoader.Provider<StateMachine>> candidates =
          ServiceLoader.load(StateMachine.class, loader).stream().toList();
      if (candidates.size() != 1) {
        throw new IllegalArgumentException(
            "application="
                + jar
                + " must register one StateMachine in META-INF/services, found "
                + candidates.stream().map(candidate -> candidate.type().getName()).toList());
      }
      CallBudget budget = loader.get();
      budget.startInitializer();
      StateMachine application = candidates.get(0).get();
      budget.throwFatalError();
      InstanceSnapshot snapshot = new InstanceSnapshot(classes, application);
      if (!isSpare && snapshot.getObstacle() != null) {
        System.err.println(
            "the application is loaded again after each checkpoint: " + snapshot.getObstacle());
      }
      return new MeteredApplication.Instance(
          application, budget, Math.max(1, loader.getClassCount()), snapshot::restoreContent);
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException(
          "cannot load a StateMachine from application=" + jar + ": " + e, e);
    }
  }
}
