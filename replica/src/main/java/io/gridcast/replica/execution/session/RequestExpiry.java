package io.gridcast.replica.execution.session;

import io.gridcast.api.Expiry;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Request;
import io.gridcast.replica.execution.snapshot.AdoptedRows;
import io.gridcast.storage.RowStore;

/** Applies {@link Expiry} to a request, which a hostile member may have kept through a rollback. */
public final class RequestExpiry {
  private RequestExpiry() {}

  /**
   * A rollback under wall clocks that are behind begins an epoch before those that it withdraws.
   */
  public static boolean hasPassed(
      Request request, long nowMicros, long epochMicros, RowStore store) {
    return Expiry.hasPassed(request.epochMicros(), request.expiryMicros(), nowMicros, epochMicros)
        || (request.expiryMicros() != Transaction.NO_EXPIRY
            && request.epochMicros() > epochMicros
            && !mayBeShardEpoch(request.epochMicros(), AdoptedRows.readOrigin(store)));
  }

  /** A client of release 0.4.0 names the shard's epoch, also if the group has kept its own. */
  private static boolean mayBeShardEpoch(long epochMicros, GroupOrigin origin) {
    return origin.hasOwnEpoch() && epochMicros <= origin.getArrival().startMicros();
  }
}
