package io.gridcast.cli.grid;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.ExpiredException;
import io.gridcast.client.GridcastException;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.json.Values;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A command's connection to one group. */
final class Connection implements AutoCloseable {
  private final GroupAccess access;
  private final SendOptions options;
  private final ClientRuntime runtime;
  private final GridClient grid;

  Connection(ClientBundle bundle, int group, SendOptions options) {
    this.access = bundle.getGroup(group);
    this.options = options;
    runtime = ClientRuntime.start();
    grid = new GridClient(runtime.connect(bundle, group), options);
  }

  GridClient getGridClient() {
    return grid;
  }

  GroupClient getGroupClient() {
    return grid.getGroupClient();
  }

  GroupAccess getAccess() {
    return access;
  }

  SendOptions getSendOptions() {
    return options;
  }

  boolean isKnownSubstation(int substation) throws IOException {
    return findRejection(substation).isEmpty();
  }

  /** Throws if the group says that it lacks {@code substation}. Another application cannot. */
  void requireSubstation(int substation) throws IOException {
    Optional<RejectedException> rejection = findRejection(substation);
    if (rejection.isPresent() && GridClient.isUnknownSubstation(rejection.get())) {
      throw new IOException(describeFailure(rejection.get()));
    }
  }

  private Optional<RejectedException> findRejection(int substation) throws IOException {
    return awaitResult(grid.probeSubstation(substation));
  }

  <R> R applyUpdate(GridUpdate<R> update) throws IOException {
    return awaitResult(grid.submitUpdate(update)).value();
  }

  /** Waits for a call of the client, which ends by its own timeout. */
  <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw new IOException(describeFailure(Objects.requireNonNullElse(e.getCause(), e)), e);
    }
  }

  /** Returns whether a call that is idempotent can succeed when it is repeated. */
  static boolean isTransient(@Nullable Throwable failure) {
    return failure instanceof GridcastException cause && cause.isTransient();
  }

  String describeFailure(Throwable failure) {
    return describeFailure(access.getGroup(), failure);
  }

  static String describeFailure(int groupNumber, Throwable failure) {
    String group = "group " + groupNumber;
    if (failure instanceof RejectedException) {
      return group
          + " refused the message: "
          + Values.formatText(String.valueOf(failure.getMessage()));
    }
    return group
        + (failure instanceof ExpiredException ? ": timed out: " : ": ")
        + failure.getMessage();
  }

  @Override
  public void close() {
    runtime.close();
  }
}
