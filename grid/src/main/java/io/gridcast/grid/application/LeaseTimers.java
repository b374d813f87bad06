package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.GridFormat;
import java.util.List;
import java.util.Map;

/**
 * Ends the leases of killed gateways. An application runs only when the log grows, so each update
 * and view compares its time with the earliest timer, at the cost of one get.
 *
 * <p>Each lease has one timer, which is due no later than the lease's expiry. A renewal does not
 * move it; a timer that finds its lease renewed is set again.
 */
final class LeaseTimers {
  /** Bounds the work that other substations add to a sender's call. */
  private static final int MAX_TIMERS_PER_CALL = 16;

  /** The timers of all substations share this client index, so that they sort by time. */
  private static final int SHARED_INDEX = 0;

  private LeaseTimers() {}

  static void fireDueTimers(Message message, Transaction transaction) {
    if (message.timestampMicros() < readEarliestMicros(transaction)) {
      return;
    }
    for (Map.Entry<byte[], byte[]> timer :
        transaction.scan(
            createKey(0, 0), createKey(message.timestampMicros() + 1, 0), MAX_TIMERS_PER_CALL)) {
      Decoder key = skipPrefix(timer.getKey());
      key.getLong();
      int substation = key.getInt();
      GatewayLease lease = new GatewayLease(transaction, substation, message);
      Alarms alarms = new Alarms(transaction, substation, message, true);
      lease.handleTimer(transaction, alarms);
      lease.save(transaction);
      alarms.saveAccount();
    }
    List<Map.Entry<byte[], byte[]>> next =
        transaction.scan(createKey(0, 0), createKey(Long.MAX_VALUE, 0), 1);
    writeEarliestMicros(
        next.isEmpty() ? Long.MAX_VALUE : skipPrefix(next.get(0).getKey()).getLong(), transaction);
  }

  /**
   * The row is as large as the history row that replaces it. The call that fires it thus adds
   * nothing to its own sender's usage, and cannot be refused in a full group.
   */
  static void addTimer(long dueMicros, int substation, Transaction transaction) {
    byte[] key = createKey(dueMicros, substation);
    transaction.put(key, new byte[getTimerRowBytes() - key.length]);
    if (dueMicros < readEarliestMicros(transaction)) {
      writeEarliestMicros(dueMicros, transaction);
    }
  }

  static void removeTimer(long dueMicros, int substation, Transaction transaction) {
    transaction.delete(createKey(dueMicros, substation));
  }

  static int getTimerRowBytes() {
    return Table.HISTORY.createKey(0, 0).length + Alarms.getLossEntryBytes();
  }

  /** Returns a lower bound of the timers' times. */
  private static long readEarliestMicros(StateReader state) {
    byte[] stored = state.get(Table.LEASE_TIMERS.createKey(SHARED_INDEX));
    return stored == null ? Long.MAX_VALUE : GridFormat.checkVersion(new Decoder(stored)).getLong();
  }

  private static void writeEarliestMicros(long dueMicros, Transaction transaction) {
    transaction.put(
        Table.LEASE_TIMERS.createKey(SHARED_INDEX),
        GridFormat.putVersion(new Encoder(9)).putLong(dueMicros).toBytes());
  }

  private static byte[] createKey(long dueMicros, int substation) {
    byte[] prefix = Table.LEASE_TIMERS.createKey(SHARED_INDEX, dueMicros);
    return new Encoder(prefix.length + Integer.BYTES)
        .putFixedBytes(prefix)
        .putInt(substation)
        .toBytes();
  }

  private static Decoder skipPrefix(byte[] key) {
    Decoder decoder = new Decoder(key);
    decoder.getFixedBytes(Table.LEASE_TIMERS.createKey(SHARED_INDEX).length);
    return decoder;
  }
}
