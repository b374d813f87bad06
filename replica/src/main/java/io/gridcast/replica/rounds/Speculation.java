package io.gridcast.replica.rounds;

import io.gridcast.api.ClientId;
import io.gridcast.base.MalformedDataException;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.verified.Round;
import io.gridcast.replica.execution.verified.RowServer;
import io.gridcast.replica.execution.verified.WorkerMessages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The results that this member's worker has computed for the first calls of the queue. They survive
 * the split of a round and the worker's end, but only while each decision agrees with them.
 */
final class Speculation implements WorkerSupervisor.RunListener {
  /** A run ends with the call whose payload passes this size. Another continues it. */
  private static final int MAX_RUN_PAYLOAD_BYTES = 1 << 20;

  /** Bounds the writes that the worker must keep while one run continues another. */
  private static final int MAX_CONTINUED_BYTES = 2 << 20;

  /** A prediction may have ended the worker, and would end its successor too. */
  private static final long PREDICTION_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Receives what the calls cost. */
  interface Listener {
    void onWorkMeasured(ClientId sender, long workNanos);

    /** The worker has certainly ended during {@code call}. */
    void onCallFailed(Call call, String cause);
  }

  private final WorkerSupervisor supervisor;
  private final RowServer rowServer;
  private final RunningClock clock;
  private final Listener listener;

  /** The encoded effects of the queue's first calls. */
  private final List<byte[]> results = new ArrayList<>();

  /** The calls to which {@code results} belong. */
  private final List<Call> finishedCalls = new ArrayList<>();

  /** The calls of the worker's current run that have no result yet. */
  private final ArrayDeque<Call> runningCalls = new ArrayDeque<>();

  /** What the worker reported after the last of {@code results}. */
  private WorkerMessages.Status lastStatus = WorkerMessages.Status.READY;

  /** The first call of the current run that a throttle has refused since. */
  private long refusedNumber = Long.MAX_VALUE;

  private long generation;

  /** The worker of the last run. */
  private long workerNumber = -1;

  private long maxSentCallNumber;
  private boolean isRunning;

  /** Whether the overlay of the last run differs from the decided state plus {@code results}. */
  private boolean isOverlayStale;

  /** Whether the decided state has advanced under the overlay's undecided writes. */
  private boolean isPartlyDecided;

  private boolean isFirstRunningCallStarted;
  private long continuedBytes;
  private long predictionResumeNanos;
  private List<Call> interruptedCalls = List.of();
  private @Nullable String interruptionCause;

  /** The read for whose rows the worker and this replica wait. */
  private WorkerMessages.@Nullable Read unansweredRead;

  Speculation(
      WorkerSupervisor supervisor, RowServer rowServer, RunningClock clock, Listener listener) {
    this.supervisor = supervisor;
    this.rowServer = rowServer;
    this.clock = clock;
    this.listener = listener;
  }

  /** See {@link io.gridcast.replica.execution.verified.Rounds#getGeneration}. */
  void setGeneration(long newGeneration) {
    if (generation != newGeneration) {
      generation = newGeneration;
      discardResultsFrom(0);
    }
  }

  /** Removes the results of the decided calls, or all results if the decision differs. */
  void handleDecision(List<byte[]> decidedEffects) {
    for (int index = 0; index < decidedEffects.size(); index++) {
      if (index == results.size()
          || !Arrays.equals(results.get(index), decidedEffects.get(index))) {
        discardResultsFrom(0);
        return;
      }
    }
    removeResults(0, decidedEffects.size());
    isPartlyDecided = true;
  }

  /** Keeps the results before the first call of {@code sender} that a throttle refuses. */
  void discardFromRefusedCall(ClientId sender, long exemptNumber) {
    Predicate<Call> isRefused =
        call -> sender.equals(call.origin().sender()) && call.number() != exemptNumber;
    for (int index = 0; index < finishedCalls.size(); index++) {
      if (isRefused.test(finishedCalls.get(index))) {
        discardResultsFrom(index);
        return;
      }
    }
    refusedNumber =
        runningCalls.stream()
            .filter(isRefused)
            .mapToLong(Call::number)
            .reduce(refusedNumber, Math::min);
    if (lastStatus != WorkerMessages.Status.DAMAGED) {
      stopAtRefusedCall();
    }
  }

  /** Returns the effects that make up the round's result, or null if some are missing. */
  @Nullable List<byte[]> findResult(Round round) {
    long byteCount = 0;
    for (int count = 1; count <= results.size(); count++) {
      byteCount += results.get(count - 1).length;
      if (count == round.calls().size() || byteCount > Round.MAX_RESULT_BYTES) {
        return results.subList(0, count);
      }
    }
    // An acknowledgement of an earlier round would not block a member that started with this one.
    boolean endsRound =
        lastStatus == WorkerMessages.Status.DAMAGED
            || (lastStatus == WorkerMessages.Status.BLOCKED && !isPartlyDecided);
    return endsRound && !results.isEmpty() ? results : null;
  }

  /** Returns whether the worker is computing results that are still needed. */
  boolean isComputing() {
    return isRunning && hasValidOverlay();
  }

  /** Returns whether the current worker may have made {@code call}. */
  boolean hasSent(Call call) {
    return workerNumber == supervisor.getWorkerNumber() && maxSentCallNumber >= call.number();
  }

  /** Returns why the last worker ended, if it had {@code call} and reported no result for it. */
  @Nullable String findInterruptionCause(Call call) {
    return interruptedCalls.stream().anyMatch(other -> other.number() == call.number())
        ? interruptionCause
        : null;
  }

