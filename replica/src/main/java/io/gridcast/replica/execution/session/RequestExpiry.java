package io.gridcast.replica.execution.session;

import io.gridcast.api.Expiry;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.Request;

/** Applies {@link Expiry} to a request, which a hostile member may have kept through a rollback. */
public final class RequestExpiry {
  private RequestExpiry() {}

  /**
   * A request expires in any epoch but its own, since a rollback under wall clocks that are behind
   * begins an epoch before those that it withdraws.
   */
  public static boolean hasPassed(Request request, long nowMicros, long epochMicros) {
    return Expiry.hasPassed(request.epochMicros(), request.expiryMicros(), nowMicros, epochMicros)
        || (request.expiryMicros() != Transaction.NO_EXPIRY && request.epochMicros() > epochMicros);
  }
}
