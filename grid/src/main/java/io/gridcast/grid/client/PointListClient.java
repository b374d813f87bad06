package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.client.StreamStart;
import io.gridcast.client.Subscription;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointList;
import io.gridcast.grid.message.PointListPage;
import io.gridcast.grid.message.PointListPermission;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.protocol.StreamId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads, follows and imports the point lists of one group's substations. It is thread-safe and
 * never blocks. Futures fail with the exceptions of {@link GroupClient}.
 */
public final class PointListClient {
  private static final int MAX_STAGE_BYTES = 60 * 1024;
  private static final long RETRY_DELAY_MILLIS = 20;

  /** Four times the steps that the most tags need. */
  private static final int MAX_ACTIVATION_COUNT = 128;

  /**
   * The list that is in force.
   *
   * @param revision rises with each change; 0 if the substation has never had a list
   */
  public record Snapshot(int substation, long revision, PointList list) {}

  private final GridClient grid;

  public PointListClient(GridClient grid) {
    this.grid = grid;
  }

  /** Reads one revision whole. The list is empty if the substation has none. */
  public CompletableFuture<Snapshot> readPointList(int substation) {
    return readPages(substation, null, new ArrayList<>());
  }

  /** Reads one point of the list, by its address or its name. */
  public CompletableFuture<Optional<ListedPoint>> readListedPoint(int substation, PointId point) {
    return grid.submitQuery(new GridQuery.ReadPointDefinition(substation, point))
        .thenApply(Committed::value);
  }

  /** Returns whether the substation has published or listed {@code point}. */
  public CompletableFuture<Boolean> probePoint(int substation, PointId point) {
    return grid.readPoint(substation, point)
        .thenCombine(
            readListedPoint(substation, point),
            (state, listed) -> state.isPresent() || listed.isPresent());
  }

  /**
   * Gives {@code listener} the list of each of {@code substations}, and again after each change,
   * gap or change of history. It subscribes to the group stream, and its listener blocks. A program
   * that already follows that stream calls {@link #readPointList} at each changed {@link
   * PointListStatus} instead.
   */
  public Subscription followPointLists(Set<Integer> substations, Consumer<Snapshot> listener) {
    return grid.getGroupClient()
        .subscribe(
            StreamId.GROUP, StreamStart.NOW, new PointListFollower(this, substations, listener));
  }

  /**
   * Replaces the substation's list, all or nothing. An empty one removes it. It needs the
   * administrator, or a console with a {@link PointListPermission}.
   *
   * @return has {@code needsSweep} if the list is in force, but a failure has left some stored
   *     values unchecked against it. Their next update or import checks them.
   */
  public CompletableFuture<PointListUpdate.Receipt> importPointList(
      int substation, PointList list, String operator) {
    long importId = ThreadLocalRandom.current().nextLong(1, 1L << 62);
    PointListUpdate activation =
        new PointListUpdate.Activate(substation, importId, list.getPointCount(), operator);
    CompletableFuture<?> staging =
        submitStep(new PointListUpdate.Begin(substation, importId))
            .thenCompose(receipt -> sweepList(substation, receipt));
    for (PointListUpdate stage : listStages(substation, importId, list)) {
      staging = staging.thenCompose(unused -> submitStep(stage));
    }
    return staging
        .thenCompose(unused -> activateList(activation, MAX_ACTIVATION_COUNT))
        .thenCompose(receipt -> sweepList(substation, receipt).exceptionally(failure -> receipt));
  }

  private static List<PointListUpdate> listStages(int substation, long importId, PointList list) {
    List<PointDefinition> definitions = new ArrayList<>(list.listDefinitions());
    definitions.sort(Comparator.comparing(definition -> definition.type().isCommand()));
    List<PointListUpdate> stages = new ArrayList<>();
    for (int firstIndex = 0, endIndex = 0; firstIndex < definitions.size(); firstIndex = endIndex) {
      int maxIndex =
          Math.min(definitions.size(), firstIndex + PointListUpdate.Stage.MAX_DEFINITION_COUNT);
      for (int byteCount = 0; endIndex < maxIndex && byteCount < MAX_STAGE_BYTES; endIndex++) {
        byteCount += definitions.get(endIndex).encode().length;
      }
      stages.add(
          new PointListUpdate.Stage(
              substation, importId, firstIndex, definitions.subList(firstIndex, endIndex)));
    }
    return stages;
  }

  private CompletableFuture<PointListUpdate.Receipt> activateList(
      PointListUpdate activation, int remainingCount) {
    if (remainingCount == 0) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "the list is not in force: consoles set tags faster than the import checks them"));
    }
    return submitStep(activation)
        .thenCompose(
            receipt ->
                receipt.isImporting()
                    ? activateList(activation, remainingCount - 1)
                    : CompletableFuture.completedFuture(receipt));
  }

  private CompletableFuture<PointListUpdate.Receipt> sweepList(
      int substation, PointListUpdate.Receipt last) {
    return last.needsSweep()
        ? submitStep(new PointListUpdate.Sweep(substation))
            .thenCompose(
                next ->
                    sweepList(
                        substation,
                        new PointListUpdate.Receipt(last.revision(), next.needsSweep(), false)))
        : CompletableFuture.completedFuture(last);
  }

  private CompletableFuture<PointListUpdate.Receipt> submitStep(PointListUpdate step) {
    return callWithRetries(() -> grid.submitUpdate(step), BootClock.getNanos())
        .thenApply(Committed::value);
  }

  /** Starts again if the list or the history has changed since the page {@code previous}. */
  private CompletableFuture<Snapshot> readPages(
      int substation,
      @Nullable Committed<PointListPage> previous,
      List<PointDefinition> definitions) {
    int afterAddress =
        definitions.isEmpty() ? -1 : definitions.get(definitions.size() - 1).address();
    GridQuery.ReadPointList query = new GridQuery.ReadPointList(substation, afterAddress);
    return callWithRetries(() -> grid.submitQuery(query), BootClock.getNanos())
        .thenCompose(
            read -> {
              PointListPage page = read.value();
              if (previous != null
                  && (previous.value().revision() != page.revision()
                      || previous.position().historyNumber() != read.position().historyNumber())) {
                return readPointList(substation);
              }
              definitions.addAll(page.definitions());
              return definitions.size() < page.pointCount() && !page.definitions().isEmpty()
                  ? readPages(substation, read, definitions)
                  : CompletableFuture.completedFuture(
                      new Snapshot(substation, page.revision(), new PointList(definitions)));
            });
  }

  /** A long list can use up the client's work budget, which refills with time. */
  private <T> CompletableFuture<T> callWithRetries(
      Supplier<CompletableFuture<T>> call, long firstAttemptNanos) {
    return call.get()
        .exceptionallyCompose(
            failure -> {
              long elapsedNanos = BootClock.getNanos() - firstAttemptNanos;
              if (failure.getCause() instanceof RejectedException rejection
                  && rejection.isTemporary()
                  && elapsedNanos < grid.getSendOptions().timeout().toNanos()) {
                Executor delay =
                    CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
                return CompletableFuture.supplyAsync(() -> call, delay)
                    .thenCompose(same -> callWithRetries(same, firstAttemptNanos));
              }
              return CompletableFuture.failedFuture(failure);
            });
  }
}
