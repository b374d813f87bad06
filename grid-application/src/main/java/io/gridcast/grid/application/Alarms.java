package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.AlarmCondition;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Raises the alarms of one substation in one call: on the consoles' stream, in the alarm list and
 * in its history.
 */
final class Alarms {
  private static final byte[] NO_ATTACHMENT = new byte[0];

  private final Transaction transaction;
  private final int substation;
  private final long timestampMicros;
  private final boolean mayGrowState;
  private @Nullable SubstationAccount account;

  Alarms(Transaction transaction, int substation, Message message, boolean mayGrowState) {
    this.transaction = transaction;
    this.substation = substation;
    this.timestampMicros = message.timestampMicros();
    this.mayGrowState = mayGrowState;
  }

  /** Returns the size of the history row of a lost connection, which is equal for each cause. */
  static int getLossEntryBytes() {
    GridEvent.Alarm alarm = createConnectionAlarm(0, DisconnectCause.LEASE_EXPIRED);
    return new HistoryEntry(0, 0, alarm).encode().length;
  }

  /** Reads the account at its first use, since most calls raise no alarm and add no point. */
  SubstationAccount getAccount() {
    if (account == null) {
      account = new SubstationAccount(transaction, substation);
    }
    return account;
  }

  void saveAccount() {
    if (account != null) {
      account.save();
    }
  }

  /** Raises the alarm that a publisher asks for, at a point that the list does not monitor. */
  void raisePointAlarm(
      PointUpdate update,
      @Nullable PointDefinition definition,
      long version,
      AlarmRow.PointChange change) {
    GridEvent.Alarm alarm = createAlarm(update, version);
    // Only a stored point gets an entry, so the limit on points also bounds the entries.
    AlarmList.addOccurrence(
        alarm, timestampMicros, change, mayGrowState && version != 0, transaction);
    raiseAlarm(
        definition == null
            ? alarm
            : alarm.withUpdate(PointLabels.labelUpdate(update, definition, null)));
  }

  /** See {@link ConditionCheck#checkValue}. {@link #applyCheck} must follow. */
  ConditionCheck checkValue(
      PointDefinition definition, PointUpdate raw, ConditionCheck.Order order, boolean isReport) {
    AlarmRow row = AlarmList.readRow(substation, raw.point(), transaction);
    return ConditionCheck.checkValue(definition, row, raw, order, isReport);
  }

  /**
   * Raises or ends the alarm of a monitored point, and returns {@code raw} as the streams show it.
   *
   * @param stored the point after this value, or null if it has no room
   */
  PointUpdate applyCheck(ConditionCheck check, PointUpdate raw, @Nullable PointState stored) {
    PointUpdate labelled =
        PointLabels.labelUpdate(
            raw.withAlarm(check.hasEvent()), check.definition(), check.condition());
    AlarmRow row = check.row();
    long version = stored == null ? 0 : stored.version();
    boolean mayWriteRow = row.verdict() != null || (mayGrowState && stored != null);
    AlarmRow.Verdict verdict = new AlarmRow.Verdict(check.next(), 0);
    if (check.isOccurrence() && !mayWriteRow) {
      AlarmList.addOverflow(createAlarm(raw, version), timestampMicros, transaction);
    } else if (check.isOccurrence()) {
      boolean keepsValue = check.condition() != check.next() && row.entry().isActive();
      AlarmList.writeRow(addOccurrence(row, raw, keepsValue).withVerdict(verdict), transaction);
    } else if (mayWriteRow && AlarmList.hasOccurrence(row) && !verdict.equals(row.verdict())) {
      AlarmList.writeRow(row.withVerdict(verdict), transaction);
    }
    if (check.hasEvent()) {
      raiseAlarm(createAlarm(labelled, version));
    }
    if (check.hasEvent() && check.condition() != check.next() && stored != null) {
      // The alarm was outdated, and a console must not take it for the point's condition.
      PointUpdate current =
          PointLabels.labelUpdate(
              createUpdate(stored).withAlarm(true), check.definition(), check.next());
      raiseAlarm(new GridEvent.Alarm(substation, version, current, true));
    }
    return labelled;
  }

  /** Brings a point's entry into line with a new list. */
  void checkStoredValue(ListedPoints list, PointRow row, GatewayLease lease) {
    if (row.state().point().hasNumber()) {
      checkStoredState(
          list.findDefinition(row.state().point()), row.getState(lease), row.getOrder());
    }
  }

