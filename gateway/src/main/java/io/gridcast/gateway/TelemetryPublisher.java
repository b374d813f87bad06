package io.gridcast.gateway;

import io.gridcast.base.BootClock;
import io.gridcast.gateway.ChangeReport.Verdict;
import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.InterrogationSchedule;
import io.gridcast.gateway.iec104.MalformedAsduException;
import io.gridcast.gateway.iec104.MonitorObject;
import io.gridcast.gateway.iec104.MonitorType;
import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayOrigin.Kind;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.StoredReading;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Publishes the points of one connection. A frame waits for the stored values that it needs, gets
 * its points and alarms, and then waits in the {@link UpdateQueue}. A commit is a future of the
 * highest report number that it covers.
 */
final class TelemetryPublisher {
  static final CompletableFuture<Long> NO_COMMIT = CompletableFuture.completedFuture(0L);
  private static final long DRAIN_POLL_MILLIS = 2;

  /**
   * Exceeds an outstation's usual window, which bounds the frames that precede a replayed report.
   */
  private static final int MAX_REPLAYED_CYCLIC_FRAMES = 64;

  private final GatewaySettings settings;
  private final GroupCalls group;
  private final LeaseHolder lease;
  private final InterrogationSchedule interrogations;
  private final CompletableFuture<PublishedState> publishedState;
  private final PointMapper mapper;
  private final ReadingLoader loader;
  private final Set<PointId> interrogatedAlarmPoints;
  private final Iterator<PointId> prefetchedPoints;
  private final AlarmPointScanner scanner;
  private final UpdateQueue queue;
  private final AlarmDetector alarms = new AlarmDetector();
  private final UnfencedAlarms unfencedAlarms = new UnfencedAlarms();
  private final StaleValueDetector staleValues;
  private final BacklogClock clock = new BacklogClock();
  private final long startNanos = BootClock.getNanos();

  /** The points of dropped reports. The fingerprints and the point quota bound them. */
  private final Set<PointId> droppedReportPoints = new HashSet<>();

  // Since the start of the connection, or the last report that matched a committed one.
  private long cyclicFrameCount;
  private long lastMatchNanos = startNanos;

  private ReplayFilter replayFilter = new ReplayFilter(List.of(), 0);
  private long lastAmbiguousReportNumber;
  private long prefetchEndIndex;
  private boolean hasReceivedAsdu;
  private boolean hasSentInterrogation;

  /**
   * {@code wakeup} is called on any thread when {@link #submitUpdates} can make progress.
   *
   * @param interrogatedAlarmPoints those of earlier connections, to which this one adds its own
   * @param summerTimePoints see {@link StaleValueDetector#recordSummerTimeBit}
   */
  TelemetryPublisher(
      GatewaySettings settings,
      GroupCalls group,
      LeaseHolder lease,
      InterrogationSchedule interrogations,
      Set<PointId> interrogatedAlarmPoints,
      Set<PointId> summerTimePoints,
      Consumer<String> log,
      Runnable wakeup) {
    this.settings = settings;
    this.group = group;
    this.lease = lease;
    this.interrogations = interrogations;
    this.interrogatedAlarmPoints = interrogatedAlarmPoints;
    prefetchedPoints = List.copyOf(interrogatedAlarmPoints).iterator();
    mapper = new PointMapper(log);
    staleValues = new StaleValueDetector(settings.encoder().zone(), summerTimePoints);
    loader = new ReadingLoader(group, this::addStoredReading, wakeup);
    BitSet scannedAddresses =
        interrogatedAlarmPoints.isEmpty() ? settings.alarmAddresses() : new BitSet();
    scanner = new AlarmPointScanner(group, scannedAddresses, loader::addReading);
    queue = new UpdateQueue(lease, log, wakeup);
    publishedState = PublishedState.loadState(group, lease.getInitialState());
  }

  /** Returns whether frames can be published. It does not block, and is called until they can. */
  boolean loadPublishedState() throws IOException {
    if (!publishedState.isDone()) {
      return false;
    }
    PublishedState published = GroupCalls.getAnswer(publishedState);
    published.names().forEach(mapper::addStoredName);
    replayFilter = published.replayFilter();
    lastAmbiguousReportNumber =
        replayFilter.hasAmbiguousReports() ? lease.getInitialState().reportCount() : 0;
    return true;
  }

