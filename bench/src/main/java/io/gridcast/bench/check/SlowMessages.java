package io.gridcast.bench.check;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.result.SlowMessage;
import io.gridcast.bench.workload.Workload;
import io.gridcast.replica.process.CommitTrace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BinaryOperator;

/**
 * Keeps the slowest messages of one group, and on request a uniform sample, and relates their times
 * to the agreed time.
 */
final class SlowMessages {
  private static final int MAX_COUNT = 200;
  private static final long OFFSET_WINDOW_MICROS = 10 * RunClock.MICROS_PER_SECOND;
  private static final BinaryOperator<Call> FASTER_CALL =
      BinaryOperator.minBy(
          Comparator.comparingLong(call -> call.answeredMicros() - call.invocation().sentMicros()));

  private record Completion(Call call, long latencyMicros) {}

  private final long thresholdMicros;
  private final long oneWayMicros;
  private final boolean keepsSample;
  private final List<Completion> sample = new ArrayList<>();
  private final PriorityQueue<Completion> slowest =
      new PriorityQueue<>(Comparator.comparingLong(Completion::latencyMicros));

  /** A window's fastest call gives the best estimate of when the replicas learn of a commit. */
  private final Map<Long, Call> fastestCalls = new HashMap<>();

  SlowMessages(Workload workload, long oneWayMicros) {
    thresholdMicros = SlowMessage.getThresholdMicros(workload.expectations().deadlineMillis());
    keepsSample = workload.breaksDownTime();
    this.oneWayMicros = oneWayMicros;
  }

  void addCall(Call call, long latencyMicros) {
    fastestCalls.merge(call.timestampMicros() / OFFSET_WINDOW_MICROS, call, FASTER_CALL);
    // A command may include a time read, which a trace would count as the network's.
    if (keepsSample
        && call.getKind() != Invocation.Kind.COMMAND
        && CommitTrace.isSampled(call.timestampMicros())) {
      sample.add(new Completion(call, latencyMicros));
    }
    if (latencyMicros >= thresholdMicros) {
      slowest.add(new Completion(call, latencyMicros));
      if (slowest.size() > MAX_COUNT) {
        slowest.remove();
      }
    }
  }

  List<SlowMessage> listMessages() {
    return slowest.stream().map(this::describeMessage).toList();
  }

  List<SlowMessage> listSample() {
    return sample.stream().map(this::describeMessage).toList();
  }

  private SlowMessage describeMessage(Completion completion) {
    Call call = completion.call;
    Call fastest =
        Objects.requireNonNull(fastestCalls.get(call.timestampMicros() / OFFSET_WINDOW_MICROS));
    long originMicros =
        Math.max(
                (fastest.invocation().sentMicros() + fastest.answeredMicros()) / 2,
                fastest.answeredMicros() - oneWayMicros)
            + call.timestampMicros()
            - fastest.timestampMicros();
    long scheduledMicros = call.invocation().scheduledMicros();
    return new SlowMessage(
        call.logIndex(),
        RunClock.toSeconds(scheduledMicros),
        scheduledMicros - originMicros,
        call.invocation().sentMicros() - originMicros,
        call.answeredMicros() - originMicros,
        scheduledMicros + completion.latencyMicros - originMicros);
  }
}
