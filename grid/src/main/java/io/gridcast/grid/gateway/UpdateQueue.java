package io.gridcast.grid.gateway;

import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.wormhole.api.BootClock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The point updates of one connection, in order. It submits about as many as the group commits in a
 * second, so that none expires behind the others, and claims and renewals overtake the rest.
 * Nothing is submitted after a failure. See journal/thin-links.md.
 */
final class UpdateQueue {
  /** Takes about {@code TARGET_LATENCY_NANOS} at 64 kbit/s. */
  private static final int MIN_WINDOW = 128;

  private static final int MAX_WINDOW = 8192;
  private static final long TARGET_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A few updates may pass within a traffic shaper's burst, which overstates the rate. */
  private static final long MIN_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private record Entry(PointUpdate update, CompletableFuture<Void> commit) {}

  /** {@code inFlightCount} includes this update. */
  private record Submission(Entry entry, long submittedAtNanos, int inFlightCount) {}

  private final Function<PointUpdate, CompletableFuture<Void>> submitter;
  private final Deque<Entry> waiting = new ArrayDeque<>();
  private final Deque<Submission> inFlight = new ArrayDeque<>();

  /**
   * Their updates wait: if the alarm expired and a later update stored its value, no later
   * connection could infer it again. The group itself keeps numbered reports in sequence.
   */
  private final Set<PointId> pointsWithInferredAlarm = new HashSet<>();

  private final Map<PointId, PointUpdate> committedUpdates = new LinkedHashMap<>();
  private int window = MIN_WINDOW;
  private boolean hasFailed;

  UpdateQueue(Function<PointUpdate, CompletableFuture<Void>> submitter) {
    this.submitter = submitter;
  }

  /** Returns the update's commit, which stays incomplete if an earlier failure keeps it unsent. */
  CompletableFuture<Void> addUpdate(PointUpdate update) {
    Entry entry = new Entry(update, new CompletableFuture<>());
    waiting.add(entry);
    return entry.commit();
  }

  /** Submits the updates that the window admits. */
  void submitUpdates(long nowNanos) {
    retireSubmissions(nowNanos);
    while (!hasFailed
        && !waiting.isEmpty()
        && inFlight.size() < window
        && !pointsWithInferredAlarm.contains(waiting.element().update().point())) {
      submitEntry(waiting.remove(), nowNanos);
    }
  }

  /** Waits until no update is in flight, and returns whether all have committed. */
  boolean drainUpdates() throws InterruptedException {
    submitUpdates(BootClock.getNanos());
    while (!inFlight.isEmpty()) {
      try {
        inFlight.element().entry().commit().get();
      } catch (ExecutionException e) {
        hasFailed = true;
      }
      submitUpdates(BootClock.getNanos());
    }
    return !hasFailed;
  }

  /** Returns the last update of each point whose stored value is known. */
  List<PointUpdate> getCommittedUpdates() {
    return List.copyOf(committedUpdates.values());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The entry's commit gets the failure.
  private void submitEntry(Entry entry, long nowNanos) {
    if (isInferredAlarm(entry.update())) {
      pointsWithInferredAlarm.add(entry.update().point());
    }
    inFlight.add(new Submission(entry, nowNanos, inFlight.size() + 1));
    submitter
        .apply(entry.update())
        .whenComplete(
            (unused, failure) -> {
              if (failure == null) {
                entry.commit().complete(null);
              } else {
                entry.commit().completeExceptionally(failure);
              }
            });
  }

  private void retireSubmissions(long nowNanos) {
    while (!inFlight.isEmpty() && inFlight.element().entry().commit().isDone()) {
      Submission submission = inFlight.remove();
      PointUpdate update = submission.entry().update();
      if (isInferredAlarm(update)) {
        pointsWithInferredAlarm.remove(update.point());
      }
      if (submission.entry().commit().isCompletedExceptionally()) {
        hasFailed = true;
        committedUpdates.remove(update.point()); // It may or may not have been applied.
      } else if (committedUpdates.size() < Quotas.MAX_POINTS_PER_SUBSTATION
          || committedUpdates.containsKey(update.point())) {
        committedUpdates.put(update.point(), update);
      }
      resizeWindow(submission.inFlightCount(), nowNanos - submission.submittedAtNanos());
    }
  }

  /** A timely commit gives only a lower bound on the throughput, so it never shrinks the window. */
  private void resizeWindow(int inFlightCount, long latencyNanos) {
    long capacity =
        inFlightCount * TARGET_LATENCY_NANOS / Math.max(MIN_LATENCY_NANOS, latencyNanos);
    int floor = latencyNanos > TARGET_LATENCY_NANOS ? MIN_WINDOW : window;
    window = (int) Math.min(MAX_WINDOW, Math.max(floor, capacity));
  }

  private static boolean isInferredAlarm(PointUpdate update) {
    return update.alarm() && Objects.requireNonNull(update.origin()).reportNumber() == 0;
  }
}
