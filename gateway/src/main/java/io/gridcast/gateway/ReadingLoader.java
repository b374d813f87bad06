package io.gridcast.gateway;

import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.StoredReading;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a point's stored value when a frame first needs it, so that no connection waits for all
 * points. It runs the frames' tasks in order, each after the reads that precede it.
 */
final class ReadingLoader {
  /** The stored points, and as many that the group may refuse. */
  private static final int MAX_KNOWN_POINTS = 2 * Quotas.MAX_POINTS_PER_SUBSTATION;

  private record Task(long requiredCount, Runnable action) {}

  private final GroupCalls group;
  private final Consumer<StoredReading> listener;
  private final Runnable wakeup;
  private final Set<PointId> knownPoints = new HashSet<>();
  private final Deque<PointId> unloadedPoints = new ArrayDeque<>();
  private final Deque<Task> tasks = new ArrayDeque<>();
  private @Nullable CompletableFuture<List<StoredReading>> query;
  private int queriedCount;
  private long loadedCount;

  /** {@code wakeup} is called on any thread when {@link #runTasks} can make progress. */
  ReadingLoader(GroupCalls group, Consumer<StoredReading> listener, Runnable wakeup) {
    this.group = group;
    this.listener = listener;
    this.wakeup = wakeup;
  }

  /** Only the first call for a point counts, since this connection then replaces its value. */
  void addPoint(PointId point, boolean needsStoredValue) {
    if (knownPoints.size() < MAX_KNOWN_POINTS && knownPoints.add(point) && needsStoredValue) {
      unloadedPoints.add(point);
    }
  }

  /** Takes a reading from another query, unless a frame has already needed or replaced it. */
  void addReading(StoredReading reading) {
    if (knownPoints.size() < MAX_KNOWN_POINTS && knownPoints.add(reading.update().point())) {
      listener.accept(reading);
    }
  }

  void addTask(Runnable action) {
    tasks.add(new Task(getRequestedCount(), action));
  }

  /** Returns the number of points that are loaded or queued. They are loaded in order. */
  long getRequestedCount() {
    return loadedCount + unloadedPoints.size();
  }

  long getLoadedCount() {
    return loadedCount;
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  /** Runs the tasks that are ready. Throws if a read has failed, which the next call repeats. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next call handles a failure.
  void runTasks() throws IOException {
    if (query != null && query.isDone()) {
      CompletableFuture<List<StoredReading>> answer = query;
      query = null;
      GroupCalls.getAnswer(answer).forEach(listener);
      for (int index = 0; index < queriedCount; index++) {
        unloadedPoints.remove();
      }
      loadedCount += queriedCount;
    }
    while (!tasks.isEmpty() && tasks.element().requiredCount() <= loadedCount) {
      tasks.remove().action().run();
    }
    if (query == null && !unloadedPoints.isEmpty()) {
      List<PointId> points =
          unloadedPoints.stream().limit(GridQuery.ReadStoredReadings.MAX_COUNT).toList();
      queriedCount = points.size();
      query = group.submitQuery(substation -> new GridQuery.ReadStoredReadings(substation, points));
      query.whenComplete((readings, failure) -> wakeup.run());
    }
  }
}
