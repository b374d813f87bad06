package io.gridcast.client.internal.stream;

import io.gridcast.client.GroupClient;
import io.gridcast.client.OutboxObserver;
import io.gridcast.client.OutcomeUnknownException;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.WithdrawalCheck;
import io.gridcast.client.internal.stream.RangeAcknowledger.Range;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a client's outbox listeners have been given, which tells the event that a message means by a
 * number. It is thread-safe.
 */
public final class OutboxBinding {
  /** The position after the event of the last call. */
  public record Position(StreamCursor cursor, int historyNumber) {
    public SendOptions bindOptions(SendOptions options) {
      return options.withHistoryId(cursor.historyId()).withHistoryNumber(historyNumber);
    }
  }

  /** An outbox's capacity, and as many events again whose removal is not yet confirmed. */
  private static final int MAX_DELIVERED_CHECKSUMS = 2 * Acknowledgement.MAX_EVENTS;

  private final OutboxObservers observers;
  private volatile @Nullable Position position;

  // Guarded by this. Listeners were given these numbers in earlier histories, and no
  // acknowledgement of them has succeeded.
  private final SequenceSet staleSequences = new SequenceSet();

  // Guarded by this, and for the current history.
  private final SequenceSet unacknowledgedSequences = new SequenceSet();
  private final NavigableMap<Long, Integer> deliveredChecksums = new TreeMap<>();
  private long startBranchId;
  private long requestedSequence;
  private CompletableFuture<?> lastRequest = CompletableFuture.completedFuture(null);

  /** The checksums of all delivered events above {@code unknownSequence}, until they are sent. */
  private final NavigableMap<Long, Integer> checksums = new TreeMap<>();

  private long unknownSequence;

  public OutboxBinding(OutboxObservers observers) {
    this.observers = observers;
  }

  /** Returns null before the first listener's start. */
  public @Nullable Position findPosition() {
    return position;
  }

  public <T extends OutboxObserver> T getObserver(Class<T> type, Supplier<T> factory) {
    return observers.getObserver(type, factory);
  }

  public List<WithdrawalCheck> createWithdrawalChecks(GroupClient client) {
    return observers.createWithdrawalChecks(client);
  }

  synchronized void startAt(StreamCursor cursor, int historyNumber) {
    Position previous = position;
    if (previous != null && previous.historyNumber != historyNumber) {
      unacknowledgedSequences.moveSequencesTo(staleSequences);
      deliveredChecksums.clear();
    }
    startBranchId = cursor.lastEntry().branchId();
    requestedSequence = 0;
    lastRequest = CompletableFuture.completedFuture(null);
    checksums.clear();
    unknownSequence = cursor.nextSequence() - 1;
    position = new Position(cursor, historyNumber);
  }

  /**
   * Passes the events that the calling thread means by {@code sequence} to {@code submitter}, which
   * must not block. A call that follows another names only the further events.
   */
  public synchronized CompletableFuture<Result> resolveSequence(
      long sequence, BiFunction<Range, SendOptions, CompletableFuture<Result>> submitter) {
    Position current = position;
    SendOptions options =
        current == null
            ? SendOptions.DEFAULT.withHistoryNumber(1)
            : current.bindOptions(SendOptions.DEFAULT);
    if (!observers.isInCall() && staleSequences.containsSequence(sequence)) {
      return submitter.apply(
          Range.createUnverified(sequence, "the listener was given it before the change"), options);
    }
    if (current == null || sequence >= current.cursor.nextSequence()) {
      return submitter.apply(
          Range.createUnverified(sequence, "no outbox listener of this client has reached it"),
          options);
    }
    StreamCursor cursor = current.cursor;
    Range whole =
        Range.createHandled(
            cursor.withPosition(sequence + 1, cursor.maxPreviousMicros()).withFirstSequence(1));
    NavigableMap<Long, Integer> unsent = checksums.headMap(sequence, true);
    CompletableFuture<Result> request;
    if (unsent.isEmpty() || requestedSequence < unknownSequence) {
      request = submitter.apply(whole, options);
    } else {
      Acknowledgement further =
          new Acknowledgement(
              unsent.firstKey(),
              unsent.lastKey(),
              Acknowledgement.ANY_TIMESTAMP,
              List.copyOf(unsent.values()));
      CompletableFuture<?> previous = lastRequest;
      request =
          submitter
              .apply(new Range(further, lease -> null), options)
              .thenCompose(
                  result ->
                      completePrevious(previous, result, () -> submitter.apply(whole, options)));
    }
    unsent.clear();
    boolean isHighest = sequence >= requestedSequence;
    requestedSequence = Math.max(requestedSequence, sequence);
    unknownSequence = Math.max(unknownSequence, sequence);
    CompletableFuture<Result> recorded =
        request.thenApply(
            result -> {
              confirmSequence(current, sequence);
              return result;
            });
    if (isHighest) { // The next call depends on all events through requestedSequence.
      lastRequest = recorded;
    }
    return recorded;
  }

