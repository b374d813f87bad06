package io.gridcast.audit.check;

import io.gridcast.audit.history.Call;
import io.gridcast.audit.history.Completion;
import io.gridcast.audit.history.Delivery;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Matches the group stream with the calls, and checks its order against theirs. */
final class OrderChecker {
  static final int OUTBOX_CAPACITY = 256;

  /** A write and its event in the group stream. */
  record AppliedWrite(Call call, Delivery event) {
    /** The recorder gives a command the same lifetime after its commit as it has to commit. */
    long computeCommandExpiry() {
      return event.timestampMicros() + call.expiryMicros() - call.invokeMicros();
    }
  }

  private final GroupHistory history;
  private final Verdict verdict;
  private final Map<Long, AppliedWrite> writesById = new LinkedHashMap<>();

  OrderChecker(GroupHistory history, Verdict verdict) {
    this.history = history;
    this.verdict = verdict;
  }

  /** Returns the applied writes in the agreed order. */
  List<AppliedWrite> checkOrder(List<Delivery> groupStream) {
    groupStream.stream().filter(Delivery::isMessage).forEach(this::matchEvent);
    history.calls.forEach(this::checkOutcome);
    checkSessionOrder();
    checkRealTimeOrder();
    return List.copyOf(writesById.values());
  }

  private void matchEvent(Delivery event) {
    Call call = history.findWrite(event);
    verdict.checkCondition(
        Promise.NO_FORGERY,
        call != null && call.client().equals(event.sender()),
        "the sender made no such call",
        event);
    if (call != null) {
      verdict.checkCondition(
          Promise.NO_DUPLICATE,
          writesById.putIfAbsent(call.id(), new AppliedWrite(call, event)) == null,
          "a call was applied twice",
          call,
          event);
      checkExpiry(call, event.timestampMicros());
    }
  }

  private void checkOutcome(Call call) {
    Completion completion = history.findCompletion(call);
    verdict.checkCondition(
        Promise.AVAILABILITY, completion != null, "a call never completed", call);
    if (completion == null) {
      return;
    }
    AppliedWrite write = writesById.get(call.id());
    if (completion.outcome() == Completion.Outcome.NOT_APPLIED) {
      // Every call of the recorder is valid, so the group may reject only for a full outbox.
      boolean rejected =
          Set.of("RejectedException", "RevokedException", "HistoryChangedException")
              .contains(completion.error());
      verdict.checkCondition(
          Promise.RIGHT_ANSWER,
          write == null && (!rejected || mayFindOutboxFull(call, completion)),
          "a refusal is wrong",
          call,
          completion);
    } else if (completion.isApplied() && call.kind().isQuery()) {
      checkExpiry(call, completion.timestampMicros());
    } else if (completion.isApplied()) {
      verdict.checkCondition(
          Promise.NO_LOSS,
          write != null,
          "an acknowledged write is not in the order",
          call,
          completion);
      if (write != null) {
        verdict.checkCondition(
            Promise.ONE_ORDER,
            write.event.logIndex() == completion.logIndex()
                && write.event.timestampMicros() == completion.timestampMicros(),
            "the sender and the subscribers got different positions",
            completion,
            write);
      }
    }
  }

  /** Only commands that have not expired count toward the capacity of an outbox. */
  private boolean mayFindOutboxFull(Call call, Completion rejection) {
    return call.kind() == Call.Kind.COMMAND
        && writesById.values().stream()
                .filter(
                    write ->
                        write.call.kind() == Call.Kind.COMMAND
                            && write.call.substation() == call.substation())
                .filter(write -> write.event.logIndex() <= rejection.logIndex())
                .filter(write -> write.computeCommandExpiry() >= rejection.timestampMicros())
                .count()
            >= OUTBOX_CAPACITY;
  }

  private void checkExpiry(Call call, long timestampMicros) {
    verdict.checkCondition(
        Promise.EXPIRY,
        timestampMicros <= call.expiryMicros() + Checker.CLOCK_TOLERANCE_MICROS,
        "a call was applied after its expiry",
        call,
        timestampMicros);
  }

  private void checkSessionOrder() {
    Map<String, Long> lastLogIndexes = new HashMap<>();
    Map<String, Long> lastSequences = new HashMap<>();
    for (Call call : history.calls) {
      long logIndex = findLogIndex(call);
      if (logIndex > 0) {
        verdict.checkCondition(
            Promise.SESSION_ORDER,
            lastLogIndexes.merge(call.client(), logIndex, Math::max) == logIndex,
            "an earlier call of the client has a greater logIndex",
            call,
            logIndex);
      }
      AppliedWrite write = writesById.get(call.id());
      if (write != null) {
        long sequence = write.event.sequence();
        verdict.checkCondition(
            Promise.SESSION_ORDER,
            lastSequences.merge(call.client(), sequence, Math::max) == sequence,
            "an earlier write of the client follows in the stream",
            write);
      }
    }
  }

  /**
   * A call cannot share a batch with one that completed before it began, so the order is strict.
   */
  private void checkRealTimeOrder() {
    Deque<Completion> results =
        new ArrayDeque<>(
            history.calls.stream()
                .map(history::findResult)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(Completion::returnMicros))
                .toList());
    long completedLogIndex = 0;
    for (Call call : history.calls) {
      while (!results.isEmpty() && results.getFirst().returnMicros() < call.invokeMicros()) {
        completedLogIndex = Math.max(completedLogIndex, results.removeFirst().logIndex());
      }
      long logIndex = findLogIndex(call);
      if (logIndex > 0) {
        verdict.checkCondition(
            Promise.REAL_TIME_ORDER,
            logIndex > completedLogIndex,
            "a call does not follow one that had completed",
            call,
            logIndex,
            completedLogIndex);
      }
    }
  }

  /** Returns 0 for a call that is not known to have been applied. */
  private long findLogIndex(Call call) {
    Completion result = history.findResult(call);
    AppliedWrite write = writesById.get(call.id());
    return result != null ? result.logIndex() : write != null ? write.event.logIndex() : 0;
  }
}
