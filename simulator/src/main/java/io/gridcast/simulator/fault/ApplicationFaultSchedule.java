package io.gridcast.simulator.fault;

import io.gridcast.simulator.check.CallFault;
import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.cluster.Workload;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import java.util.List;

/** Sends messages on which a verified application misbehaves, and kills workers. */
public final class ApplicationFaultSchedule {
  private static final List<CallFault> FAULTS = List.of(CallFault.values());

  private final Cell cell;
  private final Workload workload;
  private final SeededRandom random;
  private final Scheduler.Timer timer;

  public ApplicationFaultSchedule(Cell cell, Workload workload, SeededRandom random) {
    this.cell = cell;
    this.workload = workload;
    this.random = random;
    timer = cell.getEnvironment().getScheduler().createTimer(this::injectFault);
    scheduleNextFault();
  }

  public void stopFaults() {
    timer.cancel();
  }

  private void injectFault() {
    if (random.nextBoolean(0.25)) {
      double probability = random.nextBoolean(0.3) ? 1 : 0.3;
      for (SimulatedReplica replica : random.chooseElement(cell.getShards()).getReplicas()) {
        if (random.nextBoolean(probability)) {
          replica.killWorker();
        }
      }
    } else {
      CallFault fault = random.chooseElement(FAULTS);
      SimulatedClient sender = random.chooseElement(workload.getClients());
      long callCount = random.nextLogUniform(1, fault == CallFault.SLOW ? 60 : 3);
      for (int count = 0; count < callCount; count++) {
        if (random.nextBoolean(0.5)) {
          workload.submitMessage(sender); // It shares the faulty call's request.
        }
        sender.submitFault(fault);
      }
      workload.submitBurst(random.nextInt(12), 2 * Nanos.MILLISECOND);
    }
    scheduleNextFault();
  }

  private void scheduleNextFault() {
    timer.scheduleAt(
        cell.getEnvironment().getNowNanos()
            + random.nextLogUniform(200 * Nanos.MILLISECOND, 5 * Nanos.SECOND));
  }
}
