package io.gridcast.bench.load;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.workload.Seeds;
import io.gridcast.bench.workload.Traffic;
import io.gridcast.bench.workload.Workload;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One avalanche in one group: its substations take turns, at equal intervals, point after point.
 */
final class AvalancheSchedule implements MessageSchedule {
  private final Traffic traffic;
  private final Traffic.Avalanche avalanche;
  private final List<Integer> substations;
  private final WeightedSampler payloadSampler;
  private final SplittableRandom random;

  /** A fraction of the interval, so that the groups do not send at the same instants. */
  private final double phase;

  private long sentCount;

  AvalancheSchedule(Workload workload, int avalancheIndex, int group) {
    traffic = workload.traffic();
    avalanche = traffic.avalanches().get(avalancheIndex);
    substations = workload.topology().listSubstations(group);
    payloadSampler = WeightedSampler.createForPayloads(traffic);
    random = Seeds.createRandom(workload.seed(), Seeds.Purpose.AVALANCHE, group, avalancheIndex);
    phase = random.nextDouble(0.99);
  }

  @Override
  public long getNextMicros() {
    long totalCount = (long) avalanche.alarmCount() * substations.size();
    double lengthSeconds = avalanche.endSeconds() - avalanche.startSeconds();
    return sentCount == totalCount
        ? Long.MAX_VALUE
        : RunClock.toMicros(
            avalanche.startSeconds() + lengthSeconds * (sentCount + phase) / totalCount);
  }

  @Override
  public PlannedMessage takeMessage() {
    int substation = substations.get((int) (sentCount % substations.size()));
    long point = sentCount++ / substations.size();
    int byteCount = traffic.payloads().get(payloadSampler.drawIndex(random)).byteCount();
    return PlannedMessage.createOwn(Invocation.Kind.ALARM, substation, point, byteCount);
  }
}
