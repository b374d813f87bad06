package io.gridcast.gateway;

import io.gridcast.gateway.ChangeReport.Verdict;
import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the change reports that an earlier connection has committed and the outstation sends
 * again. Each committed report matches at most once. Times are on a {@link BacklogClock}.
 *
 * <p>Only a unique fingerprint identifies a replay. Any other match is a possible repeat, since an
 * equal new change has the same frames.
 */
final class ReplayFilter {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Some outstations replay only when the old connection times out, after up to t3 + t1. */
  static final long LATE_REPLAY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(40);

  private record LastReport(Reading reading, long sourceTimeMicros) {}

  // The number of committed reports that have not matched yet, for each fingerprint.
  private final Map<Long, Integer> acknowledgedCounts = new HashMap<>();
  private final Map<Long, Integer> unacknowledgedUniqueCounts = new HashMap<>();
  private final Map<Long, Integer> ambiguousCounts = new HashMap<>();

  /** The committed reports that may be the first of two transmissions. */
  private final Map<Long, Integer> firstTransmissionCounts = new HashMap<>();

  /** For each point, the last report with its current time tag. */
  private final Map<PointId, LastReport> lastReports = new HashMap<>();

  private final boolean hasCommittedReports;
  private long deadlineNanos = TIMEOUT_NANOS;

  /** Whether the outstation replays acknowledged reports, from a queue for each gateway. */
  private boolean replaysAcknowledgedReports;

  /** The earliest time tag of the acknowledged reports that were taken for replays. */
  private long earliestReplayMicros = Long.MAX_VALUE;

  /** That of the last committed report with a unique fingerprint, or 0. */
  private long lastUniqueFingerprint;

  /** The last report with a unique fingerprint that has matched no committed one. */
  private @Nullable PointUpdate lastNewUpdate;

  /**
   * The outstation may lack the acknowledgement of the last {@code unverifiedCount} of {@code
   * committedFingerprints}.
   */
  ReplayFilter(List<Long> committedFingerprints, long unverifiedCount) {
    int size = committedFingerprints.size();
    hasCommittedReports = size > 0;
    for (int index = 0; index < size; index++) {
      long fingerprint = committedFingerprints.get(index);
      if (fingerprint == 0) {
        continue; // An inferred alarm has no fingerprint.
      }
      boolean isUnique = ChangeReport.isUnique(fingerprint);
      Map<Long, Integer> unverifiedCounts = isUnique ? unacknowledgedUniqueCounts : ambiguousCounts;
      (index < size - unverifiedCount ? acknowledgedCounts : unverifiedCounts)
          .merge(fingerprint, 1, Integer::sum);
      if (isUnique) {
        lastUniqueFingerprint = fingerprint;
      } else {
        firstTransmissionCounts.merge(fingerprint, 1, Integer::sum);
      }
    }
  }

  /** Returns whether an unacknowledged report without a unique fingerprint may be replayed. */
  boolean hasAmbiguousReports() {
    return !ambiguousCounts.isEmpty();
  }

  /** Returns whether the replay of unacknowledged reports is due and incomplete. */
  boolean isAwaitingReplay(long nowNanos) {
    return nowNanos < deadlineNanos
        && (hasAmbiguousReports() || !unacknowledgedUniqueCounts.isEmpty());
  }

  /** Returns whether a replay of acknowledged reports has begun and has not reached the last. */
  boolean isReplayingAcknowledgedReports(long nowNanos) {
    return nowNanos < deadlineNanos
        && replaysAcknowledgedReports
        && acknowledgedCounts.containsKey(lastUniqueFingerprint);
  }

  /** Returns whether an event queue for each gateway may still send another gateway's frames. */
  boolean mayReplayAcknowledgedFrames(long nowNanos) {
    return nowNanos < deadlineNanos && hasCommittedReports;
  }

  /** A polled value has no source time. */
  void recordStoredValue(PointUpdate update) {
    recordLastReport(update, Reading.createStoredReading(update));
  }

