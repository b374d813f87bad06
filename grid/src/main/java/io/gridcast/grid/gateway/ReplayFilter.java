package io.gridcast.grid.gateway;

import io.gridcast.grid.gateway.ChangeReport.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Recognizes the change reports that an earlier connection has committed and the outstation sends
 * again. Each committed report matches at most once. Times are on a {@link BacklogClock}.
 *
 * <p>A unique fingerprint identifies a replay while one is expected. Other reports are a replay
 * only as a sequence: the first ones of the connection, equal to a suffix of the committed ones
 * that has each report whose acknowledgement the outstation cannot have. They are held until that
 * is decided. Any other match is a possible repeat.
 */
final class ReplayFilter {
  /** Well within the outstation's t1, since the frames of held reports are not acknowledged. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Some outstations replay only when the old connection times out, after up to t3 + t1. */
  static final long LATE_REPLAY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(40);

  record Decision(ChangeReport report, Verdict verdict) {}

  // The number of committed reports that have not matched yet, for each identity.
  private final Map<Long, Integer> acknowledgedUniqueCounts = new HashMap<>();
  private final Map<Long, Integer> unacknowledgedUniqueCounts = new HashMap<>();
  private final Map<Long, Integer> ambiguousCounts = new HashMap<>();

  private final List<Long> ambiguousSequence = new ArrayList<>();
  private final List<ChangeReport> heldReports = new ArrayList<>();
  private final List<Long> heldIdentities = new ArrayList<>();

  /** The last reports of {@code ambiguousSequence} that a replay must have. */
  private int minReplayCount;

  private long deadlineNanos = TIMEOUT_NANOS;
  private boolean matching;

  /**
   * The outstation may lack the acknowledgement of the last {@code unverifiedCount} of {@code
   * committedFingerprints}, and does lack that of the last {@code unacknowledgedCount}.
   */
  ReplayFilter(List<Long> committedFingerprints, long unverifiedCount, long unacknowledgedCount) {
    int size = committedFingerprints.size();
    int frameStartIndex = size; // A frame that has committed in part was never acknowledged.
    while (frameStartIndex > 0
        && ChangeReport.isContinued(committedFingerprints.get(frameStartIndex - 1))) {
      frameStartIndex--;
    }
    for (int index = 0; index < size; index++) {
      long identity = ChangeReport.getIdentity(committedFingerprints.get(index));
      boolean isUnverified = index >= size - unverifiedCount;
      if (ChangeReport.isUnique(identity)) {
        (isUnverified ? unacknowledgedUniqueCounts : acknowledgedUniqueCounts)
            .merge(identity, 1, Integer::sum);
      } else if (isUnverified && identity != 0) { // An inferred alarm has no fingerprint.
        ambiguousCounts.merge(identity, 1, Integer::sum);
        ambiguousSequence.add(identity);
        minReplayCount += index >= Math.min(frameStartIndex, size - unacknowledgedCount) ? 1 : 0;
      }
    }
    matching = minReplayCount > 0;
  }

  /** Returns whether a replayed sequence may still arrive or continue. */
  boolean isMatching() {
    return matching;
  }

  boolean hasHeldReports() {
    return !heldReports.isEmpty();
  }

  /** Returns whether a report without a unique fingerprint may still be replayed. */
  boolean hasAmbiguousReports() {
    return !ambiguousCounts.isEmpty();
  }

  /** Returns whether the replay of unacknowledged reports is due and incomplete. */
  boolean isAwaitingReplay(long nowNanos) {
    return nowNanos < deadlineNanos
        && (hasAmbiguousReports() || !unacknowledgedUniqueCounts.isEmpty());
  }

  /** Returns the reports that are now decided, in the order of their arrival. */
  List<Decision> filterReport(ChangeReport report, long nowNanos) {
    long identity = ChangeReport.getIdentity(report.fingerprint());
    boolean isExpected = nowNanos < deadlineNanos;
    boolean isUnacknowledged = takeMatch(unacknowledgedUniqueCounts, identity);
    if (isUnacknowledged || takeMatch(acknowledgedUniqueCounts, identity)) {
      // A later match may be new: some outstations keep a time tag when only the quality changes.
      if (!isExpected && !(isUnacknowledged && nowNanos < LATE_REPLAY_TIMEOUT_NANOS)) {
        return List.of(new Decision(report, Verdict.POSSIBLE_REPEAT));
      }
      deadlineNanos = isExpected ? nowNanos + TIMEOUT_NANOS : deadlineNanos;
      return List.of(new Decision(report, Verdict.REPEAT));
    }
    if (!matching) {
      return List.of(decideUnmatched(report));
    }
    deadlineNanos = nowNanos + TIMEOUT_NANOS;
    heldReports.add(report);
    heldIdentities.add(identity);
    int index = Collections.indexOfSubList(ambiguousSequence, heldIdentities);
    boolean mayContinue = index >= 0 && index + heldReports.size() < ambiguousSequence.size();
    return mayContinue ? List.of() : finishMatching();
  }

  /** Returns the held reports that the timeout decides. */
  List<Decision> advanceTime(long nowNanos) {
    if (nowNanos >= LATE_REPLAY_TIMEOUT_NANOS && !matching) {
      ambiguousCounts.clear();
    }
    return matching && nowNanos >= deadlineNanos ? finishMatching() : List.of();
  }

  private List<Decision> finishMatching() {
    matching = false;
    int endIndex = ambiguousSequence.size();
    int replayCount = Math.min(heldReports.size(), endIndex);
    while (!heldIdentities
        .subList(0, replayCount)
        .equals(ambiguousSequence.subList(endIndex - replayCount, endIndex))) {
      replayCount--;
    }
    if (replayCount >= minReplayCount) {
      ambiguousCounts.clear();
    } else {
      replayCount = 0;
    }
    List<Decision> decisions = new ArrayList<>();
    for (ChangeReport report : heldReports) {
      decisions.add(
          decisions.size() < replayCount
              ? new Decision(report, Verdict.REPEAT)
              : decideUnmatched(report));
    }
    heldReports.clear();
    heldIdentities.clear();
    return decisions;
  }

  private Decision decideUnmatched(ChangeReport report) {
    boolean mayRepeat = takeMatch(ambiguousCounts, ChangeReport.getIdentity(report.fingerprint()));
    return new Decision(report, mayRepeat ? Verdict.POSSIBLE_REPEAT : Verdict.NEW);
  }

  private static boolean takeMatch(Map<Long, Integer> counts, long identity) {
    boolean isPresent = counts.containsKey(identity);
    counts.computeIfPresent(identity, (unused, count) -> count == 1 ? null : count - 1);
    return isPresent;
  }
}
