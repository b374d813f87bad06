package io.gridcast.gateway;

import io.gridcast.client.ClientClosedException;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.RevokedException;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Starts calls to the group, and keeps the failure after which the gateway cannot continue. */
final class GroupCalls {
  private final GroupPort port;
  private final GatewayClock clock;
  private final GatewayLog log;
  private @Nullable Throwable fatalFailure;

  GroupCalls(GroupPort port, GatewayClock clock, GatewayLog log) {
    this.port = port;
    this.clock = clock;
    this.log = log;
  }

  <R> GroupCall<R> submitUpdate(GridUpdate<R> update) {
    return new GroupCall<>(port.submitUpdate(update), clock, this::handleFailure);
  }

  /** {@code queryFactory} is given the substation's index. */
  <R> GroupCall<R> submitQuery(IntFunction<GridQuery<R>> queryFactory) {
    GridQuery<R> query = queryFactory.apply(port.getSubstation());
    return new GroupCall<>(port.submitQuery(query), clock, this::handleFailure);
  }

  CompletableFuture<?> acknowledgeOutbox(long sequence) {
    return port.acknowledgeOutbox(sequence);
  }

  /** Handles the failure of a call that its sender repeats. */
  void handleFailure(Throwable failure) {
    if (failure instanceof RevokedException
        || failure instanceof HistoryChangedException
        || failure instanceof ClientClosedException) {
      recordFatalFailure(failure);
    } else {
      log.writeLimitedLine("retry", "retrying a call to the group: " + failure.getMessage());
    }
  }

  void recordFatalFailure(Throwable failure) {
    fatalFailure = Objects.requireNonNullElse(fatalFailure, failure);
  }

  @Nullable Throwable getFatalFailure() {
    return fatalFailure;
  }
}
