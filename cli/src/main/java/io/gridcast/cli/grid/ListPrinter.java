package io.gridcast.cli.grid;

import io.gridcast.base.Encodable;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.message.GridQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * Prints a list of several groups in their order. A group that fails is reported, and hides no
 * other.
 */
final class ListPrinter {
  /** Once a later group's list is complete, a group without a connection gets this much longer. */
  private static final long CONNECT_GRACE_MILLIS = 2000;

  private final GridSubcommand command;
  private final List<Integer> failedGroups = new ArrayList<>();

  ListPrinter(GridSubcommand command) {
    this.command = command;
  }

  /** {@code formatter} returns the line of a group's entry. */
  <T extends Encodable> void printLists(
      ClientBundle bundle, GridQuery.RangeQuery<T> query, BiFunction<Integer, T, String> formatter)
      throws IOException {
    try (ClientRuntime runtime = ClientRuntime.start();
        FleetClient fleet =
            new FleetClient(
                runtime,
                bundle,
                command.client.getSendOptions(),
                command.client.fetchSubstationGroups(bundle))) {
      SortedMap<Integer, CompletableFuture<List<T>>> lists = fleet.readLists(query);
      CompletableFuture<?> grace =
          CompletableFuture.anyOf(lists.values().toArray(CompletableFuture<?>[]::new))
              .handleAsync(
                  (list, failure) -> true,
                  CompletableFuture.delayedExecutor(CONNECT_GRACE_MILLIS, TimeUnit.MILLISECONDS));
      Map<Integer, CompletableFuture<List<T>>> deferred = new TreeMap<>();
      for (Map.Entry<Integer, CompletableFuture<List<T>>> list : lists.entrySet()) {
        CompletableFuture.anyOf(list.getValue(), grace).exceptionally(failure -> true).join();
        if (list.getValue().isDone()
            || fleet.getGridClient(list.getKey()).getGroupClient().getStatus().isReady()) {
          printList(list, formatter);
        } else {
          deferred.put(list.getKey(), list.getValue());
        }
      }
      for (Map.Entry<Integer, CompletableFuture<List<T>>> list : deferred.entrySet()) {
        printList(list, formatter);
      }
    }
    if (!failedGroups.isEmpty()) {
      throw new IOException("the list is incomplete: it lacks groups=" + failedGroups);
    }
  }

  private <T> void printList(
      Map.Entry<Integer, CompletableFuture<List<T>>> list, BiFunction<Integer, T, String> formatter)
      throws IOException {
    int group = list.getKey();
    JsonOutput output = new JsonOutput(command.getOutput());

    try {
      for (T entry : list.getValue().get()) {
        output.writeText(formatter.apply(group, entry) + "\n");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for group=" + group, e);
    } catch (ExecutionException e) {
      command.printNotice(
          Connection.describeFailure(group, Objects.requireNonNullElse(e.getCause(), e)));
      failedGroups.add(group);
    }

    output.flushLines();
  }
}
