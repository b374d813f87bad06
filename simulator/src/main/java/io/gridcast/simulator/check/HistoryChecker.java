package io.gridcast.simulator.check;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Message;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.StreamId;
import io.gridcast.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks one group's application history. The first correct replica to reach a position defines it,
 * provided that an in-memory reference computes the same result. Every other replica, and every
 * result that a client accepts, must agree with it.
 */
public final class HistoryChecker {
  private final Scheduler scheduler;
  private final ReferenceState reference = new ReferenceState();
  private final List<Execution> history = new ArrayList<>();
  private final List<Runnable> undoActions = new ArrayList<>();
  private final Map<Long, Submission> submissions = new HashMap<>();
  private final Map<Sender, Long> lastAppliedIds = new HashMap<>();
  private final List<StreamChecker> streamCheckers = new ArrayList<>();
  private final Set<ClientId> hostileClients = new HashSet<>();

  /** The results of updates that workers have computed, decided or not. */
  private final Set<Digest> computedResults = new HashSet<>();

  private long acknowledgedLogIndex;
  private int acknowledgedCount;

  /** One run of a client's process. Messages are ordered within a run only. */
  public record Sender(ClientId client, int startCount) {}

  /** A message of a correct client. */
  public static final class Submission {
    private final Sender sender;
    private final long id;
    private final Operation operation;
    private long minLogIndex;
    private @Nullable Execution execution;
    private boolean isReportedUnapplied;

    /** The entry at which the group refused it without a call, or 0. */
    private long refusalIndex;

    private Submission(Sender sender, long id, Operation operation, long minLogIndex) {
      this.sender = sender;
      this.id = id;
      this.operation = operation;
      this.minLogIndex = minLogIndex;
    }

    public Operation getOperation() {
      return operation;
    }

    @Override
    public String toString() {
      return operation.kind() + " id=" + id + " of " + sender.client;
    }
  }

  public HistoryChecker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the state machine for one incarnation. Its calls count while it is correct. */
  public ObservedStateMachine createStateMachine(String replicaName, BooleanSupplier isCorrect) {
    return new ObservedStateMachine(this, replicaName, isCorrect);
  }

  /** Exempts the messages of {@code client} from the integrity check. */
  public void addHostileClient(ClientId client) {
    hostileClients.add(client);
  }

  /** Returns the number of messages whose result a client has accepted. */
  public int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  public boolean hasPendingTimer() {
    return reference.hasPendingTimer();
  }

  /** Returns the timers whose calls were applied or rejected, in their order. */
  public List<DueTimer> listFiredTimers() {
    return history.stream().map(Execution::timer).filter(Objects::nonNull).toList();
  }

  public Submission createSubmission(
      Sender sender, Operation.Kind kind, TestMessage.Action action, int key, byte[] padding) {
    long id = submissions.size() + 1L;
    Operation operation = new Operation(kind, new TestMessage(action, id, key, padding).encode());
    Submission submission = new Submission(sender, id, operation, acknowledgedLogIndex);
    submissions.put(id, submission);
    return submission;
  }

  /** Checks a result that a client accepted. {@code result} is null for a rejection. */
  public void checkResult(Submission submission, long logIndex, byte @Nullable [] result) {
    Execution execution = submission.execution;
    if (execution == null
        || execution.logIndex() != logIndex
        || !Arrays.equals(execution.result(), result)) {
      boolean isSpeculative = result != null && wasComputed(result);
      throw (isSpeculative ? Invariant.FINALITY : Invariant.RIGHT_ANSWERS)
          .createViolation(
              "for %s the client accepted logIndex=%d result=%s, but correct members computed %s",
              submission,
              logIndex,
              result == null ? "error" : HexFormat.of().formatHex(result),
              execution);
    }
    if (logIndex <= submission.minLogIndex) {
      throw Invariant.DURABILITY.createViolation(
          "%s is at logIndex=%d, but was submitted after logIndex=%d was acknowledged",
          submission, logIndex, submission.minLogIndex);
    }
    acknowledgedLogIndex = Math.max(acknowledgedLogIndex, logIndex);
    acknowledgedCount++;
  }

  public void recordComputedResult(byte[] result) {
    computedResults.add(Digest.compute(result));
  }

  /** Checks a correct replica's rejection of {@code message} by a timeout. */
  void checkTimeout(Message message) {
    Submission submission = findSubmission(message.payload());
    if (submission != null
        && submission.execution != null
        && submission.sender.client.equals(message.sender())) {
      throw Invariant.FINALITY.createViolation(
          "%s was rejected by a timeout, but had been decided as %s",
          submission, submission.execution);
    }
  }

  boolean wasComputed(byte[] result) {
    return computedResults.contains(Digest.compute(result));
  }

  /** Checks a rejection at {@code logIndex} whose reason says that the message was not applied. */
  public void checkRefusal(Submission submission, long logIndex) {
    submission.refusalIndex = logIndex;
    checkUnapplied(submission);
  }

  /** Checks a client's report that the message has not been applied and never will be. */
  public void checkUnapplied(Submission submission) {
    submission.isReportedUnapplied = true;
    if (submission.execution != null) {
      throw Invariant.RIGHT_ANSWERS.createViolation(
          "%s was reported as not applied, but ran as %s", submission, submission.execution);
    }
  }

