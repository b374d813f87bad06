package io.gridcast.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.bench.report.LatencyTrace.HostTrace;
import io.gridcast.bench.result.SlowMessage;
import io.gridcast.replica.process.CommitTrace;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyTraceTest {
  private static final SlowMessage MESSAGE =
      new SlowMessage(9, 1, -101_000, -100_000, 50_000, 58_000);

  @Test
  void followsTheDecidingVoteAndReply() {
    LatencyTrace.Message traced =
        LatencyTrace.attributeLatency(
            0,
            MESSAGE,
            List.of(
                parseTrace(0, "true -99000 -98000 3000 4000 0"),
                parseTrace(1, "true -90000 -5000 3000 70000 2000"),
                parseTrace(2, "false 0 0 6000 47000 7000"),
                parseTrace(3, "true -99000 300000 301000 302000 250000")));

    assertThat(List.of(traced.voterHost(), traced.replierHost())).containsExactly(1, 2);
    assertThat(traced.stagesMs())
        .hasToString(
            "{client=1.0, network_in=10.0, sync=85.0, tally=5.0, cell_log=6.0, fetch=41.0,"
                + " apply=0.0, network_out=3.0, delivery=8.0, core_wait=7.0}");
  }

  @Test
  void attributesToTheNetworkWhatNoReplicaSaw() {
    assertThat(LatencyTrace.attributeLatency(0, MESSAGE, List.of()).stagesMs())
        .containsEntry("network_in", 100.0)
        .containsEntry("network_out", 50.0);
  }

  private static HostTrace parseTrace(int host, String fields) {
    return new HostTrace(host, CommitTrace.parseLine("trace-v1 0 9 9 " + fields).orElseThrow());
  }
}
