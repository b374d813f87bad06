package io.gridcast.replica.process.worker;

import io.gridcast.replica.execution.verified.Worker;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Leases a few workers to the groups of a shard, for one round at a time and in the order of their
 * requests. Ordering thread only.
 */
public final class SharedWorkers {
  /** Starts one process. */
  public interface Starter {
    Worker startWorker(Worker.Listener listener, Consumer<String> abortListener);
  }

  private final int maxProcessCount;
  private final Starter starter;
  private final ObjIntConsumer<String> abortListener;
  private final Executor loop;

  /** They take turns, so that each has compiled code when another fails. */
  private final ArrayDeque<PooledProcess> idleProcesses = new ArrayDeque<>();

  private final ArrayDeque<Lease> waitingLeases = new ArrayDeque<>();
  private int processCount;

  /** {@code loop} runs a task later, and then polls the core. */
  public SharedWorkers(
      int maxProcessCount, Starter starter, ObjIntConsumer<String> abortListener, Executor loop) {
    this.maxProcessCount = maxProcessCount;
    this.starter = starter;
    this.abortListener = abortListener;
    this.loop = loop;
  }

  /** Unless the result is preloaded, {@code listener} gets a report of readiness later. */
  public Worker acquireWorker(int group, Worker.Listener listener) {
    startProcesses();
    Lease lease = new Lease(group, listener);
    if (waitingLeases.isEmpty() && !idleProcesses.isEmpty()) {
      lease.attachProcess(idleProcesses.remove());
    } else {
      waitingLeases.add(lease);
    }
    return lease;
  }

  /** Starts those that are missing. */
  public void startProcesses() {
    for (; processCount < maxProcessCount; processCount++) {
      new PooledProcess().startWorker();
    }
  }

  private void addIdleProcess(PooledProcess process) {
    idleProcesses.add(process);
    if (!waitingLeases.isEmpty()) {
      loop.execute(this::serveWaitingLeases);
    }
  }

  private void serveWaitingLeases() {
    while (!waitingLeases.isEmpty() && !idleProcesses.isEmpty()) {
      PooledProcess process = idleProcesses.remove();
      Lease lease = waitingLeases.remove();
      lease.attachProcess(process);
      lease.listener.onMessage(Objects.requireNonNull(process.readyReport));
    }
  }

  private final class PooledProcess implements Worker.Listener {
    private @Nullable Worker worker;
    private @Nullable Lease lease;
    private byte @Nullable [] readyReport;

    void startWorker() {
      worker = starter.startWorker(this, this::reportAbort);
    }

    @Override
    public byte @Nullable [] onMessage(byte[] message) {
      if (lease != null) {
        return lease.listener.onMessage(message);
      }
      if (readyReport == null) {
        readyReport = message;
        addIdleProcess(this);
      } else {
        replaceProcess(); // The extension has written to the pipe.
      }
      return null;
    }

    @Override
    public void onExit(String cause) {
      Lease interrupted = readyReport == null ? waitingLeases.poll() : lease;
      if (readyReport == null) {
        processCount--; // The next acquisition starts another, after its group's restart delay.
      } else {
        replaceProcess();
      }
      while (interrupted != null) {
        interrupted.detachProcess();
        interrupted.listener.onExit(cause);
        interrupted = processCount == 0 ? waitingLeases.poll() : null;
      }
    }

    void replaceProcess() {
      Objects.requireNonNull(worker).close();
      idleProcesses.remove(this);
      processCount--;
      startProcesses();
    }

    private void reportAbort(String location) {
      if (lease != null) {
        abortListener.accept(location, lease.group);
      }
    }
  }

  private final class Lease implements Worker {
    private final int group;
    private final Listener listener;
    private @Nullable PooledProcess process;

    Lease(int group, Listener listener) {
      this.group = group;
      this.listener = listener;
    }

    @Override
    public boolean isPreloaded() {
      return process != null;
    }

    @Override
    public void send(byte[] message) {
      Objects.requireNonNull(Objects.requireNonNull(process).worker).send(message);
    }

    @Override
    public void release() {
      PooledProcess detached = detachProcess();
      if (detached != null) {
        addIdleProcess(detached);
      }
    }

    @Override
    public void close() {
      PooledProcess detached = detachProcess();
      if (detached != null) {
        detached.replaceProcess();
      }
    }

    void attachProcess(PooledProcess idleProcess) {
      process = idleProcess;
      idleProcess.lease = this;
    }

    @Nullable PooledProcess detachProcess() {
      waitingLeases.remove(this);
      PooledProcess detached = process;
      process = null;
      if (detached != null) {
        detached.lease = null;
      }
      return detached;
    }
  }
}