  /** Withdraws the executions after {@code keptIndex}, which an operator has given up. */
  public void truncateHistory(long keptIndex) {
    for (int position = findPosition(keptIndex + 1); history.size() > position; ) {
      history.remove(history.size() - 1);
      undoActions.remove(undoActions.size() - 1).run();
    }
    streamCheckers.forEach(StreamChecker::recordTruncation);
    acknowledgedLogIndex = Math.min(acknowledgedLogIndex, keptIndex);
    lastAppliedIds.clear();
    for (Submission submission : submissions.values()) {
      submission.isReportedUnapplied &= submission.refusalIndex <= keptIndex;
      submission.minLogIndex = Math.min(submission.minLogIndex, keptIndex);
      if (submission.execution != null && submission.execution.logIndex() > keptIndex) {
        submission.execution = null;
      } else if (submission.execution != null) {
        lastAppliedIds.merge(submission.sender, submission.id, Math::max);
      }
    }
  }

  /** Returns the checker for a subscription of {@code client} that starts with the first event. */
  public StreamChecker createStreamChecker(ClientId client, StreamId stream) {
    StreamChecker checker =
        switch (stream) {
          case OUTBOX -> new StreamChecker(client + " outbox", reference.getStream(client), true);
          case ROLE ->
              new StreamChecker(client + " role stream", reference.getStream(client.role()), false);
          case GROUP ->
              new StreamChecker(
                  client + " group stream", reference.getStream(StreamId.GROUP), false);
        };
    streamCheckers.add(checker);
    return checker;
  }

  /**
   * Ends the run in the next step. A replica turns whatever its application throws into a reply.
   */
  void deferViolation(InvariantViolation violation) {
    scheduler.scheduleAfter(
        0,
        () -> {
          throw violation;
        });
  }

  int getLength() {
    return history.size();
  }

  /** Returns the position of the first execution at or after {@code logIndex}. */
  int findPosition(long logIndex) {
    int position = history.size();
    while (position > 0 && history.get(position - 1).logIndex() >= logIndex) {
      position--;
    }
    return position;
  }

  void checkExecution(
      String replicaName,
      int position,
      Execution execution,
      Function<Transaction, byte[]> call,
      List<Boolean> sendResults) {
    if (position < history.size()) {
      if (!history.get(position).isSameAs(execution)) {
        boolean isWithdrawal =
            !computedResults.isEmpty() && history.get(position).logIndex() <= acknowledgedLogIndex;
        throw (isWithdrawal ? Invariant.FINALITY : Invariant.AGREEMENT)
            .createViolation(
                "at position=%d %s ran %s, but another replica ran %s",
                position, replicaName, execution, history.get(position));
      }
      return;
    }
    DueTimer timer = execution.timer();
    if (timer != null
        && (!reference.isTimerPending(timer) || timer.timestampMicros() < timer.dueMicros())) {
      throw Invariant.INTEGRITY.createViolation(
          "%s fired %s early, twice or after its cancellation", replicaName, execution);
    }
    if (!Arrays.equals(reference.runCall(call, sendResults), execution.result())) {
      throw Invariant.DURABILITY.createViolation(
          "%s ran %s on a state that differs from the history before it", replicaName, execution);
    }
    history.add(execution);
    Message message = execution.message();
    if (message != null && !hostileClients.contains(message.sender())) {
      checkIntegrity(message, execution);
    }
    if (timer != null) {
      if (execution.result() == null) {
        reference.cancelTimer(timer.key());
      }
    } else if (message == null || (!execution.isQuery() && execution.result() != null)) {
      reference.appendEvent(
          StreamId.GROUP,
          new ReferenceState.EmittedEvent(
              message == null ? new byte[0] : message.payload(), Transaction.NO_EXPIRY));
    }
    undoActions.add(reference.captureUndo());
  }

  private void checkIntegrity(Message message, Execution execution) {
    Submission submission = findSubmission(message.payload());
    if (submission == null
        || !submission.sender.client.equals(message.sender())
        || (submission.operation.kind() == Operation.Kind.QUERY) != execution.isQuery()
        || !Arrays.equals(submission.operation.payload(), message.payload())) {
      throw Invariant.INTEGRITY.createViolation("%s was never submitted by its sender", execution);
    }
    if (submission.execution != null) {
      throw Invariant.INTEGRITY.createViolation(
          "%s ran as %s and again as %s", submission, submission.execution, execution);
    }
    if (submission.isReportedUnapplied) {
      throw Invariant.RIGHT_ANSWERS.createViolation(
          "%s was reported as not applied, then ran as %s", submission, execution);
    }
    Long previousId = lastAppliedIds.put(submission.sender, submission.id);
    if (previousId != null && previousId > submission.id) {
      throw Invariant.INTEGRITY.createViolation(
          "%s ran after its client's later id=%d", submission, previousId);
    }
    submission.execution = execution;
  }

  private @Nullable Submission findSubmission(byte[] payload) {
    try {
      return submissions.get(TestMessage.decode(payload).id());
    } catch (MalformedDataException forged) {
      return null;
    }
  }
}
