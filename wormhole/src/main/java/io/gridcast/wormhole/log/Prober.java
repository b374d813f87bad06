package io.gridcast.wormhole.log;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Append;
import io.gridcast.wormhole.log.ControlMessage.Probe;
import io.gridcast.wormhole.log.ControlMessage.Reports;
import io.gridcast.wormhole.log.ControlMessage.SnapshotChunk;
import io.gridcast.wormhole.log.LogRecord.Boot;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;

/** Creates this host's probes, and derives the time, forks and cold starts from the others'. */
final class Prober {
  /** A cold start waits this many timeouts, so that an ordinary election comes first. */
  private static final int COLD_TIMEOUT_COUNT = 3;

  private static final long MAX_EPOCH_JITTER_MICROS = 100_000;
  private static final long NEVER = Long.MAX_VALUE;

  long forcedUntilNanos = Long.MIN_VALUE;

  private final CoreSettings settings;
  private final WormholePorts ports;
  private final LogStore store;
  private final Peers peers;
  private final Consensus consensus;
  private final LogWriter writer;
  private final AgreedClock clock;
  private final long timeoutNanos;

  /** Since when a rule has let this host form a term by a cold start, or {@link #NEVER}. */
  private long coldCandidateSinceNanos = NEVER;

  /** Until then a host that is syncing a vote delays the next cold start. */
  private long voteDeadlineNanos = Long.MIN_VALUE;

  private long evaluateAtNanos = Long.MIN_VALUE;

  /** This host is stalled unless it applies {@code pendingIndex} by then. */
  private long applyDeadlineNanos = NEVER;

  private long pendingIndex;

  Prober(
      LogContext context,
      WormholePorts ports,
      Consensus consensus,
      LogWriter writer,
      AgreedClock clock) {
    this.ports = ports;
    this.consensus = consensus;
    this.writer = writer;
    this.clock = clock;
    settings = context.settings();
    store = context.store();
    peers = context.peers();
    timeoutNanos = settings.electionTimeout().toNanos();
  }

  Probe createProbe(long nowNanos) {
    return new Probe(
        ports.getWallMicros(),
        clock.getEpochMicros(),
        clock.getMicros(),
        ports.getSyncedMicros(),
        consensus.isVoter(),
        store.isDiskEmpty(),
        consensus.hearsCoordinator(nowNanos),
        nowNanos < forcedUntilNanos,
        consensus.isSyncingVote(),
        coldCandidateSinceNanos != NEVER,
        consensus.isHalted(),
        writer.isSyncHung(nowNanos),
        isStalled(nowNanos),
        getRecentProbes(nowNanos).keySet().stream().mapToInt(host -> 1 << host).sum(),
        peers.hostStateSource.get(),
        writer.watermark,
        writer.earlierStored,
        store.getLast());
  }

  /** Time without a coordinator does not count, or every outage would end with a false stall. */
  void recordProgress(long nowNanos) {
    int host = consensus.getCoordinatorHost();
    Probe probe = host == Consensus.NO_HOST ? null : peers.get(host).probe;
    long knownIndex =
        probe != null ? probe.last().index() : host == settings.host() ? store.getLastIndex() : 0;
    if (writer.applied.index() >= Math.min(pendingIndex, knownIndex)) {
      pendingIndex = knownIndex;
      applyDeadlineNanos = nowNanos + settings.hostTimeout().toNanos();
    }
  }

  boolean isStalled(long nowNanos) {
    return writer.applied.index() < pendingIndex && nowNanos > applyDeadlineNanos;
  }

  void onRoleChanged(Role role, long nowNanos) {
    if (role == Role.VOTED) {
      voteDeadlineNanos = nowNanos + settings.hostTimeout().toNanos();
    } else if (role != Role.UNATTACHED) {
      forcedUntilNanos = nowNanos;
      coldCandidateSinceNanos = NEVER;
    }
  }

  /**
   * Returns whether a quorum runs on a log that diverges from this one. One disk halts no other.
   */
  boolean hasDivergedQuorum(long nowNanos) {
    return peers.getProbesSince(nowNanos - 2 * settings.getProbeIntervalNanos()).values().stream()
            .filter(peer -> peer.hasCoordinator() && peer.last().isHistoryCommitted())
            .filter(peer -> store.getLast().divergesFrom(peer.last()))
            .count()
        >= Thresholds.QUORUM;
  }

  /**
   * Returns whether following the sender could overwrite committed records, or its reports refer to
   * a state that this log does not lead to.
   */
  boolean isFromOtherLog(int sender, ControlFrame frame) {
    LogPosition last = store.getLast();
    boolean isReport = frame.message() instanceof Reports;
    if (frame.senderBranchId() == last.getBranchId()
        || last.index() == 0
        || !(isReport
            || frame.message() instanceof Append
            || frame.message() instanceof SnapshotChunk)) {
      return false;
    }
    Probe probe = peers.get(sender).probe;
    return probe == null
        || probe.last().getBranchId() != frame.senderBranchId()
        || !(isReport ? last.covers(probe.last()) : probe.last().covers(last));
  }

