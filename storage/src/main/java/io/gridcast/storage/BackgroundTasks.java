package io.gridcast.storage;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs the store's tasks on workers, and carries their first failure to the ordering thread. */
public final class BackgroundTasks implements Executor {
  private final Executor workers;
  private final Runnable wakeOrdering;

  private volatile @Nullable RuntimeException failure;

  public BackgroundTasks(Executor workers, Runnable wakeOrdering) {
    this.workers = workers;
    this.wakeOrdering = wakeOrdering;
  }

  /** Runs {@code task} concurrently with others. After a failure, no task runs. */
  @Override
  public void execute(Runnable task) {
    executeOn(workers, task);
  }

  /** Like {@link #execute}, on other threads. */
  public void executeOn(Executor threads, Runnable task) {
    threads.execute(
        () -> {
          try {
            if (failure == null) {
              task.run();
            }
          } catch (RuntimeException e) {
            reportFailure(e);
          } catch (Error e) {
            reportFailure(new IllegalStateException("a storage task failed", e));
          }
        });
  }

  /** Ends the incarnation at the ordering thread's next poll. */
  public synchronized void reportFailure(RuntimeException cause) {
    if (failure == null) {
      failure = cause;
      wakeOrdering.run();
    }
  }

  public void throwIfFailed() {
    RuntimeException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }
}
