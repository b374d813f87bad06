package io.gridcast.cli.grid;

import io.gridcast.client.GroupClient;
import io.gridcast.client.Result;
import io.gridcast.client.StreamCursor;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  /** {@code failureAction} runs when an acknowledgement has failed for a permanent cause. */
  WatchAcknowledger(GroupClient group, Runnable failureAction) {
    this.group = group;
    this.failureAction = failureAction;
  }

  /** Acknowledges what the run that saved {@code start} may have printed last. */
  void acknowledgeEarlier(StreamCursor start) {
    if (start.firstSequence() < start.nextSequence()) {
      addCall(() -> group.acknowledge(start));
    }
  }

  void acknowledgeEvents(List<Event> events) {
    for (int index = 0; index < events.size(); index += Acknowledgement.MAX_EVENTS) {
      List<Event> part =
          events.subList(index, Math.min(events.size(), index + Acknowledgement.MAX_EVENTS));
      addCall(() -> group.acknowledge(part));
    }
  }

  /** Ends the retries, and returns a future for the outcome of all acknowledgements. */
  CompletableFuture<Void> finishCalls() {
    isFinishing = true;
    return completion;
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
