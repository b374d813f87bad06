package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import java.util.ArrayList;
import java.util.List;

/** One client's pending requests, in the order of their arrival. */
final class ClientQueue {
  final ClientId client;
  final List<PendingRequest> requests = new ArrayList<>();
  int byteCount;
  int openVoteCount;

  /** When a request last left the pool with its direct vote still open. */
  long closedVoteNanos = Allowance.NEVER;

  /**
   * While it is positive all requests have priority, since a command waits for its predecessors.
   */
  int commandCount;

  ClientQueue(ClientId client) {
    this.client = client;
  }

  boolean hasOpenVoteOutside(long session) {
    return requests.stream()
        .anyMatch(
            pending ->
                pending.vote == PendingRequest.Vote.OPEN
                    && pending.signed.request().session() != session);
  }
}
