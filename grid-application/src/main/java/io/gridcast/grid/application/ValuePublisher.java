package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.Derivation;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores and publishes what {@link PointDeriver} derives from the frames of one append. A value
 * that cannot be stored still reaches the group stream and raises its alarm.
 */
final class ValuePublisher {
  private final Transaction transaction;
  private final int substation;
  private final long timestampMicros;
  private final GatewayLease lease;
  private final Alarms alarms;
  private final boolean isConnectionRetained;
  private final boolean mayGrowState;
  private final PointMapper mapper;
  private @Nullable ListedPoints list;
  private final List<ConnectionAppend.Notice> notices = new ArrayList<>();

  ValuePublisher(
      Transaction transaction,
      Message message,
      GatewayLease lease,
      Alarms alarms,
      boolean isConnectionRetained,
      boolean mayGrowState) {
    this.transaction = transaction;
    this.substation = message.sender().index();
    this.timestampMicros = message.timestampMicros();
    this.lease = lease;
    this.alarms = alarms;
    this.isConnectionRetained = isConnectionRetained;
    this.mayGrowState = mayGrowState;
    mapper = new PointMapper(transaction, substation);
  }

  List<ConnectionAppend.Notice> getNotices() {
    return notices;
  }

  void publishValues(ConnectionRecord.Values values, ConnectionRow connection, boolean isLate) {
    long connectionId = connection.getConnectionId();
    boolean hasCurrentType =
        !isLate
            && (values.evidence() == Evidence.INTERROGATION || connection.hasInterrogationEnded());
    boolean isReinterrogated =
        values.evidence() == Evidence.INTERROGATION
            && connection.hasInterrogationEnded()
            && connection.isSettled();
    list = list != null ? list : ListedPoints.readActive(transaction, substation);
    for (PointUpdate object : values.objects()) {
      if (values.evidence() == Evidence.REPORT && object.type().isDiscrete()) {
        transaction.markUrgent();
      }
      PointMapper.Target target =
          mapper.mapObject(object, connectionId, hasCurrentType, isReinterrogated);
      PointDefinition definition = list.findDefinition(target.point());
      // With the flag, the deriver says whether an alarm of this value may be a repeat.
      PointUpdate flagged = isMonitored(definition) ? object.withAlarm(true) : object;
      Observation observation =
          new Observation(
              flagged.withPoint(target.point()),
              values.evidence(),
              values.hasTimeTag(),
              connectionId,
              connection.getDataLossCount(),
              connection.isSettled(),
              isLate,
              hasCurrentType,
              timestampMicros);
      publishObservation(target, definition, observation);
    }
  }

  private void publishObservation(
      PointMapper.Target target, @Nullable PointDefinition definition, Observation observation) {
    PointRow previous = target.row();
    if (!isConnectionRetained) { // Its position among the point's readings is unknown.
      publishUnstoredValue(previous, definition, observation);
      return;
    }
    PointDeriver.Outcome outcome = PointDeriver.derivePoint(previous, observation);
    if (previous != null
        && !isMonitored(definition)
        && needsCorrectingAlarm(previous, observation.object(), outcome)) {
      outcome = outcome.withLabelledAlarm();
    }
    PointRow row = fitRow(previous, outcome.row());
    if (row == null) {
      addNotice(ConnectionAppend.Notice.Kind.NOT_STORED, target.point());
      publishUnstoredValue(previous, definition, observation);
      return;
    }
    transaction.put(target.key(), row.encode());
    if (target.replacedRow() != null) {
      deletePoint(target.replacedRow());
    }
    addNotices(previous, observation);
    PointUpdate update;
    if (definition != null && definition.isMonitored()) {
      ConditionCheck.Order certainOrder =
          outcome.changesState() ? ConditionCheck.Order.NEWEST : ConditionCheck.Order.OUTDATED;
      ConditionCheck.Order order =
          outcome.isOrderUncertain() ? ConditionCheck.Order.UNCERTAIN : certainOrder;
      update =
          checkCondition(definition, observation, order, outcome.possibleRepeat(), row.state());
    } else {
      update = raiseRequestedAlarm(previous, definition, observation, outcome, row.state());
    }
    if (!outcome.changesState()) {
      transaction.appendStreamUpdate(new LateUpdate(update).encode());
      if (previous != null && previous.source() != row.source()) {
        transaction.appendStreamUpdate(
            PointLabels.labelUpdate(row.createNotTopicalUpdate(), definition, null).encode());
      }
    } else if (row.source() == PointRow.Source.VERIFIED_READING) {
      transaction.appendStreamUpdate(update.encode());
    } else {
      transaction.appendStreamUpdate(markNotTopical(update).encode());
    }
  }

  private static boolean isMonitored(@Nullable PointDefinition definition) {
    return definition != null && definition.isMonitored();
  }

  private PointUpdate checkCondition(
      PointDefinition definition,
      Observation observation,
      ConditionCheck.Order order,
      boolean possibleRepeat,
      @Nullable PointState stored) {
    ConditionCheck check =
        alarms.checkValue(
            definition,
            observation.object().withAlarm(false),
            order,
            observation.evidence() == Evidence.REPORT);
    return alarms.applyCheck(
        check, createUpdate(observation, false, possibleRepeat && check.hasEvent()), stored);
  }

