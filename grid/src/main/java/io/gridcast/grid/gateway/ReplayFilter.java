package io.gridcast.grid.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Removes the change reports that an earlier connection has committed and the outstation sends
 * again. It has no clock.
 *
 * <p>A unique fingerprint identifies a replay by itself. Other reports are a replay only as a
 * sequence: the first ones of the connection, equal to a suffix of those whose acknowledgement may
 * not have arrived. They are held until that is decided.
 */
final class ReplayFilter {
  /** Well within the outstation's t1, since the frames of held reports are not acknowledged. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Set<Long> uniqueFingerprints;
  private final List<Long> unacknowledgedFingerprints;
  private final List<ChangeReport> heldReports = new ArrayList<>();
  private final List<Long> heldFingerprints = new ArrayList<>();
  private long deadlineNanos = Long.MAX_VALUE;
  private boolean matching;

  /** The last {@code unacknowledgedCount} of {@code committedFingerprints} are unacknowledged. */
  ReplayFilter(List<Long> committedFingerprints, long unacknowledgedCount) {
    uniqueFingerprints =
        committedFingerprints.stream().filter(ChangeReport::isUnique).collect(Collectors.toSet());
    unacknowledgedFingerprints =
        committedFingerprints.stream()
            .skip(Math.max(0, committedFingerprints.size() - unacknowledgedCount))
            .filter(fingerprint -> !ChangeReport.isUnique(fingerprint))
            .toList();
    matching = !unacknowledgedFingerprints.isEmpty();
  }

  /** Returns whether a replayed sequence may still arrive or continue. */
  boolean isMatching() {
    return matching;
  }

  boolean hasHeldReports() {
    return !heldReports.isEmpty();
  }

  /** Returns the reports that are now known to be new, in the order of their arrival. */
  List<ChangeReport> filterReport(ChangeReport report, long nowNanos) {
    deadlineNanos = nowNanos + TIMEOUT_NANOS;
    if (uniqueFingerprints.contains(report.fingerprint())) {
      return List.of();
    }
    if (!matching) {
      return List.of(report);
    }
    heldReports.add(report);
    heldFingerprints.add(report.fingerprint());
    int index = Collections.indexOfSubList(unacknowledgedFingerprints, heldFingerprints);
    boolean mayContinue =
        index >= 0 && index + heldReports.size() < unacknowledgedFingerprints.size();
    return mayContinue ? List.of() : finishMatching();
  }

  /** Returns the held reports that the timeout proves new. The first call starts the timeout. */
  List<ChangeReport> advanceTime(long nowNanos) {
    deadlineNanos = Math.min(deadlineNanos, nowNanos + TIMEOUT_NANOS);
    return matching && nowNanos >= deadlineNanos ? finishMatching() : List.of();
  }

  private List<ChangeReport> finishMatching() {
    matching = false;
    int endIndex = unacknowledgedFingerprints.size();
    int replayCount = Math.min(heldReports.size(), endIndex);
    while (!heldFingerprints
        .subList(0, replayCount)
        .equals(unacknowledgedFingerprints.subList(endIndex - replayCount, endIndex))) {
      replayCount--;
    }
    List<ChangeReport> newReports =
        List.copyOf(heldReports.subList(replayCount, heldReports.size()));
    heldReports.clear();
    heldFingerprints.clear();
    return newReports;
  }
}