  private void recordLastReport(PointUpdate update, Reading reading) {
    if (lastReports.size() < Quotas.MAX_POINTS_PER_SUBSTATION
        || lastReports.containsKey(update.point())) {
      lastReports.put(update.point(), new LastReport(reading, update.sourceTimeMicros()));
    }
  }

  Verdict filterReport(ChangeReport report, long nowNanos) {
    long fingerprint = report.fingerprint();
    boolean isExpected = nowNanos < deadlineNanos;
    if (!ChangeReport.isUnique(fingerprint)) {
      // An outstation with an event queue for each gateway also replays acknowledged reports.
      if (takeMatch(ambiguousCounts, fingerprint)
          || (isExpected && takeMatch(acknowledgedCounts, fingerprint))) {
        return Verdict.POSSIBLE_REPEAT;
      }
    } else {
      boolean isUnacknowledged = takeMatch(unacknowledgedUniqueCounts, fingerprint);
      if (isUnacknowledged || takeMatch(acknowledgedCounts, fingerprint)) {
        deadlineNanos = isExpected ? nowNanos + TIMEOUT_NANOS : deadlineNanos;
        // A later match may be new: some outstations keep a time tag when only the quality changes.
        boolean isDue = isExpected || (isUnacknowledged && nowNanos < LATE_REPLAY_TIMEOUT_NANOS);
        boolean mayBeNew = recordMatch(report.update(), isUnacknowledged);
        return isDue && !mayBeNew && !followsNewChange(report.update())
            ? Verdict.REPEAT
            : Verdict.POSSIBLE_REPEAT;
      }
      lastNewUpdate = report.update();
      recordLastReport(report.update(), new Reading(report.update()));
    }
    return report.hasTimeTag() && takeMatch(firstTransmissionCounts, report.untaggedFingerprint())
        ? Verdict.POSSIBLE_REPEAT
        : Verdict.NEW;
  }

  void advanceTime(long nowNanos) {
    if (nowNanos >= LATE_REPLAY_TIMEOUT_NANOS) {
      ambiguousCounts.clear();
      firstTransmissionCounts.clear();
    }
  }

  /**
   * Returns whether {@code update}, which equals a committed report, may be a further change with
   * the time tag of the point's last report. The replay of an unacknowledged report is expected.
   */
  private boolean recordMatch(PointUpdate update, boolean isUnacknowledged) {
    long timeMicros = update.sourceTimeMicros();
    // A new change cannot have an earlier time tag than a committed report.
    replaysAcknowledgedReports |= earliestReplayMicros < timeMicros;
    LastReport lastReport = lastReports.get(update.point());
    boolean isChange = false;
    if (lastReport != null && lastReport.sourceTimeMicros() == timeMicros) {
      Reading reading = new Reading(update);
      isChange = !lastReport.reading().matchesReading(reading);
      recordLastReport(update, reading);
    } else if (lastReport != null && lastReport.sourceTimeMicros() != 0) {
      replaysAcknowledgedReports |= !isUnacknowledged;
    }
    if (!isUnacknowledged && !isChange) {
      earliestReplayMicros = Math.min(earliestReplayMicros, timeMicros);
    }
    return isChange && !isUnacknowledged && !replaysAcknowledgedReports;
  }

  /** A point can return to a value within the resolution of its time tag. */
  private boolean followsNewChange(PointUpdate update) {
    return lastNewUpdate != null
        && lastNewUpdate.point().equals(update.point())
        && lastNewUpdate.sourceTimeMicros() == update.sourceTimeMicros();
  }

  private static boolean takeMatch(Map<Long, Integer> counts, long fingerprint) {
    boolean isPresent = counts.containsKey(fingerprint);
    counts.computeIfPresent(fingerprint, (unused, count) -> count == 1 ? null : count - 1);
    return isPresent;
  }
}
