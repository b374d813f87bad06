package io.gridcast.gateway;

import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import java.util.concurrent.CompletableFuture;

/** What the gateway needs of its substation's group. Futures fail with the client's exceptions. */
public interface GroupPort {
  int getSubstation();

  <R> CompletableFuture<R> submitQuery(GridQuery<R> query);

  <R> CompletableFuture<R> submitUpdate(GridUpdate<R> update);

  /** Removes the outbox events through {@code sequence} that the gateway was given. */
  CompletableFuture<?> acknowledgeOutbox(long sequence);
}
