package io.gridcast.simulator.fault;

import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.cluster.Workload;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Chooses when and where faults strike. Most bugs need a fault inside a short window, so faults are
 * aimed: at work in flight, between two disk operations, and just after views and checkpoints.
 */
public final class FaultSchedule {
  private static final long MAX_AIM_DELAY_NANOS = 3 * Nanos.MILLISECOND;
  private static final long MAX_DURATION_NANOS = 12 * Nanos.SECOND;
  private static final double TRIGGER_PROBABILITY = 0.04;

  private final Cell cell;
  private final Scheduler scheduler;
  private final Workload workload;
  private final FaultInjector injector;
  private final SeededRandom random;
  private final List<FaultKind> kinds;
  private final long meanGapNanos;
  private final Map<Integer, View> lastViews = new HashMap<>();
  private boolean isRunning = true;

  /** Starts to inject faults. Each run enables a random subset of the kinds, to vary the mix. */
  public FaultSchedule(Cell cell, Workload workload, SeededRandom random) {
    this.cell = cell;
    this.workload = workload;
    this.random = random;
    scheduler = cell.getEnvironment().getScheduler();
    injector = new FaultInjector(cell, workload, random.split());
    List<FaultKind> allKinds = random.shuffleElements(List.of(FaultKind.values()));
    kinds = allKinds.subList(0, (int) random.nextLogUniform(3, allKinds.size()));
    meanGapNanos = random.nextLogUniform(150 * Nanos.MILLISECOND, 1500 * Nanos.MILLISECOND);
    cell.getEnvironment().getTrace().recordEvent("FAULT", "kinds=" + kinds);
    cell.getShards()
        .forEach(shard -> shard.addCommitListener(entry -> handleCommit(shard.getId(), entry)));
    scheduleNextFault();
  }

  /** Ends all faults, and injects no more. */
  public void stopFaults() {
    isRunning = false;
    injector.endAllFaults();
  }

  private void scheduleNextFault() {
    scheduler.scheduleAfter(
        random.nextUniform(0, 2 * meanGapNanos),
        () -> {
          if (isRunning) {
            if (random.nextBoolean(0.5)) {
              new Faults(cell).saveBackup(random.nextInt(Thresholds.SLOT_COUNT));
            }
            aimFault();
            scheduleNextFault();
          }
        });
  }

  private void handleCommit(int shard, LogEntry entry) {
    int successorSlot =
        entry instanceof LogEntry.ViewCommitted change
            ? findNewSuccessor(shard, change.view())
            : -1;
    if (successorSlot >= 0
        && kinds.contains(FaultKind.ENDANGER_LAST_COPY)
        && random.nextBoolean(0.5)) {
      // The slot that is about to be swapped then holds the only copy of what commits meanwhile.
      long durationNanos = drawDurationNanos();
      long swapDelayNanos =
          cell.getEnvironment().getSettings().toCoreSettings(0).getSwapDelay().toNanos();
      scheduler.scheduleAfter(
          random.nextUniform(0, swapDelayNanos),
          () ->
              injector.injectFault(
                  FaultKind.ENDANGER_LAST_COPY, shard, successorSlot, durationNanos));
    } else if (isRunning
        && !(entry instanceof LogEntry.BatchCommitted)
        && random.nextBoolean(TRIGGER_PROBABILITY)) {
      scheduler.scheduleAfter(0, this::aimFault);
    }
  }

  /** Returns the slot whose successor {@code view} is the first to name, or -1. */
  private int findNewSuccessor(int shard, View view) {
    View oldView = Objects.requireNonNullElse(lastViews.put(shard, view), View.INITIAL);
    return Faults.ALL_HOSTS.stream()
        .filter(slot -> view.hasSuccessor(slot) && !oldView.hasSuccessor(slot))
        .findFirst()
        .orElse(-1);
  }

  private void aimFault() {
    int host = drawHost();
    FaultKind kind = random.chooseElement(kinds);
    long durationNanos = drawDurationNanos();
    Runnable injection = () -> injector.injectFault(kind, host, durationNanos);
    workload.submitBurst(random.nextInt(6), MAX_AIM_DELAY_NANOS);
    scheduler.scheduleAfter(
        random.nextLogUniform(Nanos.MICROSECOND * 100, MAX_AIM_DELAY_NANOS),
        random.nextBoolean(0.4)
            ? () -> cell.getHost(host).getDevice().armFault(injection)
            : injection);
  }

  private long drawDurationNanos() {
    return random.nextLogUniform(10 * Nanos.MILLISECOND, MAX_DURATION_NANOS);
  }

  private int drawHost() {
    int anyHost = random.nextInt(Thresholds.SLOT_COUNT);
    return random.nextBoolean(0.3)
        ? cell.findCoordinator().map(SimulatedHost::getIndex).orElse(anyHost)
        : anyHost;
  }
}