  /**
   * Takes a probe's reading of the clock. An epoch that never committed is later than the cell's if
   * the wall clocks have stepped back since, so a term's committed epoch overrides it.
   */
  void adoptReading(int sender, Probe probe, long committedEpochMicros) {
    if (consensus.getCoordinatorHost() == settings.host()
        && probe.epochMicros() != clock.getEpochMicros()) {
      return; // The term's first record states the epoch of all of its timestamps.
    }
    if (consensus.isCurrent() && probe.last().term() <= store.getTerm()) {
      if (probe.epochMicros() > committedEpochMicros) {
        return;
      }
      if (sender == consensus.getCoordinatorHost() && probe.epochMicros() == committedEpochMicros) {
        clock.discardEpochAfter(committedEpochMicros);
      }
    }
    clock.adoptReading(probe.epochMicros(), probe.cellMicros());
  }

  /** Sets a new coordinator's clock, before its first record, which is of {@code kind}. */
  void selectEpoch(LogRecord.Kind kind, LogApplication application) {
    long lastMicros = store.getLast().timestampMicros();
    long logEpochMicros = application.getEpochMicros();
    for (long index = writer.applied.index() + 1; index <= store.getLastIndex(); index++) {
      LogRecord record = store.getRecord(index);
      if (record.term() != store.getPosition(index - 1).term()) {
        logEpochMicros = Math.max(logEpochMicros, application.decodeEpoch(record.payload()));
      }
    }
    // A clock of a superseded epoch is not comparable with the log's timestamps and expiries.
    if (clock.getEpochMicros() != logEpochMicros && clock.getEpochMicros() <= lastMicros) {
      clock.discardEpochAfter(0);
    }
    // An epoch expires everything, so a cold start may step to the wall clocks. A new history or a
    // rollback begins one too: it may have kept a command and lost its claim.
    boolean isCold = kind != LogRecord.Kind.ORDINARY;
    long startMicros = Math.max(lastMicros + 1, getMedianWallMicros());
    if (!clock.isKnown()
        || (isCold
            && startMicros - clock.getMicros() > settings.maxClockSkew().toMillis() * 1000)) {
      if (startMicros == lastMicros + 1) { // Two restores of one copy must not share an epoch.
        startMicros += Math.floorMod(ports.getRandomLong(), MAX_EPOCH_JITTER_MICROS);
      }
      clock.adoptReading(startMicros, startMicros);
    } else if (kind == LogRecord.Kind.NEW_HISTORY || (isCold && mayLackSyncedRecord())) {
      long agreedMicros = Math.max(lastMicros + 1, clock.getMicros());
      clock.adoptReading(agreedMicros, agreedMicros);
    }
  }

  long getMedianWallMicros() {
    return peers.getMedianWallMicros(ports.getWallMicros(), ports.getNanos());
  }

  /** Returns the probes of the hosts that count as reachable. */
  NavigableMap<Integer, Probe> getReachableProbes() {
    return peers.getProbesSince(ports.getNanos() - 4 * settings.getProbeIntervalNanos());
  }

  /** Only a link that works in both directions can carry a vote. */
  ColdStart evaluateColdStart(long nowNanos) {
    NavigableMap<Integer, Probe> probes = getRecentProbes(nowNanos);
    probes.values().removeIf(probe -> (probe.heardHostMask() >> settings.host() & 1) == 0);
    probes.put(settings.host(), createProbe(nowNanos));
    return new ColdStart(settings.host(), store.getLast(), probes);
  }

  void tryColdStart(long nowNanos) {
    long outageNanos = consensus.getOutageNanos(nowNanos);
    if (outageNanos == 0
        || nowNanos < evaluateAtNanos
        || consensus.getCoordinatorHost() != Consensus.NO_HOST) {
      return;
    }
    // The random part separates candidates that split a vote, which would otherwise repeat it.
    evaluateAtNanos =
        nowNanos + Math.floorMod(ports.getRandomLong(), 2 * settings.getHeartbeatNanos());
    ColdStart coldStart = evaluateColdStart(nowNanos);
    Optional<Event> rule =
        coldStart.selectRule(outageNanos >= settings.coldStartTimeout().toNanos());
    coldCandidateSinceNanos =
        rule.isEmpty() || consensus.isSyncingVote()
            ? NEVER
            : Math.min(coldCandidateSinceNanos, nowNanos);
    // The candidates first learn of each other. A new term would void the votes being synced.
    if (coldCandidateSinceNanos <= nowNanos - COLD_TIMEOUT_COUNT * timeoutNanos
        && !coldStart.hasPreferredCandidate
        && (nowNanos >= voteDeadlineNanos
            || getRecentProbes(nowNanos).values().stream().noneMatch(Probe::syncingPromise))) {
      List<Boot> boots =
          coldStart.participants.stream()
              .map(host -> new Boot(host, peers.get(host).bootId))
              .toList();
      consensus.startColdCampaign(rule.orElseThrow(), boots);
    }
  }

  private NavigableMap<Integer, Probe> getRecentProbes(long nowNanos) {
    return peers.getProbesSince(nowNanos - 3 * timeoutNanos);
  }

  /** Any 4 hosts with a sync marker include one of the 4 that synced each committed record. */
  private boolean mayLackSyncedRecord() {
    long latestMicros = ports.getSyncedMicros();
    int markerCount = Long.signum(latestMicros);
    for (Probe probe : getReachableProbes().values()) { // An older marker may have advanced.
      long syncedMicros = probe.halted() ? 0 : probe.syncedMicros();
      latestMicros = Math.max(latestMicros, syncedMicros);
      markerCount += Long.signum(syncedMicros);
    }
    return markerCount < Thresholds.QUORUM || latestMicros > store.getLast().timestampMicros();
  }
}
