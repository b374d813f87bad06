package io.gridcast.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.WorkloadReader;
import io.gridcast.bench.workload.WorkloadReader.Overrides;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrafficScheduleTest {
  private static final String WORKLOAD =
      """
      duration_s = 100
      warmup_s = 0
      groups = 2
      substations = 6
      consoles = 1
      rate_per_s = 1500
      group_skew = 1
      command_fraction = 0.2
      alarm_fraction = 0.25
      payload = [{bytes = 16, weight = 3}, {bytes = 2048, weight = 1}]
      state = [{mib = 1}]
      burst = [{at_s = 10, for_s = 20, multiplier = 2, groups = [0]},
               {at_s = 20, for_s = 20, multiplier = 3, groups = [0]}]
      """;

  private record Arrival(long timeMicros, PlannedMessage message) {}

  private static List<Arrival> drawArrivals(long seed, int group, Overrides overrides) {
    System.out.println("seed=" + seed);
    Workload workload = WorkloadReader.parse("test", "seed = " + seed + "\n" + WORKLOAD, overrides);
    TrafficSchedule schedule = new TrafficSchedule(workload, group);
    List<Arrival> arrivals = new ArrayList<>();
    while (schedule.getNextMicros() < RunClock.toMicros(workload.durationSeconds())) {
      arrivals.add(new Arrival(schedule.getNextMicros(), schedule.takeMessage()));
    }
    return arrivals;
  }

  private static long countArrivals(List<Arrival> arrivals, Predicate<Arrival> filter) {
    return arrivals.stream().filter(filter).count();
  }

  @Test
  void dependsOnTheSeedAlone() {
    List<Arrival> arrivals = drawArrivals(1, 1, Overrides.NONE);
    assertThat(drawArrivals(1, 1, Overrides.NONE).equals(arrivals)).isTrue();
    assertThat(drawArrivals(2, 1, Overrides.NONE).equals(arrivals)).isFalse();
  }

  @Test
  void multipliesTheSkewedRateByOverlappingBursts() {
    List<Arrival> arrivals = drawArrivals(1, 0, Overrides.NONE);
    long[] expectedCounts = {10_000, 20_000, 60_000, 30_000, 10_000};
    for (int index = 0; index < expectedCounts.length; index++) {
      long interval = index;
      assertThat(countArrivals(arrivals, arrival -> arrival.timeMicros / 10_000_000 == interval))
          .isCloseTo(expectedCounts[index], withinPercentage(4));
    }
  }

  @Test
  void drawsExponentialGapsAndTheConfiguredMix() {
    List<Arrival> arrivals = drawArrivals(1, 1, Overrides.NONE);
    long longGapCount =
        IntStream.range(1, arrivals.size())
            .filter(
                index -> arrivals.get(index).timeMicros - arrivals.get(index - 1).timeMicros > 2000)
            .count();
    assertThat(longGapCount).isCloseTo(Math.round(50_000 / Math.E), withinPercentage(4));
    for (Invocation.Kind kind : List.of(Invocation.Kind.COMMAND, Invocation.Kind.ALARM)) {
      assertThat(countArrivals(arrivals, arrival -> arrival.message.kind() == kind))
          .isCloseTo(10_000, withinPercentage(4));
    }
    assertThat(countArrivals(arrivals, arrival -> arrival.message.byteCount() == 2048))
        .isCloseTo(12_500, withinPercentage(4));
    assertThat(countArrivals(arrivals, arrival -> arrival.message.key() == 0))
        .isCloseTo(
            2 * countArrivals(arrivals, arrival -> arrival.message.key() == 1),
            withinPercentage(8));
    assertThat(countArrivals(arrivals, arrival -> arrival.message.substation() % 2 != 1)).isZero();
  }

  @Test
  void encodesEachMessageToItsPlannedSize() {
    for (Arrival arrival : drawArrivals(1, 1, Overrides.NONE).subList(0, 500)) {
      assertThat(arrival.message.createContent(1, null, new SplittableRandom(1)).encode())
          .hasSize(arrival.message.byteCount());
    }
  }

  @Test
  void overwritesEveryPreloadedRecordAndNoOther() {
    assertThat(
            drawArrivals(1, 1, new Overrides(null, true)).stream()
                .map(Arrival::message)
                .filter(message -> message.kind() == Invocation.Kind.RECORD_OVERWRITE)
                .distinct())
        .hasSize((1 << 20) / RecordLayout.DEFAULT_RECORD_BYTES);
  }
}
