package io.gridcast.gateway.server;

import io.gridcast.client.RejectedException;
import io.gridcast.gateway.GatewayLog;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointList;
import io.gridcast.grid.message.PointListStatus;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads the point lists of one group that have changed, one at a time. */
final class ListLoader {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long UNKNOWN_REVISION = -1;

  private final int group;
  private final ServerContext context;
  private final BiConsumer<Integer, List<PointDefinition>> listener;
  private final Map<Integer, Long> revisions = new HashMap<>();
  private boolean isCheckDue;
  private boolean isLoading;
  private long retryAtNanos = Long.MIN_VALUE;
  private int historyCount;

  ListLoader(
      int group, ServerContext context, BiConsumer<Integer, List<PointDefinition>> listener) {
    this.group = group;
    this.context = context;
    this.listener = listener;
  }

  boolean isIdle() {
    return !isCheckDue && !isLoading;
  }

  void requestCheck() {
    isCheckDue = true;
    advanceTime();
  }

  /** Another history can give a revision to another list. */
  void discardRevisions() {
    revisions.replaceAll((substation, revision) -> UNKNOWN_REVISION);
    historyCount++;
    isLoading = false;
  }

  void advanceTime() {
    if (isCheckDue && !isLoading && context.nowNanos >= retryAtNanos) {
      isCheckDue = false;
      isLoading = true;
      handleCall(context.fleet.listRevisions(group), this::compareRevisions);
    }
  }

  private void compareRevisions(List<PointListStatus> statuses) {
    Map<Integer, Long> current = new TreeMap<>();
    statuses.forEach(status -> current.put(status.substation(), status.revision()));
    for (int substation : List.copyOf(revisions.keySet())) {
      if (!current.containsKey(substation)) {
        revisions.remove(substation);
        listener.accept(substation, List.of());
      }
    }
    current.entrySet().removeAll(revisions.entrySet());
    readNextList(new ArrayDeque<>(current.keySet()));
  }

  private void readNextList(Queue<Integer> substations) {
    Integer substation = substations.poll();
    if (substation == null) {
      isLoading = false;
      return;
    }
    handleCall(
        context
            .fleet
            .readPointList(group, substation)
            .exceptionallyCompose(failure -> replaceRefusal(substation, failure)),
        snapshot -> {
          revisions.put(substation, snapshot.revision());
          listener.accept(substation, snapshot.list().listDefinitions());
          readNextList(substations);
        });
  }

  /** A substation that was assigned to another group has left its list, which nobody can read. */
  private static CompletableFuture<PointListClient.Snapshot> replaceRefusal(
      int substation, Throwable failure) {
    return failure.getCause() instanceof RejectedException rejection
            && GridClient.isUnknownSubstation(rejection)
        ? CompletableFuture.completedFuture(
            new PointListClient.Snapshot(substation, UNKNOWN_REVISION, PointList.EMPTY))
        : CompletableFuture.failedFuture(failure);
  }

  private <T> void handleCall(CompletableFuture<T> call, Consumer<T> handler) {
    int callHistoryCount = historyCount;
    context.handleOutcome(
        call,
        result -> {
          if (callHistoryCount == historyCount) {
            handler.accept(result);
          }
        },
        failure -> {
          if (callHistoryCount == historyCount) {
            context.log.writeNotice(
                "group "
                    + group
                    + ": cannot read the point lists: "
                    + GatewayLog.describeFailure(failure));
            isLoading = false;
            isCheckDue = true;
            retryAtNanos = context.nowNanos + RETRY_DELAY_NANOS;
          }
        });
  }
}