  /** Returns {@code result} once {@code previous} has succeeded, or else its {@code repetition}. */
  private static CompletableFuture<Result> completePrevious(
      CompletableFuture<?> previous,
      Result result,
      Supplier<CompletableFuture<Result>> repetition) {
    return previous
        .thenApply(unused -> result)
        .exceptionallyCompose(
            unused ->
                repetition
                    .get()
                    .exceptionally(
                        failure -> {
                          throw new OutcomeUnknownException(
                              "outcome unknown: earlier events may remain: "
                                  + failure.getMessage());
                        }));
  }

  private synchronized void confirmSequence(Position origin, long sequence) {
    if (origin.historyNumber == Objects.requireNonNull(position).historyNumber) {
      unacknowledgedSequences.removeRange(1, sequence);
    }
  }

  /** Names {@code events} as they were delivered. */
  public Acknowledgement createAcknowledgement(List<Event> events) {
    return Acknowledgement.createExact(events, observers::getChecksum);
  }

  /** Records that the acknowledgement of {@code events} has committed with {@code result}. */
  public synchronized void confirmEvents(List<Event> events, Result result) {
    if (isCurrentHistory(result)) {
      for (Event event : events) {
        // An event of an earlier history has another checksum.
        if (deliveredChecksums.remove(event.sequence(), observers.getChecksum(event))) {
          unacknowledgedSequences.removeRange(event.sequence(), event.sequence());
        }
      }
    }
  }

  /** Records that the acknowledgement of {@code cursor} has committed with {@code result}. */
  public synchronized void confirmCursor(StreamCursor cursor, Result result) {
    // A withdrawn cursor succeeds too, if it covers no event.
    long branchId = cursor.lastEntry().branchId();
    if (isCurrentHistory(result)
        && (branchId == startBranchId || branchId == result.position().branchId())) {
      unacknowledgedSequences.removeRange(cursor.firstSequence(), cursor.nextSequence() - 1);
    }
  }

  private boolean isCurrentHistory(Result result) {
    Position current = position;
    return current != null && current.historyNumber == result.position().historyNumber();
  }

  /** Runs the listener's {@code call} for {@code event}. */
  void runCall(Event event, Runnable call) {
    synchronized (this) {
      Position previous = Objects.requireNonNull(position);
      position = new Position(previous.cursor.advancePast(event), previous.historyNumber);
      unacknowledgedSequences.addRange(event.sequence(), event.sequence());
      int checksum = observers.getChecksum(event);
      deliveredChecksums.put(event.sequence(), checksum);
      if (deliveredChecksums.size() > MAX_DELIVERED_CHECKSUMS) {
        deliveredChecksums.pollFirstEntry();
      }
      checksums.put(event.sequence(), checksum);
      if (checksums.size() > Acknowledgement.MAX_EVENTS) {
        unknownSequence = checksums.pollFirstEntry().getKey();
      }
    }
    observers.runCall(event, call);
  }
}
