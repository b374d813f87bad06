package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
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

  void raisePointAlarm(PointUpdate update, long version, AlarmRow.PointChange change) {
    boolean possibleRepeat = update.derivation() != null && update.derivation().possibleRepeat();
    GridEvent.Alarm alarm = new GridEvent.Alarm(substation, version, update, possibleRepeat);
    // Only a stored point gets an entry, so the limit on points also bounds the entries.
    AlarmList.addOccurrence(
        alarm, timestampMicros, change, mayGrowState && version != 0, transaction);
    raiseAlarm(alarm);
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
