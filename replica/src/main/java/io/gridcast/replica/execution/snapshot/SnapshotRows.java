package io.gridcast.replica.execution.snapshot;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.session.Roster;
import io.gridcast.wormhole.api.HistoryId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Reads what the rows of a backup tell about its application. */
public final class SnapshotRows {
  private SnapshotRows() {}

  /** Returns the time of the group's last recorded activation of a version, or 0. */
  public static long readActivationMicros(SnapshotValidator.Rows rows) {
    AtomicLong activationMicros = new AtomicLong();
    rows.forEachRow(
        StateKeys.ACTIVATION,
        Arrays.copyOf(StateKeys.ACTIVATION, StateKeys.ACTIVATION.length + 1),
        (key, value) -> activationMicros.set(Decoder.decode(value, Decoder::getLong)));
    return activationMicros.get();
  }

  /** Returns the lowest generation of {@code client} that the group's roster accepts. */
  public static long readGeneration(SnapshotValidator.Rows rows, ClientId client) {
    AtomicLong generation = new AtomicLong();
    byte[] rosterKey = StateKeys.getRosterKey(client);
    rows.forEachRow(
        rosterKey,
        Arrays.copyOf(rosterKey, rosterKey.length + 1),
        (key, value) -> generation.set(Roster.readEntry(new Decoder(value), client).generation()));
    return generation.get();
  }

  /** Returns the histories from which restores have brought the group. */
  public static List<HistoryId> listEarlierHistories(SnapshotValidator.Rows rows) {
    List<HistoryId> histories = new ArrayList<>();
    rows.forEachRow(
        StateKeys.ORIGIN,
        Arrays.copyOf(StateKeys.ORIGIN, StateKeys.ORIGIN.length + 1),
        (key, value) ->
            Decoder.decode(value, GroupOrigin::readFrom)
                .earlierHistories()
                .forEach(history -> histories.add(history.historyId())));
    return histories;
  }

  public static List<RosterEntry> listRoster(SnapshotValidator.Rows rows) {
    List<RosterEntry> entries = new ArrayList<>();
    byte[] firstKey = {StateKeys.ROSTER};
    rows.forEachRow(
        firstKey,
        StateKeys.getSectionEnd(firstKey),
        (key, value) ->
            entries.add(Roster.readEntry(new Decoder(value), AdoptedRows.decodeClient(key))));
    return entries;
  }

  /** Returns whether a call of {@code client} has ever changed the size of the state. */
  public static boolean hasUsage(SnapshotValidator.Rows rows, ClientId client) {
    byte[] key = StateKeys.getUsageKey(client);
    return hasRow(rows, key, Arrays.copyOf(key, key.length + 1));
  }

  /** Returns whether the application has a row with {@code fromKey <= key < toKey}. */
  public static boolean hasApplicationRow(
      SnapshotValidator.Rows rows, byte[] fromKey, byte[] toKey) {
    return hasRow(rows, StateKeys.getApplicationKey(fromKey), StateKeys.getApplicationKey(toKey));
  }

  private static boolean hasRow(SnapshotValidator.Rows rows, byte[] fromKey, byte[] toKey) {
    AtomicBoolean hasRow = new AtomicBoolean();
    rows.forEachRow(fromKey, toKey, (key, value) -> hasRow.set(true));
    return hasRow.get();
  }
}
