package io.gridcast.storage;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the store's tasks on workers, and carries their first failure to the ordering thread. */
public final class BackgroundTasks implements Executor {
  /** A disk shares its time by request, so few reads at once would lose to a state transfer. */
  private static final int MAX_TASKS_PER_LIST = 12;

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
    workers.execute(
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

  /**
   * Runs {@code action} for each item on a few workers, and then wakes the ordering thread. Returns
   * a condition that holds from then on.
   */
  public <T> BooleanSupplier executeForEach(List<T> items, Consumer<T> action) {
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicInteger remainingCount = new AtomicInteger(items.size());
    for (int task = 0; task < Math.min(MAX_TASKS_PER_LIST, items.size()); task++) {
      execute(
          () -> {
            for (int index; (index = nextIndex.getAndIncrement()) < items.size(); ) {
              action.accept(items.get(index));
              if (remainingCount.decrementAndGet() == 0) {
                wakeOrdering.run();
              }
            }
          });
    }
    return () -> remainingCount.get() == 0;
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
