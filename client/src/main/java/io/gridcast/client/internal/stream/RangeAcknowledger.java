package io.gridcast.client.internal.stream;

import io.gridcast.base.Decoder;
import io.gridcast.client.BranchPosition;
import io.gridcast.client.GridcastException;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.Result;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.internal.Operations;
import io.gridcast.client.internal.lease.BranchTable;
import io.gridcast.client.internal.lease.Lease;
import io.gridcast.client.internal.lease.ReleasedPositions;
import io.gridcast.client.internal.request.Completions;
import io.gridcast.client.internal.request.MessageBudget;
import io.gridcast.client.internal.request.PendingMessage;
import io.gridcast.client.internal.request.RequestPipeline;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledges a range of outbox events by their checksums, which it reads first. A replay would
 * apply a logged range to whatever events then have its numbers. Loop thread only.
 */
public final class RangeAcknowledger implements ResultListener {
  /**
   * The events to acknowledge.
   *
   * @param check returns why the numbers of {@code events} may name other events than the caller
   *     saw, or null
   */
  public record Range(Acknowledgement events, Function<Lease, @Nullable GridcastException> check) {
    /** Returns the events that {@code cursor} counts as handled. */
    public static Range createHandled(StreamCursor cursor) {
      long maxMicros = cursor.maxPreviousMicros();
      return new Range(
          new Acknowledgement(
              cursor.firstSequence(),
              cursor.nextSequence() - 1,
              maxMicros == StreamCursor.NO_TIMESTAMP ? Acknowledgement.ANY_TIMESTAMP : maxMicros,
              List.of()),
          lease ->
              isCurrent(cursor.lastEntry(), lease)
                  ? null
                  : new HistoryChangedException(cursor.historyId()));
    }

    private static boolean isCurrent(BranchPosition entry, Lease lease) {
      BranchTable branches = lease.getBranches();
      return branches.containsCurrentPosition(entry)
          && !ReleasedPositions.isAhead(entry, branches.forks(), lease.getCommittedEntry());
    }

    /** Returns the events through {@code sequence}, of which the group must have none. */
    static Range createUnverified(long sequence, String reason) {
      return new Range(
          Acknowledgement.createCumulative(sequence),
          lease ->
              new HistoryChangedException(
                  "sequence="
                      + sequence
                      + " may count in another history, since "
                      + reason
                      + "; acknowledge the events or a cursor"));
    }

    /** Returns whether it needs no read. */
    public boolean isExact() {
      return !events.checksums().isEmpty();
    }

    public Operation createRead() {
      return Operations.createChecksumRead(events);
    }
  }

  private final Range range;
  private final PendingMessage placeholder;
  private final Lease lease;
  private final RequestPipeline pipeline;
  private final Completions completions;
  private final MessageBudget budget;

  /** {@code placeholder} keeps the acknowledgement's position among the client's messages. */
  public RangeAcknowledger(
      Range range,
      PendingMessage placeholder,
      Lease lease,
      RequestPipeline pipeline,
      Completions completions,
      MessageBudget budget) {
    this.range = range;
    this.placeholder = placeholder;
    this.lease = lease;
    this.pipeline = pipeline;
    this.completions = completions;
    this.budget = budget;
  }

  @Override
  public void onResult(Result result) {
    List<Integer> checksums = new ArrayList<>();
    for (Decoder value = new Decoder(result.value()); value.getRemaining() >= Integer.BYTES; ) {
      checksums.add(value.getInt());
    }
    GridcastException failure = range.check().apply(lease);
    if (checksums.isEmpty()) {
      pipeline.replaceMessage(placeholder, null);
      completions.completeMessage(placeholder, result);
    } else if (failure != null) {
      onFailure(failure);
    } else if (!placeholder.isCompleted) {
      Acknowledgement events = range.events();
      Operation exact =
          Operations.createAcknowledge(
              new Acknowledgement(
                  events.firstSequence(),
                  events.lastSequence(),
                  Acknowledgement.ANY_TIMESTAMP,
                  checksums));
      budget.release(placeholder.operation);
      budget.reserve(exact);
      pipeline.replaceMessage(placeholder, placeholder.withOperation(exact, placeholder.listener));
    }
  }

  @Override
  public void onFailure(GridcastException failure) {
    pipeline.replaceMessage(placeholder, null);
    completions.failMessage(placeholder, failure);
  }
}
