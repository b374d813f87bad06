package io.gridcast.simulator.fault;

import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.cluster.Workload;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Faults that stay within the timeliness promise: they strike two chosen slots only, while any slot
 * may be rebuilt. One of the two may also lose its host, once.
 */
public final class BoundedFaultSchedule {
  private static final List<FaultKind> REPLICA_FAULTS =
      List.of(
          FaultKind.KILL_REPLICA,
          FaultKind.PAUSE_REPLICA,
          FaultKind.EMPTY_REPLICA_DISK,
          FaultKind.STALE_REPLICA_DISK,
          FaultKind.STALL_JOINER,
          FaultKind.DELAY_LINKS,
          FaultKind.RESET_LINKS);
  private static final List<FaultKind> HOST_FAULTS =
      List.of(
          FaultKind.POWER_OFF_HOST,
          FaultKind.PAUSE_HOST,
          FaultKind.PARTITION_HOST,
          FaultKind.KILL_WORMHOLE,
          FaultKind.CUT_HOST_LINK,
          FaultKind.PAUSE_WORMHOLE);
  private static final long MAX_DURATION_NANOS = 30 * Nanos.SECOND;

  private final Cell cell;
  private final Scheduler scheduler;
  private final Workload workload;
  private final FaultInjector injector;
  private final SeededRandom random;
  private final List<Integer> badSlots;
  private final long exposureBoundNanos;
  private int failedHost = -1;
  private boolean isRunning = true;

  /** Starts to inject faults. */
  public BoundedFaultSchedule(Cell cell, Workload workload, SeededRandom random) {
    this.cell = cell;
    this.workload = workload;
    this.random = random;
    scheduler = cell.getEnvironment().getScheduler();
    injector = new FaultInjector(cell, workload, random.split());
    List<Integer> slots = random.shuffleElements(Faults.ALL_HOSTS);
    if (random.nextBoolean(0.3)) {
      Collections.swap(slots, 0, slots.indexOf(cell.findCoordinator().orElseThrow().getIndex()));
    }
    badSlots = List.copyOf(slots.subList(0, Thresholds.MAX_HOSTILE));
    Duration bound =
        CoreSettingsRules.getExposureBound(cell.getEnvironment().getSettings().toCoreSettings(0));
    exposureBoundNanos =
        bound.isZero()
            ? Long.MAX_VALUE
            : bound.toNanos() - Budgets.LEASE_NANOS + scheduler.getNowNanos();
    cell.getEnvironment().getTrace().recordEvent("FAULT", "badSlots=" + badSlots);
    scheduleNextFault();
  }

  public List<Integer> getBadSlots() {
    return badSlots;
  }

  /** Checks that every slot whose host works was rebuilt within the bound. */
  public void checkExposure() {
    for (SimulatedShard shard : cell.getShards()) {
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        if (slot != failedHost) {
          shard.getMembership().checkExposure(slot, exposureBoundNanos);
        }
      }
    }
  }

  /** Ends all faults, and injects no more. */
  public void stopFaults() {
    isRunning = false;
    injector.endAllFaults();
  }

  private void scheduleNextFault() {
    scheduler.scheduleAfter(
        random.nextUniform(0, 5 * Nanos.SECOND),
        () -> {
          if (isRunning) {
            injectFault(random.nextLogUniform(50 * Nanos.MILLISECOND, MAX_DURATION_NANOS));
            workload.submitBurst(3, Nanos.MILLISECOND);
            scheduleNextFault();
          }
        });
  }

  private void injectFault(long durationNanos) {
    if (failedHost < 0 && random.nextBoolean(0.1)) {
      failedHost = badSlots.get(0);
      injector.injectFault(random.chooseElement(HOST_FAULTS), failedHost, durationNanos);
    } else if (random.nextBoolean(0.2)) {
      injector.injectFault(FaultKind.ORDER_REBUILD, random.nextInt(Thresholds.SLOT_COUNT), 0);
    } else {
      injector.injectFault(
          random.chooseElement(REPLICA_FAULTS), random.chooseElement(badSlots), durationNanos);
    }
  }
}
