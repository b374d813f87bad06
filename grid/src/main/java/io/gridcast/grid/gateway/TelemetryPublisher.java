package io.gridcast.grid.gateway;

import io.gridcast.client.RejectedException;
import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.iec104.Asdu;
import io.gridcast.grid.iec104.MalformedAsduException;
import io.gridcast.grid.iec104.MonitorObject;
import io.gridcast.grid.iec104.MonitorType;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.wormhole.api.BootClock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Publishes the points of one connection, and marks them not topical when it ends. */
final class TelemetryPublisher {

  private final GatewaySettings settings;
  private final LeaseHolder lease;
  private final Set<PointId> rejectedPoints;
  private final Consumer<String> log;
  private final ReplayFilter replayFilter;
  private final PointMapper mapper;
  private final AlarmDetector alarms;
  private final UpdateQueue queue = new UpdateQueue(this::submitUpdate);

  /** The commit of each point's last report whose alarm an interrogated value had raised. */
  private final Map<PointId, CompletableFuture<?>> overtakenReports = new HashMap<>();

  /** Completes when the reports that the filter held are committed or known to be replays. */
  private final CompletableFuture<CompletableFuture<Void>> heldReportsCommit =
      new CompletableFuture<>();

  private long reportCount;
  private long lastAmbiguousReportNumber;
  private long polledAtNanos = BootClock.getNanos();

  /**
   * Reads what earlier connections have published.
   *
   * @param rejectedPoints thread-safe, and kept across connections. Their reports get no number,
   *     since each rejection would leave a gap in the numbers and end another connection.
   */
  TelemetryPublisher(
      GatewaySettings settings,
      GroupCalls group,
      LeaseHolder lease,
      AlarmDetector alarms,
      Set<PointId> rejectedPoints,
      Consumer<String> log)
      throws IOException, InterruptedException {
    this.settings = settings;
    this.lease = lease;
    this.alarms = alarms;
    this.rejectedPoints = rejectedPoints;
    this.log = log;
    mapper = new PointMapper(log);
    alarms.beginConnection();
    PublishedState published = new PublishedState(group, lease);
    replayFilter = published.loadReplayFilter();
    published.loadNumberedPoints(settings.alarmAddresses()).forEach(alarms::addStoredPoint);
    for (PointState state : published.loadNamedPoints()) {
      mapper.addStoredName(state.point());
      alarms.addStoredPoint(state);
    }
    reportCount = lease.getInitialState().reportCount();
    lastAmbiguousReportNumber = replayFilter.isMatching() ? reportCount : 0;
  }

  /** Returns a future that completes when the group has decided on each point of {@code asdu}. */
  CompletableFuture<Void> publishAsdu(MonitorType type, Asdu asdu, long nowNanos)
      throws MalformedAsduException {
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (MonitorObject object : type.decodeObjects(asdu, settings.encoder().zone())) {
      PointUpdate update = mapper.mapUpdate(object.update());
      if (!settings.alarmAddresses().get(object.update().point().number())) {
        commits.add(publishUpdate(update, 0, 0));
      } else if (asdu.isChangeReport()) {
        ChangeReport report = ChangeReport.createReport(update, object.digest());
        commits.add(publishReports(replayFilter.filterReport(report, nowNanos), nowNanos));
      } else {
        commits.add(
            publishUpdate(update.withAlarm(alarms.evaluatePolledValue(update, nowNanos)), 0, 0));
      }
    }
    return combineCommits(commits);
  }

  /** Submits waiting updates. {@code hasBacklog} is whether a received frame awaits its commit. */
  void submitUpdates(boolean hasBacklog, long nowNanos) {
    alarms.addBacklog(hasBacklog ? nowNanos - polledAtNanos : 0);
    polledAtNanos = nowNanos;
    queue.submitUpdates(nowNanos);
  }

  boolean isAwaitingReplay() {
    return replayFilter.isMatching();
  }

  /** Returns a commit if the wait for a replay ends now by its timeout, and otherwise null. */
  @Nullable CompletableFuture<Void> expireReplay(long nowNanos) {
    if (!replayFilter.isMatching()) {
      return null;
    }
    List<ChangeReport> reports = replayFilter.advanceTime(nowNanos);
    return replayFilter.isMatching() ? null : publishReports(reports, nowNanos);
  }

