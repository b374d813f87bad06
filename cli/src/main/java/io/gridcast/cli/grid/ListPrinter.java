package io.gridcast.cli.grid;

import io.gridcast.api.Role;
import io.gridcast.base.Encodable;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.SubstationGroups;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.message.GridQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.IntFunction;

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

  /** Like {@link #printLists}, and names the deployment's groups that {@code bundle} lacks. */
  <T extends Encodable> void printAllLists(
      ClientBundle bundle, GridQuery.RangeQuery<T> query, BiFunction<Integer, T, String> formatter)
      throws IOException {
    if (command.client.hasTarget(bundle) || bundle.getClient().role() == Role.SUBSTATION) {
      printLists(bundle, query, formatter);
      return;
    }
    CompletableFuture<SubstationGroups> assignments =
        CompletableFuture.supplyAsync(() -> command.client.fetchSubstationGroups(bundle));
    printLists(bundle, query, formatter);
    printMissingGroups(command, "the list", bundle, assignments.join().listMissingGroups());
  }

  static void printMissingGroups(
      GridSubcommand command, String subject, ClientBundle bundle, List<Integer> missingGroups) {
    if (!missingGroups.isEmpty()) {
      command.printNotice(
          subject
              + " omits groups="
              + missingGroups
              + ", which the bundle of "
              + bundle.getClient()
              + " lacks");
    }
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
                query.substation() == query.lastSubstation()
                    ? command.client.fetchSubstationGroups(bundle)
                    : new SubstationGroups(bundle))) {
      // The empty element ends a group's pages. They are printed while later ones are read.
      Map<Integer, BlockingQueue<Optional<List<T>>>> pages = new HashMap<>();
      fleet.listGroups().forEach(group -> pages.put(group, new LinkedBlockingQueue<>()));
      IntFunction<BlockingQueue<Optional<List<T>>>> queues =
          group -> Objects.requireNonNull(pages.get(group));
      SortedMap<Integer, CompletableFuture<?>> lists =
          fleet.readPages(query, (group, page) -> queues.apply(group).add(Optional.of(page)));
      lists.replaceAll(
          (group, list) ->
              list.whenComplete((result, failure) -> queues.apply(group).add(Optional.empty())));
      CompletableFuture<?> grace =
          CompletableFuture.anyOf(lists.values().toArray(CompletableFuture<?>[]::new))
              .handleAsync(
                  (list, failure) -> true,
                  CompletableFuture.delayedExecutor(CONNECT_GRACE_MILLIS, TimeUnit.MILLISECONDS));
      Map<Integer, CompletableFuture<?>> deferred = new TreeMap<>();
      for (Map.Entry<Integer, CompletableFuture<?>> list : lists.entrySet()) {
        CompletableFuture<?> start =
            CompletableFuture.anyOf(
                list.getValue(), fleet.getGridClient(list.getKey()).getGroupClient().whenReady());
        CompletableFuture.anyOf(start, grace).exceptionally(failure -> true).join();
        if (start.isDone()) {
          printList(list, queues.apply(list.getKey()), formatter);
        } else {
          deferred.put(list.getKey(), list.getValue());
        }
      }
      for (Map.Entry<Integer, CompletableFuture<?>> list : deferred.entrySet()) {
        printList(list, queues.apply(list.getKey()), formatter);
      }
    }
    if (!failedGroups.isEmpty()) {
      throw new IOException("the list is incomplete: it lacks groups=" + failedGroups);
    }
  }

  private <T> void printList(
      Map.Entry<Integer, CompletableFuture<?>> list,
      BlockingQueue<Optional<List<T>>> pages,
      BiFunction<Integer, T, String> formatter)
      throws IOException {
    int group = list.getKey();
    JsonOutput output = new JsonOutput(command.getOutput());

    try {
      for (Optional<List<T>> page = pages.take(); page.isPresent(); page = pages.take()) {
        for (T entry : page.get()) {
          output.writeText(formatter.apply(group, entry) + "\n");
        }
      }
      list.getValue().get();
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
