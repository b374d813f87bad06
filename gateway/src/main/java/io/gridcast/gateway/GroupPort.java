package io.gridcast.gateway;

import io.gridcast.grid.client.Committed;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import java.util.concurrent.CompletableFuture;

/**
 * What the gateway needs of its substation's group. Each future completes within a timeout, and
 * fails with the client's exceptions.
 */
public interface GroupPort {
  int getSubstation();

  <R> CompletableFuture<Committed<R>> submitQuery(GridQuery<R> query);

  <R> CompletableFuture<Committed<R>> submitUpdate(GridUpdate<R> update);

  /** Removes the outbox events through {@code sequence} that the gateway was given. */
  CompletableFuture<?> acknowledgeOutbox(long sequence);
}
