package io.gridcast.audit.check;

import io.gridcast.audit.history.Call;
import io.gridcast.audit.history.Completion;
import io.gridcast.audit.history.Delivery;
import io.gridcast.audit.history.History;
import io.gridcast.audit.history.Phase;
import io.gridcast.audit.history.Subscriber;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Judges a history against every {@link Promise}. It uses nothing but the history. */
public final class Checker {
  static final long DEADLINE_MICROS = 200_000;

  /** How far the recorder's clock may be from the cell's agreed time. */
  static final long CLOCK_TOLERANCE_MICROS = 100_000;

  /** A call must end before its group has served later ones in this many consecutive seconds. */
  private static final int STALL_SECONDS = 5;

  private static final long SECOND_MICROS = 1_000_000;

  private Checker() {}

  public static Verdict checkHistory(History history) {
    return checkHistory(history, false);
  }

  /** With {@code allowsMoves}, a group may change its shard. */
  public static Verdict checkHistory(History history, boolean allowsMoves) {
    Verdict verdict = new Verdict();
    verdict.checkCondition(
        Promise.AVAILABILITY,
        history.completions().stream().anyMatch(Completion::isApplied),
        "no call was applied");
    for (int group : history.calls().stream().map(Call::group).distinct().sorted().toList()) {
      GroupHistory groupHistory = new GroupHistory(history, group);
      List<Delivery> groupStream = StreamChecker.checkStreams(groupHistory, allowsMoves, verdict);
      List<OrderChecker.AppliedWrite> writes =
          new OrderChecker(groupHistory, verdict).checkOrder(groupStream);
      Map<Long, Long> numbersByCallId =
          new AnswerChecker(groupHistory, verdict).checkAnswers(writes);
      groupHistory.subscribers.forEach(
          new DeliveryChecker(groupHistory, verdict, writes, numbersByCallId)::checkSubscriber);
      checkDeadlines(groupHistory, history.phases(), verdict);
      checkStalls(groupHistory, verdict);
    }
    return verdict;
  }

  /** An outage promises no deadline, but each client must resume once the group has. */
  private static void checkStalls(GroupHistory history, Verdict verdict) {
    Set<Long> servedSeconds = new HashSet<>();
    for (Call call : history.calls) {
      Completion result = history.findResult(call);
      if (result != null && result.returnMicros() - call.invokeMicros() <= DEADLINE_MICROS) {
        servedSeconds.add(call.invokeMicros() / SECOND_MICROS);
      }
    }
    for (Call call : history.calls) {
      Completion completion = history.findCompletion(call);
      if (completion != null) {
        long endSecond = completion.returnMicros() / SECOND_MICROS;
        int servedCount = 0;
        for (long second = call.invokeMicros() / SECOND_MICROS + 1;
            second < endSecond && servedCount < STALL_SECONDS;
            second++) {
          servedCount = servedSeconds.contains(second) ? servedCount + 1 : 0;
        }
        verdict.checkCondition(
            Promise.AVAILABILITY,
            servedCount < STALL_SECONDS,
            "a call stalled while its group served later ones",
            call,
            completion);
      }
    }
  }

  private static void checkDeadlines(GroupHistory history, List<Phase> phases, Verdict verdict) {
    for (Call call : history.calls) {
      if (isDeadlinePromised(call, phases)) {
        Completion result = history.findResult(call);
        verdict.checkCondition(
            Promise.DEADLINE,
            result != null && result.returnMicros() - call.invokeMicros() <= DEADLINE_MICROS,
            "a call failed or was late",
            call,
            String.valueOf(history.findCompletion(call)));
      }
    }
    for (Subscriber subscriber : history.subscribers) {
      for (Delivery delivery : subscriber.deliveries()) {
        Call call = history.findWrite(delivery);
        if (call != null && !subscriber.replay() && isDeadlinePromised(call, phases)) {
          verdict.checkCondition(
              Promise.DEADLINE,
              delivery.type() == Delivery.Type.EVENT
                  && delivery.receiveMicros() - call.invokeMicros() <= DEADLINE_MICROS,
              "an event was late",
              call,
              delivery);
        }
      }
    }
  }

  /** Returns whether the deadline is promised from the call's start until its deadline. */
  private static boolean isDeadlinePromised(Call call, List<Phase> phases) {
    return isDeadlinePromised(call.invokeMicros(), phases)
        && isDeadlinePromised(call.invokeMicros() + DEADLINE_MICROS, phases);
  }

  private static boolean isDeadlinePromised(long timeMicros, List<Phase> phases) {
    return phases.stream()
        .anyMatch(phase -> phase.deadlinePromised() && phase.containsTime(timeMicros));
  }
}