  /** Returns a commit that completes when the group has decided on each point of {@code asdu}. */
  @SuppressWarnings("FutureReturnValueIgnored") // No commit fails.
  CompletableFuture<Long> publishAsdu(MonitorType type, Asdu asdu) throws MalformedAsduException {
    List<MonitorObject> objects = type.decodeObjects(asdu, settings.encoder().zone());
    for (MonitorObject object : objects) {
      PointId name = mapper.findStoredName(object.update());
      loader.addPoint(
          object.update().point(), name != null || isAlarm(object) || !asdu.isInterrogated());
      if (name != null) {
        loader.addPoint(name, true);
      }
      if (asdu.isInterrogated()
          && isAlarm(object)
          && interrogatedAlarmPoints.size() < Quotas.MAX_POINTS_PER_SUBSTATION) {
        interrogatedAlarmPoints.add(object.update().point());
      }
    }
    hasReceivedAsdu = true;
    boolean followsInterrogation = hasSentInterrogation;
    CompletableFuture<Long> commit = new CompletableFuture<>();
    loader.addTask(
        () -> publishObjects(objects, asdu, followsInterrogation).thenAccept(commit::complete));
    return commit;
  }

  /** Advances the frames. Throws if the group has failed to answer. */
  @SuppressWarnings("FutureReturnValueIgnored") // No commit fails.
  void submitUpdates(long nowNanos, boolean isPaused) throws IOException {
    loader.runTasks();
    replayFilter.advanceTime(clock.getNanos());
    for (PointUpdate update : staleValues.takeContradictedUpdates(nowNanos)) {
      // A withheld cyclic value hides no report, so its drift must not become an alarm.
      if (droppedReportPoints.remove(update.point())) {
        alarms.recordDataLoss(update.point());
      }
      queue.addUpdate(markNotTopical(update.withAlarm(false)), Kind.VALUE, 0);
    }
    queue.submitUpdates(nowNanos, isPaused);
  }

  /**
   * Reads the stored values that the first interrogation will need, and returns whether the last
   * page is requested. On a slow link, reads during the interrogation delay its frames beyond the
   * outstation's t1.
   */
  boolean prefetchReadings() throws IOException {
    if (!prefetchedPoints.hasNext()) {
      return scanner.advanceScan(BootClock.getNanos());
    }
    // One page at a time, so that a reported change waits for no more.
    if (loader.getLoadedCount() >= prefetchEndIndex) {
      for (int count = 0;
          count < GridQuery.ReadStoredReadings.MAX_COUNT && prefetchedPoints.hasNext();
          count++) {
        loader.addPoint(prefetchedPoints.next(), true);
      }
      prefetchEndIndex = loader.getRequestedCount();
    }
    return false;
  }

  /** Advances the timeouts. */
  void advanceTime(long nowNanos, boolean isReceiveWindowFull) {
    clock.advanceTime(nowNanos, (isReceiveWindowFull && hasBacklog()) || !hasReceivedAsdu);
  }

  boolean hasBacklog() {
    return loader.hasTasks() || !queue.isEmpty();
  }

  /** Unlike {@link #hasBacklog}, it disregards the updates in flight. */
  boolean hasWaitingUpdates() {
    return loader.hasTasks() || queue.hasWaitingUpdates();
  }

  boolean hasSentInterrogation() {
    return hasSentInterrogation;
  }

  /** Returns whether a connection that the outstation still takes for open may be replayed. */
  boolean isLateReplayPossible() {
    return lease.getInitialState().mayHaveOpenConnection()
        && BootClock.getNanos() - startNanos < ReplayFilter.LATE_REPLAY_TIMEOUT_NANOS;
  }

  /** Returns the number of reports that earlier connections have committed. */
  long getInheritedReportCount() {
    return lease.getInitialState().reportCount();
  }

  /** Records that the outstation will not replay the first {@code count} reports. */
  void recordAcknowledgement(long count) {
    // The count would also cover the reports of earlier connections that may still be replayed.
    if (count > lease.getAcknowledgedReportCount() && !replayFilter.hasAmbiguousReports()) {
      // Until the group knows, a successor takes new reports with equal content for possible
      // repeats.
      if (lastAmbiguousReportNumber > lease.getAcknowledgedReportCount()) {
        lease.requestRenewal();
      }
      lease.setAcknowledgedReportCount(count);
    }
  }

  void recordInterrogationRequest() {
    hasSentInterrogation = true;
  }

  void recordInterrogationEnd() {
    hasReceivedAsdu = true;
    loader.addTask(mapper::recordInterrogationEnd);
  }

  /** Records that change reports may have been missed. */
  void recordDataLoss() {
    loader.addTask(alarms::recordDataLoss);
  }

