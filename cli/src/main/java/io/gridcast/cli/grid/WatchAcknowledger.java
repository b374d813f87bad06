package io.gridcast.cli.grid;

import io.gridcast.client.GroupClient;
import io.gridcast.client.Result;
import io.gridcast.client.StreamCursor;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * Acknowledges the events that {@code watch} has printed. It never blocks, so an outage delays
 * neither the cursor nor a shutdown.
 */
final class WatchAcknowledger {
  private final GroupClient group;
  private final Runnable failureAction;
  private CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
  private volatile boolean isFinishing;

  /** The runs before a skipped event whose acknowledgements may not have committed. */
  private final Queue<CursorFile.Range> unconfirmedRanges;

  /** {@code failureAction} runs when an acknowledgement has failed for a permanent cause. */
  WatchAcknowledger(GroupClient group, List<CursorFile.Range> savedRanges, Runnable failureAction) {
    this.unconfirmedRanges = new ConcurrentLinkedQueue<>(savedRanges);
    this.group = group;
    this.failureAction = failureAction;
  }

  /** Acknowledges what the run that saved {@code start} may have printed last. */
  void acknowledgeEarlier(StreamCursor start) {
    List<CursorFile.Range> ranges = new ArrayList<>(unconfirmedRanges);
    ranges.add(CursorFile.Range.createHandled(start));
    for (CursorFile.Range range : ranges) {
      if (!range.isEmpty()) {
        StreamCursor handled =
            start
                .withPosition(range.nextSequence(), start.maxPreviousMicros())
                .withFirstSequence(range.firstSequence());
        addCall(() -> group.acknowledge(handled));
      }
    }
    confirmOnCompletion(ranges);
  }

  List<CursorFile.Range> getUnconfirmedRanges() {
    return List.copyOf(unconfirmedRanges);
  }

  /** The events of {@code closedRanges} are among those of this and earlier calls. */
  void acknowledgeEvents(List<Event> events, List<CursorFile.Range> closedRanges) {
    for (int index = 0; index < events.size(); index += Acknowledgement.MAX_EVENTS) {
      List<Event> part =
          events.subList(index, Math.min(events.size(), index + Acknowledgement.MAX_EVENTS));
      addCall(() -> group.acknowledge(part));
    }
    unconfirmedRanges.addAll(closedRanges);
    confirmOnCompletion(closedRanges);
  }

  /** Ends the retries, and returns a future for the outcome of all acknowledgements. */
  CompletableFuture<Void> finishCalls() {
    isFinishing = true;
    return completion;
  }

  private void confirmOnCompletion(List<CursorFile.Range> ranges) {
    completion = completion.thenRun(() -> unconfirmedRanges.removeAll(ranges));
  }

  private void addCall(Supplier<CompletableFuture<Result>> call) {
    completion = CompletableFuture.allOf(completion, callUntilAnswered(call));
  }

  private CompletableFuture<Result> callUntilAnswered(Supplier<CompletableFuture<Result>> call) {
    return call.get()
        .exceptionallyCompose(
            failure -> {
              if (!isFinishing && Connection.isTransient(failure)) {
                return callUntilAnswered(call);
              }
              failureAction.run();
              return CompletableFuture.failedFuture(failure);
            });
  }
}
