package io.gridcast.grid.application;

import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import org.jspecify.annotations.Nullable;

/**
 * The pure function that derives a point and its alarm from what a gateway has received. IEC 104
 * cannot tell a replayed frame from a new one, so doubt sets a label or a quality, and discards
 * nothing.
 */
final class PointDeriver {
  /** A tag further ahead is not remembered, since it would label all later reports. */
  private static final long MAX_TAG_LEAD_MICROS = 3_600_000_000L;

  /**
   * The result for one observation.
   *
   * @param changesState whether the value is now the point's; otherwise it has a newer one
   */
  record Outcome(PointRow row, boolean changesState, boolean raisesAlarm, boolean possibleRepeat) {}

  private PointDeriver() {}

  static Outcome derivePoint(@Nullable PointRow previous, Observation observation) {
    ReadingHistory history = getHistory(previous);
    Reading reading = observation.toReading();
    Reading baseline = history.findBaseline(reading.connectionId());
    boolean differs =
        baseline == null ? history.hasEvictedReading() : reading.differsFrom(baseline);
    boolean isReport = observation.evidence() == Evidence.REPORT;
    boolean isDrift = baseline != null && reading.mayHaveDriftedFrom(baseline);
    boolean raisesAlarm = observation.object().alarm() && (isReport || (differs && !isDrift));
    boolean possibleRepeat = raisesAlarm && !(isReport && isFirstReport(history, observation));

    ReadingHistory nextHistory =
        (isReport ? recordReport(history, observation) : history).withReading(reading);
    if (previous != null && hasNewerValue(previous, observation)) {
      return new Outcome(previous.withHistory(nextHistory), false, raisesAlarm, possibleRepeat);
    }
    PointRow row =
        new PointRow(
            PointRow.createState(previous, observation.object(), observation.timestampMicros()),
            isVerified(previous, observation, differs)
                ? PointRow.Source.VERIFIED_READING
                : PointRow.Source.UNVERIFIED_READING,
            observation.hasCurrentType()
                || (previous != null && previous.isTypeConfirmedOn(reading.connectionId())),
            nextHistory);
    return new Outcome(row, true, raisesAlarm, possibleRepeat);
  }

  /** Another publisher's value is the baseline of a point that no gateway has published yet. */
  private static ReadingHistory getHistory(@Nullable PointRow row) {
    if (row == null) {
      return ReadingHistory.EMPTY;
    }
    if (!row.history().readings().isEmpty()) {
      return row.history();
    }
    PointState state = row.state();
    Quality quality = state.quality().withoutFlag(Quality.Flag.NOT_TOPICAL);
    return ReadingHistory.EMPTY.withReading(
        new Reading(0, 0, state.value(), quality, state.type()));
  }

  private static boolean hasNewerValue(PointRow row, Observation observation) {
    return observation.isLate()
        && (row.source() == PointRow.Source.PUBLISHER
            || row.history().getNewestConnectionId() > observation.connectionId());
  }

  /** Until its connection has settled, only an interrogation shows that a value is no replay. */
  private static boolean isVerified(
      @Nullable PointRow previous, Observation observation, boolean differs) {
    return !observation.isLate()
        && (observation.evidence() == Evidence.INTERROGATION
            || observation.isSettled()
            || (previous != null && previous.isVerifiedBefore(observation) && !differs));
  }

  /** Returns whether no unlabelled alarm can exist for the reported change. */
  private static boolean isFirstReport(ReadingHistory history, Observation report) {
    if (report.isLate()) {
      return false;
    }
    if (!report.hasTimeTag()) {
      return report.isSettled();
    }
    // A double transmission sends a change without a time tag, and then with one.
    boolean mayFollowUntaggedReport =
        report.isSettled()
            ? history.untaggedConnectionId() == report.connectionId()
            : history.untaggedConnectionId() != 0;
    if (mayFollowUntaggedReport) {
      return false;
    }
    PointUpdate object = report.object();
    if (object.sourceTimeMicros() == 0) { // An invalid tag, or one of 24 bits.
      return report.isSettled();
    }
    // The replay of an ambiguous tag may resolve to a later time than its original did.
    return object.sourceTimeMicros() > history.maxTagMicros()
        && !isTagTooFarAhead(report)
        && (report.isSettled() || !object.quality().hasFlag(Quality.Flag.AMBIGUOUS_TIME));
  }

  private static ReadingHistory recordReport(ReadingHistory history, Observation report) {
    if (!report.hasTimeTag()) {
      return history.withUntaggedReport(report.connectionId());
    }
    return isTagTooFarAhead(report)
        ? history
        : history.withTaggedReport(report.object().sourceTimeMicros());
  }

  private static boolean isTagTooFarAhead(Observation report) {
    return report.object().sourceTimeMicros() > report.timestampMicros() + MAX_TAG_LEAD_MICROS;
  }
}
