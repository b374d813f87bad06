package io.gridcast.simulator.fault;

import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.cluster.Workload;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;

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
    cell.getGroups()
        .forEach(group -> group.addCommitListener(entry -> handleCommit(group.getId(), entry)));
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

  private void handleCommit(int group, LogEntry entry) {
    if (entry instanceof LogEntry.RebuildAnnounced announced
        && kinds.contains(FaultKind.ENDANGER_LAST_COPY)
        && random.nextBoolean(0.5)) {
      // The slot that is about to be wiped then holds the only copy of what commits meanwhile.
      long durationNanos = drawDurationNanos();
      scheduler.scheduleAfter(
          0,
          () ->
              injector.injectFault(
                  FaultKind.ENDANGER_LAST_COPY, group, announced.slot(), durationNanos));
    } else if (isRunning
        && !(entry instanceof LogEntry.BatchCommitted)
        && random.nextBoolean(TRIGGER_PROBABILITY)) {
      scheduler.scheduleAfter(0, this::aimFault);
    }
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
