package io.gridcast.grid.gateway;

import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.gateway.ChangeReport.Verdict;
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

  // The number of committed reports that have not matched yet, for each fingerprint.
  private final Map<Long, Integer> acknowledgedCounts = new HashMap<>();
  private final Map<Long, Integer> unacknowledgedUniqueCounts = new HashMap<>();
  private final Map<Long, Integer> ambiguousCounts = new HashMap<>();

  /** The committed reports that may be the first of two transmissions. */
  private final Map<Long, Integer> firstTransmissionCounts = new HashMap<>();

  /** For each point, the last report with its current time tag. */
  private final Map<PointId, PointUpdate> lastReports = new HashMap<>();

  private long deadlineNanos = TIMEOUT_NANOS;

  /** Whether the outstation replays acknowledged reports, from a queue for each gateway. */
  private boolean replaysAcknowledgedReports;

  /** The last report with a unique fingerprint that has matched no committed one. */
  private @Nullable PointUpdate lastNewUpdate;

  /**
   * The outstation may lack the acknowledgement of the last {@code unverifiedCount} of {@code
   * committedFingerprints}.
   */
  ReplayFilter(List<Long> committedFingerprints, long unverifiedCount) {
    int size = committedFingerprints.size();
    for (int index = 0; index < size; index++) {
      long fingerprint = committedFingerprints.get(index);
      if (fingerprint == 0) {
        continue; // An inferred alarm has no fingerprint.
      }
      boolean isUnique = ChangeReport.isUnique(fingerprint);
      Map<Long, Integer> unverifiedCounts = isUnique ? unacknowledgedUniqueCounts : ambiguousCounts;
      (index < size - unverifiedCount ? acknowledgedCounts : unverifiedCounts)
          .merge(fingerprint, 1, Integer::sum);
      if (!isUnique) {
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

  /** Records a stored value or a new report. A polled value has no source time. */
  void recordLastReport(PointUpdate update) {
    if (lastReports.size() < Quotas.MAX_POINTS_PER_SUBSTATION
        || lastReports.containsKey(update.point())) {
      lastReports.put(update.point(), update);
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
      recordLastReport(report.update());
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
    PointUpdate lastReport = lastReports.get(update.point());
    if (lastReport == null || lastReport.sourceTimeMicros() != update.sourceTimeMicros()) {
      replaysAcknowledgedReports |= !isUnacknowledged;
      return false;
    }
    recordLastReport(update);
    return !isUnacknowledged
        && !replaysAcknowledgedReports
        && !new Reading(lastReport).equals(new Reading(update));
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
