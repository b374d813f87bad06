package io.gridcast.grid.gateway;

import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.LateAlarm;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.wormhole.api.BootClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Raises the alarms that a connection received but could not commit before its lease was replaced.
 * An outstation without an event buffer does not send them to the successor.
 */
final class LateAlarmPublisher {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The successor may never connect, or never publish the point. */
  private static final long SUCCESSOR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Claims and renewals wait for no more alarms than these. */
  private static final int MAX_IN_FLIGHT = 16;

  record Report(PointUpdate update, long fingerprint) {}

  /** No report through {@code committedReportCount} is one of {@code reports}. */
  private record Batch(List<Report> reports, long committedReportCount) {}

  private final GroupCalls group;
  private final Consumer<String> log;

  // Guarded by this.
  private final Deque<Batch> batches = new ArrayDeque<>();
  private boolean isStopping;

  LateAlarmPublisher(GroupCalls group, Consumer<String> log) {
    this.group = group;
    this.log = log;
  }

  synchronized void addReports(List<Report> reports, long committedReportCount) {
    if (!reports.isEmpty()) {
      log.accept("the lease was replaced before the commit of alarmCount=" + reports.size());
      batches.add(new Batch(reports, committedReportCount));
      notifyAll();
    }
  }

  /** Ends the wait for the successor, and waits until all alarms are raised. */
  synchronized void finishBatches(long deadlineNanos) throws InterruptedException {
    isStopping = true;
    notifyAll();
    while (!batches.isEmpty() && BootClock.getNanos() < deadlineNanos) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - BootClock.getNanos());
    }
  }

  /** Publishes the batches until the thread is interrupted. */
  void publishBatches() throws InterruptedException {
    while (true) {
      List<Report> reports = excludeReplayedReports(waitForBatch());
      for (int index = 0; index < reports.size(); index += MAX_IN_FLIGHT) {
        raiseAlarms(reports.subList(index, Math.min(reports.size(), index + MAX_IN_FLIGHT)));
      }
      removeBatch();
    }
  }

  private synchronized Batch waitForBatch() throws InterruptedException {
    while (batches.isEmpty()) {
      wait();
    }
    return batches.element();
  }

  private synchronized void removeBatch() {
    batches.remove();
    notifyAll();
  }

  /** Returns false at once if the gateway stops. */
  private synchronized boolean waitForPollInterval() throws InterruptedException {
    long deadlineNanos = BootClock.getNanos() + POLL_INTERVAL_NANOS;
    while (!isStopping && BootClock.getNanos() < deadlineNanos) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - BootClock.getNanos());
    }
    return !isStopping;
  }

  /**
   * Waits until the successor has published the last report's point, and has then committed no
   * further replay for an interval. Only a unique fingerprint identifies a replay.
   */
  private List<Report> excludeReplayedReports(Batch batch) throws InterruptedException {
    List<Report> reports = new ArrayList<>(batch.reports());
    long deadlineNanos = BootClock.getNanos() + SUCCESSOR_TIMEOUT_NANOS;
    long readCount = batch.committedReportCount();
    boolean isLastPoll = false;
    while (!reports.isEmpty()) {
      long reportCount = group.callQuery(GridQuery.ReadGatewayLease::new).reportCount();
      Set<Long> fingerprints = readFingerprints(readCount, reportCount);
      readCount = reportCount;
      if (reports.removeIf(
          report ->
              ChangeReport.isUnique(report.fingerprint())
                  && fingerprints.contains(report.fingerprint()))) {
        continue;
      }
      if (isLastPoll) {
        break;
      }
      isLastPoll =
          BootClock.getNanos() >= deadlineNanos
              || isTopical(reports.get(reports.size() - 1).update().point());
      isLastPoll |= !waitForPollInterval();
    }
    return reports;
  }

  private Set<Long> readFingerprints(long afterNumber, long lastNumber)
      throws InterruptedException {
    long fromNumber =
        1 + Math.max(afterNumber, lastNumber - GridQuery.ListGatewayReports.RETAINED_COUNT);
    return new HashSet<>(
        group.callUntilAnswered(
            () -> PublishedState.loadFingerprints(group, fromNumber, lastNumber)));
  }

  private boolean isTopical(PointId point) throws InterruptedException {
    return group
        .callQuery(substation -> new GridQuery.ReadPoint(substation, point))
        .filter(state -> !state.quality().hasFlag(Quality.Flag.NOT_TOPICAL))
        .isPresent();
  }

  /** A further attempt after a timeout may raise a possible repeat twice. */
  private void raiseAlarms(List<Report> reports) throws InterruptedException {
    List<CompletableFuture<Boolean>> firstAttempts = new ArrayList<>();
    for (Report report : reports) {
      firstAttempts.add(submitAlarm(report).exceptionally(failure -> false));
    }
    for (int index = 0; index < reports.size(); index++) {
      Report report = reports.get(index);
      CompletableFuture<Boolean> firstAttempt = firstAttempts.get(index);
      if (!group.callUntilAnswered(() -> firstAttempt)) {
        group.callUntilAnswered(() -> submitAlarm(report));
      }
    }
  }

  /** Completes with true once the group has applied or finally rejected the alarm. */
  private CompletableFuture<Boolean> submitAlarm(Report report) {
    PointUpdate update = report.update();
    Quality quality = update.quality().withFlag(Quality.Flag.NOT_TOPICAL);
    return group
        .getPort()
        .submitUpdate(new LateAlarm(update.withQuality(quality)))
        .thenApply(receipt -> true)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = GroupCalls.unwrapFailure(failure);
              if (!GroupCalls.isFinalRejection(cause)) {
                return CompletableFuture.failedFuture(failure);
              }
              log.accept("point=" + update.point() + " was rejected: " + cause.getMessage());
              return CompletableFuture.completedFuture(true);
            });
  }
}
