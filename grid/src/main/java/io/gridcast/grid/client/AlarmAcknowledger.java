package io.gridcast.grid.client;

import io.gridcast.client.RejectedException;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Acknowledges alarms of several substations at once. Each succeeds or fails by itself. */
public final class AlarmAcknowledger {
  /** Bounds the messages that one call queues, each of which must commit within the timeout. */
  public static final int MAX_BATCH_SIZE = 1024;

  private final FleetClient fleet;

  public AlarmAcknowledger(FleetClient fleet) {
    this.fleet = fleet;
  }

  /** Blocks until all have ended, and returns their completed futures in the same order. */
  public List<CompletableFuture<AlarmEntry>> acknowledgeAlarms(List<AlarmAcknowledgement> updates) {
    if (updates.size() > MAX_BATCH_SIZE) {
      throw new IllegalArgumentException(
          "alarmCount=" + updates.size() + " exceeds " + MAX_BATCH_SIZE);
    }
    List<CompletableFuture<AlarmEntry>> results = new ArrayList<>();
    updates.forEach(update -> results.add(submitUpdate(update)));
    List<Integer> misroutedIndexes = new ArrayList<>();
    for (int index = 0; index < updates.size(); index++) {
      if (results.get(index).handle((entry, failure) -> isMisrouted(failure)).join()) {
        misroutedIndexes.add(index);
      }
    }
    if (!misroutedIndexes.isEmpty()) { // Their substations may have just been assigned.
      fleet.relocateSubstations(
          misroutedIndexes.stream().map(index -> updates.get(index).substation()).toList());
      misroutedIndexes.forEach(index -> results.set(index, submitUpdate(updates.get(index))));
      results.forEach(result -> result.handle((entry, failure) -> true).join());
    }
    return results;
  }

  private CompletableFuture<AlarmEntry> submitUpdate(AlarmAcknowledgement update) {
    return CompletableFuture.completedFuture(update.substation())
        .thenApply(fleet::getSubstationClient) // It throws if the bundle lacks the group.
        .thenCompose(grid -> grid.submitUpdate(update))
        .thenApply(Committed::value);
  }

  private static boolean isMisrouted(@Nullable Throwable failure) {
    Throwable cause = failure == null ? null : failure.getCause();
    return cause instanceof IllegalArgumentException
        || (cause instanceof RejectedException rejection
            && GridClient.isUnknownSubstation(rejection));
  }
}
