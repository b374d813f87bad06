package io.gridcast.host;

import io.gridcast.wormhole.admin.RefusedException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats a host's measurements, each on its own thread, until {@link #close}. */
final class PeriodicTasks implements AutoCloseable {
  private final Consumer<Throwable> onFailure;
  private volatile boolean closed;

  interface Task {
    void run() throws IOException;
  }

  PeriodicTasks(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  void repeatTask(Duration interval, Task task) {
    repeatTask(() -> interval, task);
  }

  void repeatTask(Supplier<Duration> interval, Task task) {
    Host.startDaemonThread(
        () -> {
          while (!closed) {
            try {
              task.run();
            } catch (IOException | RefusedException ignored) {
              // The wormhole or the disk is unavailable, and the next poll tries again.
            } catch (RuntimeException | Error e) {
              onFailure.accept(e);
            }
            LockSupport.parkNanos(interval.get().toNanos());
          }
        });
  }

  @Override
  public void close() {
    closed = true;
  }
}
