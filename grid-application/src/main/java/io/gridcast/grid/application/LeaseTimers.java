package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Message;
import io.gridcast.api.Transaction;
import java.util.Arrays;

/**
 * Ends the lease of a killed gateway, and publishes the points of an ended connection as not
 * topical. Each substation has at most one timer, which only its own calls set.
 */
final class LeaseTimers {
  /** Covers the row of {@link StalePoints}, with the longest name of a point. */
  private static final int MAX_CURSOR_BYTES = 256;

  private LeaseTimers() {}

  static void applyTimer(DueTimer timer, Transaction transaction) {
    ClientId owner = timer.owner();
    if (owner == null || !Arrays.equals(timer.key(), createKey(owner.index()))) {
      return; // Another application has set it.
    }
    int substation = owner.index();
    Message message =
        new Message(
            owner, timer.logIndex(), timer.timestampMicros(), timer.epochMicros(), new byte[0]);
    transaction.markEssential();
    GatewayLease lease = new GatewayLease(transaction, substation, message);
    Alarms alarms = new Alarms(transaction, substation, message, true);
    lease.handleTimer(transaction, alarms);
    lease.save(transaction);
    alarms.saveAccount();
  }

  /** Stores as much as the end of a lease adds, so that a full quota cannot refuse its alarm. */
  static void reserveSpace(int substation, Transaction transaction) {
    transaction.put(
        createKey(substation),
        new byte[Long.BYTES + Alarms.getLossEntryBytes() + MAX_CURSOR_BYTES]);
  }

  static void releaseSpace(int substation, Transaction transaction) {
    transaction.delete(createKey(substation));
  }

  /** Returns the key of both the timer and the reserved row. */
  static byte[] createKey(int substation) {
    return Table.LEASE_TIMERS.createKey(substation);
  }
}
