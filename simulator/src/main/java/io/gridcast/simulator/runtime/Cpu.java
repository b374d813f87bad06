package io.gridcast.simulator.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A machine's cores and its run queue. A process holds a core for the CPU time of one round, and is
 * not preempted. Until {@link #setCoreCount} is called, work is free and no process waits.
 */
public final class Cpu {
  private final Deque<SimulatedProcess> runQueue = new ArrayDeque<>();
  private int coreCount;
  private int busyCoreCount;
  private double stolenShare;
  private long usedNanos;
  private long wakeUpCount;

  public void setCoreCount(int coreCount) {
    if (coreCount < 1) {
      throw new IllegalArgumentException("coreCount=" + coreCount + " must be at least 1");
    }
    this.coreCount = coreCount;
  }

  /** Sets the share of every core that a hypervisor or other groups take, which slows all work. */
  public void setStolenShare(double stolenShare) {
    if (stolenShare < 0 || stolenShare >= 1) {
      throw new IllegalArgumentException("stolenShare=" + stolenShare + " is outside [0, 1)");
    }
    this.stolenShare = stolenShare;
  }

  /** Returns the CPU time of all processes so far, without the stolen time. */
  public long getUsedNanos() {
    return usedNanos;
  }

  public long getWakeUpCount() {
    return wakeUpCount;
  }

  boolean isLimited() {
    return coreCount > 0;
  }

  /** Accounts for the work, and returns how long it occupies a core. */
  long chargeWork(CpuCost cost, int byteCount) {
    long costNanos = cost.computeNanos(byteCount);
    usedNanos += costNanos;
    wakeUpCount += cost == CpuCost.WAKE_UP ? 1 : 0;
    return (long) (costNanos / (1 - stolenShare));
  }

  /** Runs a round of {@code process} as soon as a core is free. */
  void enqueueProcess(SimulatedProcess process, boolean hasPriority) {
    if (hasPriority) {
      runQueue.addFirst(process);
    } else {
      runQueue.addLast(process);
    }
    dispatchProcesses();
  }

  void releaseCore() {
    busyCoreCount--;
    dispatchProcesses();
  }

  private void dispatchProcesses() {
    while (busyCoreCount < coreCount && !runQueue.isEmpty()) {
      busyCoreCount++;
      runQueue.remove().runOnCore();
    }
  }
}
