package io.gridcast.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.WorkloadReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AvalancheScheduleTest {
  @Test
  void sendsDistinctAlarmsOfEverySubstationAtEqualIntervals() {
    Workload workload =
        WorkloadReader.parse(
            "test",
            "duration_s = 60\ngroups = 2\nsubstations = 8\nconsoles = 1\nrate_per_s = 1\n"
                + "avalanche = [{at_s = 5, for_s = 2, alarms = 50}]",
            WorkloadReader.Overrides.NONE);
    AvalancheSchedule schedule = new AvalancheSchedule(workload, 0, 1);
    List<PlannedMessage> messages = new ArrayList<>();
    while (schedule.getNextMicros() != Long.MAX_VALUE) {
      long intervalStartMicros = 5_000_000 + 10_000L * messages.size();
      assertThat(schedule.getNextMicros())
          .isBetween(intervalStartMicros, intervalStartMicros + 9999);
      messages.add(schedule.takeMessage());
    }
    assertThat(messages)
        .hasSize(200)
        .doesNotHaveDuplicates()
        .allMatch(message -> message.kind() == Invocation.Kind.ALARM && message.key() < 50);
    assertThat(messages).map(PlannedMessage::substation).containsOnly(1, 3, 5, 7);
  }
}