  /** Has the idle worker compute what {@link #findResult} lacks. */
  void startRun(Round round) {
    boolean canContinue =
        lastStatus == WorkerMessages.Status.READY && continuedBytes < MAX_CONTINUED_BYTES;
    WorkerMessages.Overlay overlay;
    if (!hasValidOverlay() || (!results.isEmpty() && !canContinue)) {
      overlay = WorkerMessages.Overlay.DISCARDED;
    } else {
      overlay =
          results.isEmpty() ? WorkerMessages.Overlay.DECIDED : WorkerMessages.Overlay.CONTINUED;
    }
    if (overlay != WorkerMessages.Overlay.CONTINUED) {
      removeResults(0, results.size());
      isPartlyDecided = false;
      continuedBytes = 0;
    }
    List<Call> calls = selectCalls(round);
    unansweredRead = null;
    runningCalls.clear();
    runningCalls.addAll(calls);
    long lastNumber = runningCalls.getLast().number();
    maxSentCallNumber = hasSent(runningCalls.getLast()) ? maxSentCallNumber : lastNumber;
    workerNumber = supervisor.getWorkerNumber();
    lastStatus = WorkerMessages.Status.READY;
    refusedNumber = Long.MAX_VALUE;
    isRunning = true;
    isOverlayStale = false;
    isFirstRunningCallStarted = calls.size() == 1;
    int maxResultBytes = Round.MAX_RESULT_BYTES;
    for (byte[] effects : results) {
      maxResultBytes -= effects.length;
    }
    boolean mayPredict = clock.getNanos() >= predictionResumeNanos;
    supervisor.startRun(
        new WorkerMessages.Run(overlay, mayPredict, round.limits(), maxResultBytes, calls), this);
  }

  @Override
  public WorkerMessages.@Nullable Rows onReport(WorkerMessages.Report report) {
    if (report.results().size() > runningCalls.size()) {
      throw new MalformedDataException(
          "resultCount=" + report.results().size() + " exceeds callCount=" + runningCalls.size());
    }
    for (WorkerMessages.Result result : report.results()) {
      isFirstRunningCallStarted = false;
      stopAtRefusedCall();
      Call call = runningCalls.remove();
      chargeWork(call, result.workNanos());
      addResult(call, result.effects());
    }
    if (report.status() != WorkerMessages.Status.DAMAGED) {
      stopAtRefusedCall();
    }
    lastStatus = isOverlayStale ? lastStatus : report.status();
    switch (report.status()) {
      case READING -> {
        return answerRead(report.read());
      }
      case CALLING -> isFirstRunningCallStarted = true;
      case PREDICTING, DAMAGED -> {}
      case DAMAGED_WITHOUT_RESULT -> pausePredictions();
      case READY, BLOCKED -> isRunning = false;
    }
    return null;
  }

  @Override
  public WorkerMessages.@Nullable Rows pollAnswer() {
    return unansweredRead == null ? null : answerRead(unansweredRead);
  }

  @Override
  public void onWorkerLost(String cause) {
    interruptedCalls = List.copyOf(runningCalls);
    interruptionCause = cause;
    Call call = runningCalls.peek();
    if (call != null && isFirstRunningCallStarted) {
      listener.onCallFailed(call, cause);
    } else {
      pausePredictions();
    }
  }

  private void addResult(Call call, byte[] effects) {
    if (continuedBytes > MAX_CONTINUED_BYTES + Round.MAX_RESULT_BYTES) {
      throw new MalformedDataException(
          "resultBytes=" + continuedBytes + " exceeds the run's limit");
    }
    continuedBytes += effects.length;
    if (!isOverlayStale) {
      results.add(effects);
      finishedCalls.add(call);
    }
  }

  private WorkerMessages.@Nullable Rows answerRead(WorkerMessages.Read read) {
    unansweredRead = null;
    if (isPartlyDecided && read.namesEvents()) {
      discardResultsFrom(0); // The stored events may no longer match the overlay's count of them.
    }
    if (isOverlayStale) {
      return WorkerMessages.Rows.CANCELLATION;
    }
    long startNanos = rowServer.getWorkNanos();
    WorkerMessages.Rows answer = rowServer.answerRead(read);
    unansweredRead = answer == null ? read : null;
    if (!read.isPrefetch()) {
      chargeWork(runningCalls.peek(), rowServer.getWorkNanos() - startNanos);
    }
    return answer;
  }

  private List<Call> selectCalls(Round round) {
    int endIndex = results.size();
    for (int byteCount = 0;
        endIndex < round.calls().size() && byteCount < MAX_RUN_PAYLOAD_BYTES; ) {
      byteCount += round.calls().get(endIndex++).payload().length;
    }
    return round.calls().subList(results.size(), endIndex);
  }

  private void chargeWork(@Nullable Call call, long workNanos) {
    ClientId sender = call == null ? null : call.origin().sender();
    if (sender != null && workNanos > 0) {
      listener.onWorkMeasured(sender, Math.min(workNanos, WorkerSupervisor.CALL_TIMEOUT_NANOS));
    }
  }

  private boolean hasValidOverlay() {
    return !isOverlayStale && workerNumber == supervisor.getWorkerNumber();
  }

  private void stopAtRefusedCall() {
    Call next = runningCalls.peek();
    if (next != null && next.number() >= refusedNumber) {
      discardResultsFrom(results.size());
    }
  }

  private void discardResultsFrom(int index) {
    removeResults(index, results.size());
    lastStatus = WorkerMessages.Status.READY;
    isOverlayStale = true;
  }

  private void removeResults(int fromIndex, int toIndex) {
    results.subList(fromIndex, toIndex).clear();
    finishedCalls.subList(fromIndex, toIndex).clear();
  }

  private void pausePredictions() {
    predictionResumeNanos = clock.getNanos() + PREDICTION_PAUSE_NANOS;
  }
}