  /**
   * Commits the received reports after the connection has ended, since not every outstation replays
   * them. It gives up when {@code isCancelled}. Once the lease has been replaced, {@code
   * lateAlarms} gets the rest.
   */
  void drainReports(BooleanSupplier isCancelled, LateAlarmPublisher lateAlarms)
      throws InterruptedException {
    queue.limitToReports();
    List<LateAlarmPublisher.Report> lateReports = null;
    try {
      lateReports = commitBacklog(isCancelled) ? listLateAlarms() : null;
    } finally {
      if (lateReports != null) {
        lateAlarms.addReports(lateReports, queue.getCommittedReportCount());
      } else {
        lateAlarms.logUncommittedAlarms(queue.listUncommittedAlarms());
      }
    }
  }

  /** The report count shows a successor's changes, apart from first values and drift. */
  private List<LateAlarmPublisher.Report> listLateAlarms() throws InterruptedException {
    List<LateAlarmPublisher.Report> reports = queue.listUncommittedAlarms();
    boolean mayBeOverwritten =
        !unfencedAlarms.isEmpty()
            && group.callQuery(GridQuery.ReadGatewayLease::new).reportCount()
                > queue.getCommittedReportCount();
    return mayBeOverwritten ? unfencedAlarms.excludeAlarms(reports) : reports;
  }

  /** Returns whether it has ended because the lease was replaced. */
  private boolean commitBacklog(BooleanSupplier isCancelled) throws InterruptedException {
    while (hasBacklog() && !isCancelled.getAsBoolean()) {
      try {
        submitUpdates(BootClock.getNanos(), false);
      } catch (IOException e) {
        if (!queue.hasUpdatesInFlight()) {
          Thread.sleep(GroupCalls.RETRY_DELAY_MILLIS);
          GatewayLeaseState state = group.callQuery(GridQuery.ReadGatewayLease::new);
          if (state.leaseId() != lease.getLeaseId()) {
            finishWaitingFrames(isCancelled);
            return true;
          }
          queue.resolveFailure(state.reportCount());
        }
      }
      Thread.sleep(DRAIN_POLL_MILLIS);
    }
    return false;
  }

  /** Queues the updates of the frames that still wait for stored values. */
  private void finishWaitingFrames(BooleanSupplier isCancelled) throws InterruptedException {
    while (loader.hasTasks() && !isCancelled.getAsBoolean()) {
      try {
        loader.runTasks();
        Thread.sleep(DRAIN_POLL_MILLIS);
      } catch (IOException e) {
        Thread.sleep(GroupCalls.RETRY_DELAY_MILLIS);
      }
    }
  }

  private void addStoredReading(StoredReading stored) {
    mapper.addStoredType(stored.update().point(), stored.update().type());
    alarms.addStoredPoint(stored, clock.getNanos());
    replayFilter.recordStoredValue(stored.update());
    staleValues.addStoredReport(stored.update(), BootClock.getNanos());
    if (!lease.isExclusiveUntil(BootClock.getNanos())) {
      unfencedAlarms.recordUnfencedRead(stored.update().point());
    }
  }

  private CompletableFuture<Long> publishObjects(
      List<MonitorObject> objects, Asdu asdu, boolean followsInterrogation) {
    List<CompletableFuture<Long>> commits = new ArrayList<>();
    cyclicFrameCount += asdu.isInterrogated() || asdu.isChangeReport() ? 0 : 1;
    for (MonitorObject object : objects) {
      PointUpdate update = mapper.mapUpdate(object.update(), asdu.isInterrogated());
      if (object.hasSummerTimeBit()) {
        staleValues.recordSummerTimeBit(update.point());
      }
      if (!isAlarm(object)) {
        commits.add(
            asdu.isChangeReport()
                ? publishChange(
                    update,
                    staleValues.recordReportTime(update, BootClock.getNanos()),
                    Kind.VALUE,
                    0)
                : publishValue(update, Kind.VALUE));
      } else if (asdu.isChangeReport()) {
        commits.add(
            publishReport(
                ChangeReport.createReport(update, object.digest(), object.untaggedDigest())));
      } else if (!asdu.isInterrogated()
          && alarms.isChange(update)
          && (!followsInterrogation || mayReplayCyclicValues())) {
        // A replayed cyclic value may be older than the stored one, so an interrogation decides.
        staleValues.recordReplay(update, BootClock.getNanos());
      } else {
        commits.add(publishPolledValue(update, asdu.isInterrogated()));
      }
    }
    return combineCommits(commits);
  }

