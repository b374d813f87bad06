package io.gridcast.bench.load;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.workload.Traffic;
import io.gridcast.bench.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Submits the scheduled messages of some groups from one thread. It never waits for an answer, and
 * a message that it submits late still counts from its scheduled time.
 */
final class TrafficSender {
  private record Source(GroupDriver driver, MessageSchedule schedule) {}

  private TrafficSender() {}

  @SuppressWarnings("FutureReturnValueIgnored") // The history records each outcome.
  static void sendTraffic(Workload workload, List<GroupDriver> drivers, RunClock clock)
      throws InterruptedException {
    PriorityQueue<Source> sources =
        new PriorityQueue<>(Comparator.comparingLong(source -> source.schedule.getNextMicros()));
    List<Traffic.Avalanche> avalanches = workload.traffic().avalanches();
    for (GroupDriver driver : drivers) {
      sources.add(new Source(driver, new TrafficSchedule(workload, driver.getGroup())));
      for (int index = 0; index < avalanches.size(); index++) {
        if (avalanches.get(index).groups().contains(driver.getGroup())) {
          sources.add(
              new Source(driver, new AvalancheSchedule(workload, index, driver.getGroup())));
        }
      }
    }
    long endMicros = RunClock.toMicros(workload.durationSeconds());
    while (sources.element().schedule.getNextMicros() < endMicros) {
      Source source = sources.remove();
      long scheduledMicros = source.schedule.getNextMicros();
      PlannedMessage message = source.schedule.takeMessage();
      sources.add(source);
      clock.sleepUntil(scheduledMicros);

      source.driver.submitMessage(message, clock.getOriginEpochMicros() + scheduledMicros);
    }
    clock.sleepUntil(endMicros);
  }
}