  /** Unless {@code definition} is monitored, it ends the alarm that an earlier list has raised. */
  void checkStoredState(
      @Nullable PointDefinition definition, PointState state, ConditionCheck.Order order) {
    PointUpdate raw = createUpdate(state);
    if (definition != null && definition.isMonitored()) {
      applyCheck(checkValue(definition, raw, order, false), raw, state);
      return;
    }
    AlarmRow entry = AlarmList.readRow(substation, state.point(), transaction);
    if (entry.verdict() != null && entry.entry().isActive()) {
      AlarmList.writeRow(entry.withVerdict(AlarmRow.Verdict.NORMAL), transaction);
      raiseAlarm(
          createAlarm(
              PointLabels.labelUpdate(raw.withAlarm(true), definition, AlarmCondition.NORMAL),
              state.version()));
    }
  }

  /** Raises an extension's own alarm, or ends it if {@code raised} is null. */
  void changeExtensionAlarm(PointUpdate update, AlarmRow.@Nullable Verdict raised) {
    AlarmRow row = AlarmList.readRow(substation, update.point(), transaction);
    AlarmRow.Verdict previous = Objects.requireNonNullElse(row.verdict(), AlarmRow.Verdict.NORMAL);
    AlarmRow.Verdict verdict =
        raised != null ? raised : new AlarmRow.Verdict(AlarmCondition.NORMAL, previous.priority());
    PointLabel label =
        new PointLabel(
            update.point().name(), "", update.value(), verdict.condition(), verdict.priority());
    if (verdict.equals(previous)) {
      return;
    }
    if (!AlarmList.hasOccurrence(row)) {
      getAccount().addPoint();
    }
    AlarmList.writeRow(
        (raised != null ? addOccurrence(row, update, false) : row).withVerdict(verdict),
        transaction);
    raiseAlarm(createAlarm(update.withLabel(update.value(), update.type(), label), 0));
  }

  /** {@code cause} is null for a connection that is restored. */
  void raiseConnectionAlarm(@Nullable DisconnectCause cause) {
    GridEvent.Alarm alarm = createConnectionAlarm(substation, cause);
    AlarmList.addOccurrence(alarm, timestampMicros, AlarmRow.PointChange.NONE, true, transaction);
    raiseAlarm(alarm);
  }

  /** No other account of the substation may have unsaved changes. */
  static void raiseExtensionAlarm(
      Transaction transaction, int substation, Message message, boolean mayGrowState) {
    PointUpdate update = new PointUpdate(GridEvent.Alarm.EXTENSION_POINT, 1).withAlarm(true);
    GridEvent.Alarm alarm = new GridEvent.Alarm(substation, 0, update);
    AlarmList.addOccurrence(
        alarm, message.timestampMicros(), AlarmRow.PointChange.NONE, mayGrowState, transaction);
    Alarms alarms = new Alarms(transaction, substation, message, mayGrowState);
    alarms.raiseAlarm(alarm);
    alarms.saveAccount();
  }

  private AlarmRow addOccurrence(AlarmRow row, PointUpdate raw, boolean keepsValue) {
    AlarmEntry.Occurrence last = row.entry().lastOccurrence();
    PointUpdate shown = keepsValue ? AlarmRow.createUpdate(raw.point(), last) : raw;
    AlarmEntry.Occurrence occurrence =
        new AlarmEntry.Occurrence(
            Numbering.createNextNumber(last.number(), transaction),
            timestampMicros,
            shown.value(),
            shown.type(),
            shown.quality(),
            shown.sourceTimeMicros(),
            isPossibleRepeat(raw),
            null);
    return row.withEntry(row.entry().withOccurrence(occurrence, row.entry().isActive()));
  }

  private GridEvent.Alarm createAlarm(PointUpdate update, long version) {
    return new GridEvent.Alarm(substation, version, update, isPossibleRepeat(update));
  }

  private static boolean isPossibleRepeat(PointUpdate update) {
    return update.derivation() != null && update.derivation().possibleRepeat();
  }

  private static PointUpdate createUpdate(PointState state) {
    return new PointUpdate(
        state.point(),
        state.value(),
        state.quality(),
        state.sourceTimeMicros(),
        false,
        NO_ATTACHMENT,
        state.type(),
        null);
  }

  private void raiseAlarm(GridEvent.Alarm alarm) {
    transaction.broadcastEvent(
        Role.CONSOLE, GridEvent.TOPIC, alarm.encode(), Transaction.NO_EXPIRY);
    if (mayGrowState) {
      PointUpdate retained = alarm.update().withAttachment(NO_ATTACHMENT);
      getAccount().appendHistory(timestampMicros, alarm.withUpdate(retained));
    }
  }

  private static GridEvent.Alarm createConnectionAlarm(
      int substation, @Nullable DisconnectCause cause) {
    PointUpdate update =
        new PointUpdate(GridEvent.Alarm.CONNECTION_POINT, cause == null ? 1 : 0)
            .withType(PointType.SINGLE)
            .withAlarm(true);
    return new GridEvent.Alarm(substation, 0, update, false, cause);
  }
}
