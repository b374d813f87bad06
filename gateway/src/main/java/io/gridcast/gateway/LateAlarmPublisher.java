package io.gridcast.gateway;

import io.gridcast.base.BootClock;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.LateAlarm;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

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

  /** A stop has released the lease, so no claim or renewal follows. */
  private static final int MAX_IN_FLIGHT_DURING_STOP = 256;

  /** The {@code fingerprint} of a polled value is 0. */
  record Report(PointUpdate update, long fingerprint) {}

  /**
   * No report through {@code committedReportCount} is one of {@code reports}, which is thread-safe
   * and loses each report once it is raised.
   */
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
      batches.add(new Batch(new CopyOnWriteArrayList<>(reports), committedReportCount));
      notifyAll();
    }
  }

  /** Ends the wait for the successor, and logs the alarms that are not raised by the deadline. */
  synchronized void finishBatches(long deadlineNanos) throws InterruptedException {
    isStopping = true;
    notifyAll();
    while (!batches.isEmpty() && BootClock.getNanos() < deadlineNanos) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - BootClock.getNanos());
    }
    batches.forEach(batch -> logUncommittedAlarms(batch.reports()));
  }

  /** After a stop, the log may be the only record of {@code reports}. */
  void logUncommittedAlarms(List<Report> reports) {
    String alarms =
        reports.stream()
            .map(report -> report.update().point() + "=" + report.update().value())
            .collect(Collectors.joining(" "));
    if (!alarms.isEmpty()) {
      log.accept("the gateway stops, and these alarms may not be committed: " + alarms);
    }
  }

  /** Publishes the batches until the thread is interrupted. */
  void publishBatches() throws InterruptedException {
    while (true) {
      Batch batch = waitForBatch();
      excludeReplayedReports(batch);
      while (!batch.reports().isEmpty()) {
        raiseAlarms(batch);
      }
      removeBatch();
    }
  }

  private synchronized int getMaxInFlight() {
    return isStopping ? MAX_IN_FLIGHT_DURING_STOP : MAX_IN_FLIGHT;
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
  private void excludeReplayedReports(Batch batch) throws InterruptedException {
    List<Report> reports = batch.reports();
    long deadlineNanos = BootClock.getNanos() + SUCCESSOR_TIMEOUT_NANOS;
    long readCount = batch.committedReportCount();
    boolean isLastPoll = false;
    while (!reports.isEmpty()) {
      long reportCount = group.callQuery(GridQuery.ReadGatewayLease::new).reportCount();
      List<Long> fingerprints = readFingerprints(readCount, reportCount);
      readCount = reportCount;
      if (removeCommittedReports(reports, fingerprints)) {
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
  }

  /** Each fingerprint removes one report, since changes within a millisecond can be equal. */
  private static boolean removeCommittedReports(List<Report> reports, List<Long> fingerprints) {
    int previousCount = reports.size();
    for (long fingerprint : fingerprints) {
      if (ChangeReport.isUnique(fingerprint)) {
        reports.stream()
            .filter(report -> report.fingerprint() == fingerprint)
            .findFirst()
            .ifPresent(reports::remove);
      }
    }
    return reports.size() < previousCount;
  }

  private List<Long> readFingerprints(long afterNumber, long lastNumber)
      throws InterruptedException {
    long fromNumber =
        1 + Math.max(afterNumber, lastNumber - GridQuery.ListGatewayReports.RETAINED_COUNT);
    return group.callUntilAnswered(
        () -> PublishedState.loadFingerprints(group, fromNumber, lastNumber));
  }

  private boolean isTopical(PointId point) throws InterruptedException {
    return group
        .callQuery(substation -> new GridQuery.ReadPoint(substation, point))
        .filter(state -> !state.quality().hasFlag(Quality.Flag.NOT_TOPICAL))
        .isPresent();
  }

  /** Raises the first alarms. A further attempt after a timeout may raise one twice. */
  private void raiseAlarms(Batch batch) throws InterruptedException {
    List<Report> reports = batch.reports().stream().limit(getMaxInFlight()).toList();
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
      batch.reports().remove(0);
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
