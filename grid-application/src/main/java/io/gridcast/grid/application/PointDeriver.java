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
   * @param isOrderUncertain whether this value and the point's previous one may be in either order
   */
  record Outcome(
      PointRow row,
      boolean changesState,
      boolean isOrderUncertain,
      boolean raisesAlarm,
      boolean possibleRepeat) {
    Outcome withLabelledAlarm() {
      return new Outcome(row, changesState, isOrderUncertain, true, true);
    }
  }

  private PointDeriver() {}

  static Outcome derivePoint(@Nullable PointRow previous, Observation observation) {
    ReadingHistory history = getHistory(previous);
    Reading reading = observation.toReading();
    Reading baseline = history.findBaseline(reading.connectionId());
    boolean differs =
        baseline == null ? history.hasEvictedReading() : reading.differsFrom(baseline);
    boolean isReport = observation.evidence() == Evidence.REPORT;
    boolean isDrift = baseline != null && reading.mayHaveDriftedFrom(baseline);
    boolean isSuperseded = previous != null && hasNewerValue(previous, observation);
    // A polled value then differs from one of the two values that may be the last.
    boolean resolvesConflict = !isSuperseded && previous != null && previous.hasUnstoredReading();
    boolean raisesAlarm =
        observation.object().alarm() && (isReport || (differs && !isDrift) || resolvesConflict);
    boolean isFirstReport = isReport && isFirstReport(history, observation);
    boolean possibleRepeat = raisesAlarm && !isFirstReport;

    // A replay may precede the lost report, so only a later polled value can reveal that.
    // A differing scan leaves that to the correcting alarm, unless its 0 makes no entry active.
    boolean postponesComparison =
        baseline != null
            && reading.type().isMeasurement()
            && reading.mayFollowLoss(baseline)
            && mayBeReplay(observation)
            && (isReport || !differs || reading.value() == 0);
    ReadingHistory nextHistory =
        (isReport ? recordReport(history, observation, isFirstReport) : history)
            .withReading(postponesComparison ? reading.withPendingComparison() : reading);
    if (previous != null && isSuperseded) {
      PointRow row = previous.withHistory(nextHistory);
      // The later connection's value may itself be a replay.
      boolean isOrderUncertain =
          previous.source() == PointRow.Source.UNVERIFIED_READING
              && !hasOlderTag(previous, observation);
      return new Outcome(row, false, isOrderUncertain, raisesAlarm, possibleRepeat);
    }

    nextHistory =
        nextHistory.withUnorderedInterrogation(
            observation.evidence() == Evidence.INTERROGATION
                || (history.isInterrogationUnordered() && !observation.isSettled()));
    boolean isVerified = isVerified(previous, observation, differs);
    PointRow.Source source =
        isVerified ? PointRow.Source.VERIFIED_READING : PointRow.Source.UNVERIFIED_READING;
    boolean isTypeConfirmed =
        observation.hasCurrentType()
            || (previous != null && previous.isTypeConfirmedOn(reading.connectionId()));
    if (previous != null && mayBeReplay(observation) && hasOlderTag(previous, observation)) {
      // The outstation's clock may have been set back instead, so neither value is verified.
      PointRow row =
          new PointRow(
              previous.state(),
              previous.source() == PointRow.Source.PUBLISHER ? previous.source() : source,
              isTypeConfirmed,
              nextHistory);
      return new Outcome(row, false, !isVerified, raisesAlarm, raisesAlarm);
    }

    PointState state =
        PointRow.createState(previous, observation.object(), observation.timestampMicros());
    boolean isOrderUncertain =
        !isVerified && mayBeReplay(observation) && !hasNewestTag(previous, observation);
    return new Outcome(
        new PointRow(state, source, isTypeConfirmed, nextHistory),
        true,
        isOrderUncertain,
        raisesAlarm,
        possibleRepeat);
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

  /**
   * Returns whether the time tag precedes that of the point's value, or else of its last report.
   */
  private static boolean hasOlderTag(PointRow row, Observation observation) {
    PointState state = row.state();
    long newestTagMicros =
        state.sourceTimeMicros() != 0 ? state.sourceTimeMicros() : row.history().maxTagMicros();
    return hasComparableTag(observation)
        && state.type() == observation.object().type()
        && observation.object().sourceTimeMicros() < newestTagMicros;
  }

  /** Returns whether the time tag shows that no stored, reported or interrogated value is newer. */
  private static boolean hasNewestTag(@Nullable PointRow row, Observation observation) {
    long tagMicros = observation.object().sourceTimeMicros();
    if (row == null
        || row.history().isInterrogationUnordered()
        || !hasComparableTag(observation)
        || tagMicros < row.history().maxTagMicros()) {
      return false;
    }
    long storedTagMicros = row.state().sourceTimeMicros();
    return !row.differsFrom(observation.toReading())
        || (storedTagMicros != 0 && tagMicros > storedTagMicros);
  }

  private static boolean mayBeReplay(Observation observation) {
    return !observation.isSettled() && observation.evidence() != Evidence.INTERROGATION;
  }

  private static boolean hasComparableTag(Observation observation) {
    return observation.evidence() == Evidence.REPORT
        && observation.object().sourceTimeMicros() != 0
        && !observation.object().quality().hasFlag(Quality.Flag.AMBIGUOUS_TIME);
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
    if (report.isLate() || history.firstReportFormat().mayHaveCopy(report)) {
      return false;
    }
    PointUpdate object = report.object();
    if (object.sourceTimeMicros() == 0) { // No tag, an invalid one, or one of 24 bits.
      return report.isSettled();
    }
    // The replay of an ambiguous tag may resolve to a later time than its original did.
    return object.sourceTimeMicros() > history.maxTagMicros()
        && !isTagTooFarAhead(report)
        && (report.isSettled() || !object.quality().hasFlag(Quality.Flag.AMBIGUOUS_TIME));
  }

  private static ReadingHistory recordReport(
      ReadingHistory history, Observation report, boolean isFirstReport) {
    ReadingHistory recorded =
        isFirstReport ? history.withFirstReport(ReportFormat.ofReport(report)) : history;
    return isTagTooFarAhead(report)
        ? recorded
        : recorded.withTaggedReport(report.object().sourceTimeMicros());
  }

  private static boolean isTagTooFarAhead(Observation report) {
    return report.object().sourceTimeMicros() > report.timestampMicros() + MAX_TAG_LEAD_MICROS;
  }
}
