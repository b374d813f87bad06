package io.gridcast.bench.check;

import io.gridcast.api.ClientId;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks the log positions in a group's answers against submission order and real time. */
final class OrderChecker {
  private OrderChecker() {}

  /** {@code appliedCalls} is sorted by log index, then by id. */
  static void checkOrder(List<Call> appliedCalls, ViolationLog violations) {
    checkSubmissionOrder(appliedCalls, violations);
    checkRealTimeOrder(appliedCalls, violations);
    checkTimestamps(appliedCalls, violations);
  }

  private static void checkSubmissionOrder(List<Call> appliedCalls, ViolationLog violations) {
    Map<ClientId, Call> previousCalls = new HashMap<>();
    for (Call call : appliedCalls) {
      // Another thread submits responses, so their ids say nothing about submission order.
      if (!call.getKind().isResponse()) {
        Call previous = previousCalls.put(call.invocation().client(), call);
        if (previous != null && previous.getId() > call.getId()) {
          violations.add(Kind.REORDERED_MESSAGE, () -> previous + " overtook " + call);
        }
      }
    }
  }

  /** A message that was sent after another was answered must be in a later batch. */
  private static void checkRealTimeOrder(List<Call> appliedCalls, ViolationLog violations) {
    Call earliestAnswered = null;
    int batchEnd = appliedCalls.size();
    while (batchEnd > 0) {
      long logIndex = appliedCalls.get(batchEnd - 1).logIndex();
      int batchStart = batchEnd;
      while (batchStart > 0 && appliedCalls.get(batchStart - 1).logIndex() == logIndex) {
        Call call = appliedCalls.get(--batchStart);
        if (earliestAnswered == null || call.answeredMicros() < earliestAnswered.answeredMicros()) {
          earliestAnswered = call;
        }
      }
      Call answered = Objects.requireNonNull(earliestAnswered);
      for (Call call : appliedCalls.subList(batchStart, batchEnd)) {
        if (answered.answeredMicros() < call.invocation().sentMicros()) {
          violations.add(
              Kind.REAL_TIME_ORDER,
              () -> call + " was sent after the answer to " + answered + " but not ordered later");
        }
      }
      batchEnd = batchStart;
    }
  }

  private static void checkTimestamps(List<Call> appliedCalls, ViolationLog violations) {
    for (int index = 1; index < appliedCalls.size(); index++) {
      Call previous = appliedCalls.get(index - 1);
      Call call = appliedCalls.get(index);
      long stepMicros = call.timestampMicros() - previous.timestampMicros();
      if (stepMicros < 0 || (stepMicros > 0 && call.logIndex() == previous.logIndex())) {
        violations.add(
            Kind.WRONG_ANSWER,
            () ->
                "the timestamp changes by " + stepMicros + " us from " + previous + " to " + call);
      }
    }
  }
}