  /** Applies the gateway's own choice of alarm addresses, and returns the update for the stream. */
  private PointUpdate raiseRequestedAlarm(
      @Nullable PointRow previous,
      @Nullable PointDefinition definition,
      Observation observation,
      PointDeriver.Outcome outcome,
      PointState stored) {
    PointUpdate update = createUpdate(observation, outcome.raisesAlarm(), outcome.possibleRepeat());
    AlarmRow.PointChange change =
        new AlarmRow.PointChange(
            previous == null ? null : previous.state(),
            outcome.changesState(),
            outcome.isOrderUncertain());
    if (update.alarm()) {
      alarms.raisePointAlarm(update, definition, stored.version(), change);
    } else if (observation.object().alarm() && outcome.isOrderUncertain()) {
      AlarmList.extendUncertainty(substation, change, stored, transaction);
    }
    return PointLabels.labelUpdate(update, definition, null);
  }

  /**
   * A measurement's entry ends at another value without an alarm. If the entry's value may be a
   * replay, the first value with a certain order may instead be that of the earlier alarm.
   */
  private boolean needsCorrectingAlarm(
      PointRow previous, PointUpdate object, PointDeriver.Outcome outcome) {
    return object.alarm()
        && object.type().isMeasurement()
        && previous.source() == PointRow.Source.UNVERIFIED_READING
        && outcome.changesState()
        && !outcome.isOrderUncertain()
        && !outcome.raisesAlarm()
        && AlarmList.contradictsUncertainEntry(
            substation, previous.state(), object.value(), transaction);
  }

  /** The point still counts towards the quota, which also bounds the alarm entries. */
  private void deletePoint(PointRow row) {
    transaction.delete(Table.POINTS.createKey(substation, row.state().point()));
    transaction.appendStreamUpdate(row.createNotTopicalUpdate().encode());
    AlarmList.deactivateEntry(substation, row.state().point(), transaction);
  }

  /** Nothing shows that the value is unchanged, so at an alarm address it is a labelled alarm. */
  private void publishUnstoredValue(
      @Nullable PointRow row, @Nullable PointDefinition definition, Observation observation) {
    boolean raisesAlarm = observation.object().alarm();
    PointState state = row == null ? null : row.state();
    PointUpdate update = createUpdate(observation, raisesAlarm, raisesAlarm);
    if (definition != null && definition.isMonitored()) {
      update = checkCondition(definition, observation, ConditionCheck.Order.UNCERTAIN, true, state);
      if (row != null && row.copy() != null) { // The program's next value must read the entry.
        transaction.put(
            Table.POINTS.createKey(substation, row.state().point()),
            row.withHistory(row.history()).encode());
      }
    } else {
      if (raisesAlarm) {
        alarms.raisePointAlarm(
            update,
            definition,
            state == null ? 0 : state.version(),
            new AlarmRow.PointChange(state, false, true));
      }
      update = PointLabels.labelUpdate(update, definition, null);
    }
    GridUpdate<?> published = row == null ? markNotTopical(update) : new LateUpdate(update);
    transaction.appendStreamUpdate(published.encode());
  }

  /** Returns {@code row} within the limits on the state, or null if it cannot be stored. */
  private @Nullable PointRow fitRow(@Nullable PointRow previous, PointRow row) {
    if (previous == null) {
      return mayGrowState && alarms.getAccount().tryAddPoint() ? row : null;
    }
    if (mayGrowState) {
      return row;
    }
    int readingCount = Math.max(1, previous.history().readings().size());
    PointRow limited = row.withHistory(row.history().limitReadings(readingCount));
    return limited.encode().length <= previous.encode().length ? limited : null;
  }

  private PointUpdate createUpdate(
      Observation observation, boolean raisesAlarm, boolean possibleRepeat) {
    Derivation derivation =
        new Derivation(observation.evidence(), possibleRepeat, lease.getTopicalMillis());
    return observation.object().withAlarm(raisesAlarm).withDerivation(derivation);
  }

  private void addNotices(@Nullable PointRow previous, Observation observation) {
    PointUpdate object = observation.object();
    if (previous == null) {
      if (!object.point().hasNumber()) {
        addNotice(ConnectionAppend.Notice.Kind.NAMED, object.point());
      }
      return;
    }
    PointType previousType = previous.state().type();
    if (previousType != object.type() && previousType != PointType.UNSPECIFIED) {
      addNotice(ConnectionAppend.Notice.Kind.RETYPED, object.point());
    }
    if (observation.evidence() == Evidence.REPORT
        && observation.isSettled()
        && !observation.isLate()
        && object.sourceTimeMicros() != 0
        && object.sourceTimeMicros() < previous.history().maxTagMicros()) {
      addNotice(ConnectionAppend.Notice.Kind.OLD_TIME_TAG, object.point());
    }
  }

  private void addNotice(ConnectionAppend.Notice.Kind kind, PointId point) {
    if (notices.size() < ConnectionAppend.Receipt.MAX_NOTICE_COUNT) {
      notices.add(new ConnectionAppend.Notice(kind, point));
    }
  }

  private static PointUpdate markNotTopical(PointUpdate update) {
    return update.withQuality(update.quality().withFlag(Quality.Flag.NOT_TOPICAL));
  }
}
