package io.gridcast.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.result.MachineTime;
import io.gridcast.bench.result.SlowMessage;
import io.gridcast.bench.result.Violation.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Checks the figures and explanations beside the verdict. */
class ReportFiguresTest extends RunFixture {
  @Test
  void boundsTheRatioToTheFloor() throws IOException {
    latency.recordMicros(4000);
    assertThat(buildReport("expect = {max_floor_ratio = 2.1}").floor().p99Ratio()).isEqualTo(2);
    assertThat(buildReport("expect = {max_floor_ratio = 1.5}", Kind.EXPECTATION).expectations())
        .contains(new Report.Expectation("max_floor_ratio", 1.5, 2.0, false));
  }

  @Test
  void warnsOfConditionsThatWereNotMeasured() throws IOException {
    assertThat(buildReport("network = {client_round_trip_ms = 30}").warnings())
        .singleElement()
        .asString()
        .contains("client_round_trip_ms=30");
  }

  @Test
  void warnsOnlyOfASaturatedThreadThatServesClients() throws IOException {
    MachineTime.ThreadTime saturated = new MachineTime.ThreadTime(0.2, 0, List.of(4L, 5L));
    generatorThreads = Map.of("C2 CompilerThre", saturated, "gridcast-client", saturated);
    assertThat(buildReport("").warnings())
        .containsExactly(
            "generator 0 was a bottleneck: a thread gridcast-client was saturated for 2 s, from [4, 5]");
  }

  @Test
  void breaksTheSampleDownByLatencyBand() throws IOException {
    sample =
        LongStream.rangeClosed(1, 100)
            .mapToObj(index -> new SlowMessage(index, 1, -3000, -3000, 1000 * index, 1000 * index))
            .toList();
    hosts
        .get(3)
        .add(new HostRecord.SlowCommits(3, List.of("trace-v1 0 1 100 true -2000 -2000 0 0 0")));
    buildReport("");
    assertThat(Files.readString(directory.resolve("time-breakdown.md")))
        .contains(
            "| the deciding voter has read it | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |",
            "| a message | 2.0 | 53.5 | 48.5 | 98.0 | 103.0 |",
            "| a generator loads the state, s | 3.0 |",
            "| deciding voter's host | 3: 1 |");
  }

  @Test
  void reportsWhenAFaultActedAndWhyTheRunPassed() throws IOException {
    hosts
        .get(2)
        .add(
            new HostRecord.Strike(
                0,
                "shard 0 slot 2",
                List.of(new IncarnationId(0, 2, 1)),
                4_000_000,
                10_000_000,
                1,
                0,
                0,
                ""));
    Report report = buildReport("fault = [{kind = \"kill\", at_s = 1, replicas = [2]}]");
    assertThat(report.faults().get(0).effectiveS()).containsExactly(new Report.Interval(4, 4));
    assertThat(Files.readString(directory.resolve("report.html")))
        .contains("It met all 2 bounds", "No answer was wrong");
  }
}
