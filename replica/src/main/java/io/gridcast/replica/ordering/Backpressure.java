package io.gridcast.replica.ordering;

import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;

/**
 * Which requests of a group a member still orders while execution or compaction lags behind the
 * log.
 */
public enum Backpressure {
  NONE,
  /** Only commands and roster updates are ordered. */
  PRIORITY_ONLY,
  FULL;

  boolean admitsRequest(SignedRequest signed) {
    return this == NONE
        || (this == PRIORITY_ONLY
            && (RequestCosts.isCommand(signed) || RosterUpdate.isSessionless(signed.request())));
  }

  /** A command cannot apply before the earlier requests of its session, so those pass with it. */
  boolean admitsPending(PendingRequest pending) {
    return admitsRequest(pending.signed)
        || (this == PRIORITY_ONLY && pending.queue.commandCount > 0);
  }
}
