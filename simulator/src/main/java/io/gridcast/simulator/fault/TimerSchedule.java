package io.gridcast.simulator.fault;

import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Operation;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.check.TestTimer;
import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.Workload;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import java.util.Arrays;
import java.util.List;

/** Sends updates that set and cancel timers. Few keys are used, so clients replace each other's. */
public final class TimerSchedule {
  private static final int NUMBER_COUNT = 4;

  private final Cell cell;
  private final Workload workload;
  private final SeededRandom random;
  private final List<TestTimer.Behavior> behaviors;
  private final Scheduler.Timer timer;

  public TimerSchedule(Cell cell, Workload workload, SeededRandom random, boolean mayHang) {
    this.cell = cell;
    this.workload = workload;
    this.random = random;
    behaviors =
        Arrays.stream(TestTimer.Behavior.values())
            .filter(behavior -> mayHang || behavior != TestTimer.Behavior.HANG)
            .toList();
    timer = cell.getEnvironment().getScheduler().createTimer(this::submitUpdates);
  }

  public void startUpdates() {
    timer.scheduleAt(
        cell.getEnvironment().getNowNanos()
            + random.nextLogUniform(10 * Nanos.MILLISECOND, 2 * Nanos.SECOND));
  }

  public void stopUpdates() {
    timer.cancel();
  }

  private void submitUpdates() {
    SimulatedClient sender = random.chooseElement(workload.getClients());
    TestTimer.Behavior behavior = random.chooseElement(behaviors);
    int delayMillis = (int) random.nextLogUniform(1, 5000) - 1;
    for (int count =
            behavior == TestTimer.Behavior.HANG ? random.nextInt(2) : 1 + random.nextInt(6);
        count > 0;
        count--) {
      byte[] padding =
          new TestTimer(behavior, random.nextInt(NUMBER_COUNT))
              .createPadding(random.nextBoolean(0.2) ? TestTimer.CANCEL : delayMillis);
      sender.submitMessage(
          Operation.Kind.UPDATE,
          random.nextBoolean(0.1) ? TestMessage.Action.REJECT : TestMessage.Action.PUT,
          0,
          padding,
          SendOptions.DEFAULT);
    }
    startUpdates();
  }
}
