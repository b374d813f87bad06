package io.gridcast.replica.process.worker;

import io.gridcast.api.StateMachine;
import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.replica.execution.verified.WorkerSession;
import io.gridcast.replica.execution.verified.WorkerWarmUp;
import io.gridcast.replica.process.ReplicaMain;
import io.gridcast.worker.ApplicationLoader;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.worker.budget.BudgetedApplication;
import io.gridcast.worker.budget.CallBudget;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** The main class of the child JVM that runs a verified application. Its argument is the jar. */
public final class WorkerMain {
  static final int EXIT_OUT_OF_MEMORY = 71;

  private static final int EXIT_FAILURE = 1;

  private WorkerMain() {}

  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> haltWorker(failure));
    new Thread(null, () -> runWorker(Path.of(arguments[0])), "application", CallBudget.STACK_BYTES)
        .start();
  }

  private static void runWorker(Path jar) {
    try {
      ReplicaChannel channel = new ReplicaChannel();
      CryptoProvider.install();
      StateMachine loaded = ApplicationLoader.loadVerifiedPart(jar);
      BudgetedApplication application = new BudgetedApplication(loaded, channel::reportAbort);
      try (InputStream update =
          loaded.getClass().getResourceAsStream("/" + ExecutionMode.WARM_UP_ENTRY)) {
        if (update != null) {
          WorkerWarmUp.runCalls(application, update.readAllBytes());
        }
      }
      WorkerSession session =
          new WorkerSession(
              application, application::isDamaged, channel, createCpuClock(application));
      channel.endPreamble();
      session.reportLoaded();
      // Without the constants, which a replacement would load again.
      long maxUsedBytes = (getUsedHeapBytes() + Runtime.getRuntime().maxMemory()) / 2;
      byte[] firstMessage = channel.receive(); // A spare waits here, and has no timer.
      startProgressReports(session);
      session.handleMessage(firstMessage);
      while (application.isDamaged() || getUsedHeapBytes() < maxUsedBytes) {
        session.handleMessage(channel.receive());
      }
      System.err.println("exiting, since the used heap exceeds maxUsedBytes=" + maxUsedBytes);
      Runtime.getRuntime().halt(EXIT_OUT_OF_MEMORY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An aborted call also pays for the load of the worker that replaces this one. */
  private static LongSupplier createCpuClock(BudgetedApplication application) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long loadNanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    return () -> threads.getCurrentThreadCpuTime() + (application.isDamaged() ? loadNanos : 0);
  }

  /** It includes garbage, since a full collection of that much takes longer than a replacement. */
  private static long getUsedHeapBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static void startProgressReports(WorkerSession session) {
    Thread thread =
        new Thread(
            () -> {
              while (true) {
                LockSupport.parkNanos(WorkerSession.PROGRESS_INTERVAL_NANOS);
                session.reportProgress();
              }
            },
            "progress");
    thread.setDaemon(true);
    thread.start();
  }

  private static void haltWorker(Throwable failure) {
    try {
      System.err.println(ReplicaMain.describeFailure(failure));
    } finally {
      Runtime.getRuntime()
          .halt(failure instanceof OutOfMemoryError ? EXIT_OUT_OF_MEMORY : EXIT_FAILURE);
    }
  }
}