  /** Returns the number of reports that are settled once the frames so far are acknowledged. */
  long getReportCount() {
    return replayFilter.isMatching() ? 0 : reportCount;
  }

  /** Records that the outstation will not replay the first {@code count} reports. */
  void recordAcknowledgement(long count) {
    // Until the group knows, a successor could take new reports with equal content for a replay.
    if (lastAmbiguousReportNumber > lease.getAcknowledgedReportCount()) {
      lease.requestRenewal();
    }
    lease.setAcknowledgedReportCount(count);
  }

  /** Records that change reports may have been missed. */
  void recordDataLoss() {
    alarms.recordDataLoss();
  }

  /**
   * Publishes each point's committed value as not topical, for the followers of the group stream.
   * Reads derive the same from the lease, so this gives up at the first failure.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // drainUpdates reports a failure.
  void invalidatePoints() throws InterruptedException {
    queue.drainUpdates();
    overtakenReports.forEach(
        (point, commit) -> {
          if (!commit.isDone() || commit.isCompletedExceptionally()) {
            alarms.expectReport(point, BootClock.getNanos()); // The outstation will replay it.
          }
        });
    UpdateQueue invalidations = new UpdateQueue(this::submitUpdate);
    GatewayOrigin origin = new GatewayOrigin(lease.getLeaseId());
    for (PointUpdate update : queue.getCommittedUpdates()) {
      Quality quality = update.quality().withFlag(Quality.Flag.NOT_TOPICAL);

      invalidations.addUpdate(update.withAlarm(false).withQuality(quality).withOrigin(origin));
    }
    if (!invalidations.drainUpdates()) {
      log.accept("cannot publish points as not topical: the group did not commit an update");
    }
  }

  private CompletableFuture<Void> publishReports(List<ChangeReport> reports, long nowNanos) {
    if (replayFilter.hasHeldReports()) {
      return heldReportsCommit.thenCompose(commit -> commit);
    }
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (ChangeReport report : reports) {
      PointUpdate update = report.update();
      long number = rejectedPoints.contains(update.point()) ? 0 : ++reportCount;
      if (!ChangeReport.isUnique(report.fingerprint())) {
        lastAmbiguousReportNumber = reportCount;
      }
      boolean alarm = alarms.evaluateChangeReport(update, nowNanos);
      CompletableFuture<?> commit =
          publishUpdate(update.withAlarm(alarm), number, report.fingerprint());
      commits.add(commit);
      if (!alarm) {
        overtakenReports.put(update.point(), commit);
      }
    }
    CompletableFuture<Void> commit = combineCommits(commits);
    if (!replayFilter.isMatching()) {
      heldReportsCommit.complete(commit);
    }
    return commit;
  }

  private CompletableFuture<?> publishUpdate(
      PointUpdate update, long reportNumber, long fingerprint) {
    return queue.addUpdate(
        update.withOrigin(new GatewayOrigin(lease.getLeaseId(), reportNumber, fingerprint)));
  }

  /** A rejection of the point itself is final, so it is logged and does not fail the connection. */
  private CompletableFuture<Void> submitUpdate(PointUpdate update) {
    PointId point = update.point();
    long reportNumber = Objects.requireNonNull(update.origin()).reportNumber();
    return lease
        .submitPointUpdate(update)
        .thenAccept(receipt -> handleReceipt(update, receipt))
        .exceptionally(
            failure -> {
              Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
              if (!(cause instanceof RejectedException) || GroupCalls.isLeaseRejection(cause)) {
                throw new CompletionException(cause);
              }
              log.accept("point=" + point + " was rejected: " + cause.getMessage());
              if (reportNumber != 0 && rejectedPoints.size() < Quotas.MAX_POINTS_PER_SUBSTATION) {
                rejectedPoints.add(point);
              }
              return null;
            });
  }

  private void handleReceipt(PointUpdate update, PointUpdate.Receipt receipt) {
    rejectedPoints.remove(update.point());
    PointType previousType = receipt.previousType();
    if (previousType != PointType.UNSPECIFIED && previousType != update.type()) {
      log.accept(
          "address="
              + update.point()
              + " changed from type="
              + previousType
              + " to type="
              + update.type());
    }
  }

  private static CompletableFuture<Void> combineCommits(List<CompletableFuture<?>> commits) {
    return CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new));
  }
}