  private CompletableFuture<Long> publishPolledValue(PointUpdate update, boolean isInterrogated) {
    // No report may have shown yet whether a cyclic value is new or from a replayed event queue.
    boolean mayBeOld =
        !isInterrogated
            && replayFilter.mayReplayAcknowledgedFrames(clock.getNanos())
            && isWithinCyclicReplayLimit();
    boolean followsReplay = alarms.mayBeReplayed(update.point());
    boolean mayRepeat = mayBeOld || followsReplay || alarms.isInferred(update, clock.getNanos());
    Kind alarmKind = mayRepeat ? Kind.POSSIBLE_REPEAT : Kind.INFERRED_ALARM;
    boolean alarm = alarms.evaluatePolledValue(update, clock.getNanos());
    alarms.setMayBeReplayed(update.point(), mayBeOld && (alarm || followsReplay));
    unfencedAlarms.recordPolledValue(update.withAlarm(alarm));
    return publishValue(update.withAlarm(alarm), alarm ? alarmKind : Kind.ALARM_BASELINE);
  }

  private boolean mayReplayCyclicValues() {
    return (replayFilter.isAwaitingReplay(clock.getNanos())
            || replayFilter.isReplayingAcknowledgedReports(clock.getNanos()))
        && isWithinCyclicReplayLimit();
  }

  /**
   * Cyclic frames that keep the window full stop {@code clock}, so their count also ends the wait.
   */
  private boolean isWithinCyclicReplayLimit() {
    return cyclicFrameCount <= MAX_REPLAYED_CYCLIC_FRAMES
        || BootClock.getNanos() - lastMatchNanos < ReplayFilter.TIMEOUT_NANOS;
  }

  private CompletableFuture<Long> dropReport(PointUpdate update) {
    droppedReportPoints.add(update.point());
    staleValues.recordReplay(update, BootClock.getNanos());
    return NO_COMMIT;
  }

  private CompletableFuture<Long> publishReport(ChangeReport report) {
    Verdict replayVerdict = replayFilter.filterReport(report, clock.getNanos());
    if (replayVerdict != Verdict.NEW) {
      cyclicFrameCount = 0;
      lastMatchNanos = BootClock.getNanos();
    }
    PointUpdate update = report.update();
    if (replayVerdict == Verdict.REPEAT
        || (replayVerdict == Verdict.POSSIBLE_REPEAT && alarms.isUnchangedStatus(update))) {
      alarms.recordReplay(report, clock.getNanos());
      return dropReport(update);
    }
    boolean isOutdated = staleValues.recordReportTime(update, BootClock.getNanos());
    Verdict verdict = alarms.evaluateChangeReport(report, isOutdated, clock.getNanos());
    unfencedAlarms.recordReport(update, verdict != Verdict.REPEAT);
    if (verdict == Verdict.REPEAT && isOutdated) {
      return dropReport(update);
    }
    boolean mayRepeat = isOutdated || verdict != Verdict.NEW || replayVerdict != Verdict.NEW;
    boolean alarm = verdict != Verdict.REPEAT;
    // The late replay of an uncommitted report is a new alarm, but may be older than the last one.
    boolean mayBeOlder = !ChangeReport.isUnique(report.fingerprint()) && isLateReplayPossible();
    alarms.setMayBeReplayed(update.point(), alarm && (mayRepeat || mayBeOlder));
    CompletableFuture<Long> commit =
        publishChange(
            update.withAlarm(alarm),
            isOutdated,
            alarm && mayRepeat ? Kind.POSSIBLE_REPEAT : Kind.REPORT,
            report.fingerprint());
    return ChangeReport.isUnique(report.fingerprint())
        ? commit
        : commit.thenApply(this::recordAmbiguousReport);
  }

  private long recordAmbiguousReport(long reportNumber) {
    lastAmbiguousReportNumber = Math.max(lastAmbiguousReportNumber, reportNumber);
    return reportNumber;
  }

  private CompletableFuture<Long> publishChange(
      PointUpdate update, boolean isOutdated, Kind kind, long fingerprint) {
    boolean isChange = staleValues.recordPublication(update);
    if (isChange && (kind == Kind.POSSIBLE_REPEAT || isLateReplayPossible())) {
      interrogations.recordStaleValue(); // It may be older than the value that it replaces.
    }
    return queue.addUpdate(isOutdated ? markNotTopical(update) : update, kind, fingerprint);
  }

  private CompletableFuture<Long> publishValue(PointUpdate update, Kind kind) {
    staleValues.recordPublication(update);
    return queue.addUpdate(update, kind, 0);
  }

  /** Also requests the interrogation that replaces the value. */
  private PointUpdate markNotTopical(PointUpdate update) {
    interrogations.recordStaleValue();
    return update.withQuality(update.quality().withFlag(Quality.Flag.NOT_TOPICAL));
  }

  private boolean isAlarm(MonitorObject object) {
    return settings.alarmAddresses().get(object.update().point().number());
  }

  private static CompletableFuture<Long> combineCommits(List<CompletableFuture<Long>> commits) {
    return CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> commits.stream().mapToLong(CompletableFuture::join).max().orElse(0));
  }
}
