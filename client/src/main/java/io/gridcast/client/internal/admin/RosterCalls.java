package io.gridcast.client.internal.admin;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientClosedException;
import io.gridcast.client.GridcastException;
import io.gridcast.client.GroupClient;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.internal.Operations;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.protocol.RosterEntry;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends the roster operations of the administrator's commands. It is not for applications. */
public final class RosterCalls {
  private RosterCalls() {}

  /**
   * Adds {@code entry} to the group's roster, and returns the entry that its client had before. A
   * group with the rules of 0.4.0 returns none. It sends no signed update, since a hostile member
   * could have that applied ahead of its request.
   */
  public static CompletableFuture<Optional<RosterEntry>> exchangeEntry(
      GroupClient client, RosterEntry entry, SendOptions options) {
    CompletableFuture<Result> future = new CompletableFuture<>();
    ResultListener listener =
        new ResultListener() {
          @Override
          public void onResult(Result result) {
            future.complete(result);
          }

          @Override
          public void onFailure(GridcastException failure) {
            future.completeExceptionally(failure);
          }
        };
    if (!client.postTask(
        core -> core.submit(entry.toOperation(), options, BootClock.getNanos(), listener))) {
      future.completeExceptionally(new ClientClosedException());
    }
    return future.thenApply(result -> Operations.decodeRosterEntry(result.value()));
  }
}
