package io.gridcast.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.grid.message.RecordInfo;
import io.gridcast.grid.message.RecordWrite;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Under an extension, a result has the time of its call's entry, and a reply that of its decision.
 */
class DeferredCallTimeTest {
  private static final long LATENCY_MICROS = 100;

  @Test
  void acceptsOnlyTimesWithinTheLatencyAndInTheOrderOfTheCalls() {
    assertThat(LongStream.of(899, 949, 950, 1000, 1001).filter(DeferredCallTimeTest::isAccepted))
        .containsExactly(950L, 1000L);
  }

  private static boolean isAccepted(long callMicros) {
    ViolationLog violations = new ViolationLog();
    GridModel model =
        new GridModel(new RecordLayout(1, List.of(0), 10, 200, false, 0), violations, true);
    model.applyCall(createWrite(1, 950, 990));
    model.applyCall(createWrite(2, callMicros, 1000));
    return violations.listViolations().isEmpty();
  }

  private static Call createWrite(int index, long callMicros, long replyMicros) {
    Invocation invocation =
        new Invocation(
            index,
            Invocation.Kind.RECORD_OVERWRITE,
            ClientId.ofSubstation(0),
            0,
            index,
            200 + RecordWrite.OVERHEAD_BYTES,
            77,
            0,
            0,
            0);
    return new Call(
        0,
        invocation,
        Call.Status.APPLIED,
        LATENCY_MICROS,
        index,
        replyMicros,
        new RecordInfo(index, 1, 200, callMicros).encode());
  }
}
