package io.gridcast.simulator.runtime;

import io.gridcast.replica.ThreadClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * One thread of control: it handles the events that have arrived, then polls its core.
 *
 * <p>A blocking call takes no scheduler step. It advances the process's own time, which delays
 * whatever the process sends afterwards and its next events. CPU time does the same, on a machine
 * whose {@link Cpu} is limited.
 */
public final class SimulatedProcess implements ThreadClock {
  /** Bounds the sleep, so that a core may return {@code Long.MAX_VALUE}. */
  private static final long MAX_SLEEP_NANOS = 3600 * Nanos.SECOND;

  /** The processing time of one round. It makes a core that never sleeps advance time. */
  private static final long ROUND_NANOS = 10 * Nanos.MICROSECOND;

  private final Scheduler scheduler;
  private final Machine machine;
  private final String name;
  private final Scheduler.Timer roundTimer;
  private final Deque<Runnable> events = new ArrayDeque<>();
  private final List<Runnable> exitActions = new ArrayList<>();
  private LongUnaryOperator poller = nowNanos -> Long.MAX_VALUE;
  private Consumer<RuntimeException> failureHandler =
      failure -> {
        throw failure;
      };
  private long busyUntilNanos;
  private long writerBusyUntilNanos;
  private long roundCpuNanos;
  private long enqueuedNanos;
  private long runQueueDelayNanos;
  private long coreWaitNanos;
  private long runNanos;
  private long busyNanos;
  private boolean isInRunQueue;
  private boolean hasPriority;
  private int pauseCount;
  private boolean isThreadPool;
  private boolean isAlive = true;

  public SimulatedProcess(Scheduler scheduler, Machine machine, String name) {
    this.scheduler = scheduler;
    this.machine = machine;
    this.name = name;
    roundTimer = scheduler.createTimer(this::startRound);
  }

  /** Sets the core's poll function, which maps the monotonic time to that of the next poll. */
  public void setPoller(LongUnaryOperator poller) {
    this.poller = poller;
    requestPoll();
  }

