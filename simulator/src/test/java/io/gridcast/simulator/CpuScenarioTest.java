package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.runtime.CpuCost;
import io.gridcast.simulator.runtime.Machine;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CpuScenarioTest {
  @Test
  void eventsThatArriveWhileAProcessWaitsForACoreShareOneWakeUp() {
    Scheduler scheduler = new Scheduler();
    Machine machine = new Machine(0, "host", new SeededRandom(1));
    machine.getCpu().setCoreCount(1);
    SimulatedProcess busy = new SimulatedProcess(scheduler, machine, "busy");
    SimulatedProcess waiting = new SimulatedProcess(scheduler, machine, "waiting");
    List<Long> eventNanos = new ArrayList<>();
    scheduler.runFor(Nanos.SECOND);
    busy.submitEvent(() -> busy.chargeCpu(CpuCost.FRAME_SENT, 1_000_000));
    for (int index = 1; index <= 3; index++) {
      scheduler.scheduleAfter(
          index * 200L * Nanos.MICROSECOND,
          () -> waiting.submitEvent(() -> eventNanos.add(scheduler.getNowNanos())));
    }

    scheduler.runFor(Nanos.SECOND);

    assertThat(eventNanos).hasSize(3).allMatch(nanos -> nanos > 1001 * Nanos.MILLISECOND);
    assertThat(machine.getCpu().getWakeUpCount()).isEqualTo(2);
  }

  @Test
  void stolenCpuMakesMessagesLateAtARateThatWholeCoresCarry() {
    assertThat(measureMaxLatencyNanos(0)).isLessThan(Scenario.DEADLINE_NANOS / 4);
    assertThat(measureMaxLatencyNanos(0.98)).isGreaterThan(Scenario.DEADLINE_NANOS);
  }

  private static long measureMaxLatencyNanos(double stolenShare) {
    Scenario scenario = new Scenario(CellSettings.DEFAULT.withShardCount(4));
    scenario.cell.limitCpu(1, stolenShare);
    scenario.runTraffic(330, Nanos.SECOND);
    scenario.waitUntil("outcomes", scenario.workload::isIdle);
    return scenario.workload.getMaxLatencyNanos();
  }
}