  /** Sets the handler of an exception from the core. By default it ends the run. */
  public void setFailureHandler(Consumer<RuntimeException> failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Makes the process take the next free core, ahead of those that wait. */
  public void raisePriority() {
    hasPriority = true;
  }

  public void addExitAction(Runnable action) {
    exitActions.add(action);
  }

  public Machine getMachine() {
    return machine;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return pauseCount > 0;
  }

  /** Returns the simulated time as this process experiences it. */
  public long getSimulatedNanos() {
    return Math.max(scheduler.getNowNanos(), busyUntilNanos);
  }

  public long getMonotonicNanos() {
    return machine.toMonotonicNanos(getSimulatedNanos());
  }

  public long getEpochMicros() {
    return machine.toEpochMicros(getSimulatedNanos());
  }

  @Override
  public long getWaitNanos() {
    return coreWaitNanos;
  }

  @Override
  public long getRunNanos() {
    return runNanos;
  }

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  /** Accounts for a blocking call. */
  public void blockFor(long durationNanos) {
    busyUntilNanos = getSimulatedNanos() + durationNanos;
  }

  /** Runs {@code task} as a writer thread would: its blocking calls delay only later such tasks. */
  public void runOnWriter(Runnable task) {
    long ownNanos = busyUntilNanos;
    blockFor(getWriterDelayNanos());
    long startNanos = busyUntilNanos;
    task.run();
    if (busyUntilNanos > startNanos) {
      writerBusyUntilNanos = busyUntilNanos;
    }
    busyUntilNanos = ownNanos;
  }

  /** Returns the time until the tasks of {@link #runOnWriter} have finished. */
  public long getWriterDelayNanos() {
    return Math.max(0, writerBusyUntilNanos - getSimulatedNanos());
  }

  /** Accounts for work on {@code byteCount} bytes in the current round. */
  public void chargeCpu(CpuCost cost, int byteCount) {
    if (machine.getCpu().isLimited()) {
      long durationNanos = machine.getCpu().chargeWork(cost, byteCount);
      roundCpuNanos += durationNanos;
      busyNanos += durationNanos;
      runNanos += cost.computeNanos(byteCount);
      blockFor(durationNanos);
    }
  }

  /**
   * Accounts for a blocking disk request. A round is one scheduler step, so the wait for a core
   * after the request is taken to be as long as the one before the round.
   */
  void blockForDiskRequest(long durationNanos) {
    chargeCpu(CpuCost.DISK_REQUEST, 0);
    blockFor(durationNanos + runQueueDelayNanos);
    coreWaitNanos += runQueueDelayNanos;
    chargeCpu(CpuCost.WAKE_UP, 0);
  }

  /** Makes this process stand for several threads. */
  public void markAsThreadPool() {
    isThreadPool = true;
  }

  boolean isThreadPool() {
    return isThreadPool;
  }

  /** Queues {@code event} for the next round. A dead process drops it. */
  public void submitEvent(Runnable event) {
    if (isAlive) {
      events.add(event);
      requestPoll();
    }
  }

  /** Queues {@code event} at {@code receiver}, {@code delayNanos} after this process's own time. */
  public void sendEvent(SimulatedProcess receiver, long delayNanos, Runnable event) {
    scheduler.scheduleAt(getSimulatedNanos() + delayNanos, () -> receiver.submitEvent(event));
  }

  /** Returns the number of events that wait, as in a socket's receive buffer. */
  int getQueuedEventCount() {
    return events.size();
  }

  public void requestPoll() {
    if (isAlive && pauseCount == 0) {
      roundTimer.scheduleBy(getSimulatedNanos());
    }
  }

  /** Freezes the process. Pauses nest. */
  public void pause() {
    pauseCount++;
    roundTimer.cancel();
  }

  public void resume() {
    pauseCount--;
    requestPoll();
  }

  public void kill() {
    if (isAlive) {
      isAlive = false;
      events.clear();
      roundTimer.cancel();
      exitActions.forEach(Runnable::run);
    }
  }

  /** Runs a round at once, within that of the machine's running process, as another core would. */
  public void runNestedRound() {
    SimulatedProcess interrupted = machine.getRunningProcess();
    if (isAlive && pauseCount == 0) {
      runRound();
      machine.setRunningProcess(interrupted);
    }
  }

  /** Runs one round with every event that has arrived, and releases the core after its CPU time. */
  void runOnCore() {
    isInRunQueue = false;
    if (isAlive && pauseCount == 0) {
      roundTimer.cancel();
      runQueueDelayNanos = scheduler.getNowNanos() - enqueuedNanos;
      coreWaitNanos += runQueueDelayNanos;
      if (enqueuedNanos > busyUntilNanos + Nanos.MICROSECOND || runQueueDelayNanos > 0) {
        chargeCpu(CpuCost.WAKE_UP, 0);
      }
      runRound();
    }
    scheduler.scheduleAfter(roundCpuNanos, machine.getCpu()::releaseCore);
    roundCpuNanos = 0;
  }

  private void startRound() {
    if (busyUntilNanos > scheduler.getNowNanos()) {
      roundTimer.scheduleAt(busyUntilNanos);
    } else if (!machine.getCpu().isLimited()) {
      runRound();
    } else if (!isInRunQueue) {
      isInRunQueue = true;
      enqueuedNanos = scheduler.getNowNanos();
      machine.getCpu().enqueueProcess(this, hasPriority);
    }
  }

  private void runRound() {
    machine.setRunningProcess(this);
    try {
      for (int count = events.size(); count > 0 && isAlive; count--) {
        events.remove().run();
      }
      if (isAlive) {
        scheduleNextRound(poller.applyAsLong(getMonotonicNanos()));
      }
    } catch (ProcessAbort abort) {
      kill();
    } catch (RuntimeException failure) {
      failureHandler.accept(failure);
    }
  }

  private void scheduleNextRound(long pollAtNanos) {
    if (machine.getCpu().isLimited()) {
      chargeCpu(CpuCost.POLL, 0);
    } else {
      blockFor(ROUND_NANOS);
    }
    if (isAlive && pauseCount == 0) {
      long nowNanos = getMonotonicNanos();
      long sleepNanos =
          Math.max(nowNanos, Math.min(pollAtNanos, nowNanos + MAX_SLEEP_NANOS)) - nowNanos;
      roundTimer.scheduleBy(busyUntilNanos + machine.toSimulatedDuration(sleepNanos));
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
