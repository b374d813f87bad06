package io.gridcast.replica.execution.verified;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.session.Sessions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Decides which queued requests are revoked, as replicated state. A request that may belong to a
 * replay is revoked only by a roster change that precedes it in the log. Any other is checked
 * against the current roster. The answer for a request does not change while a round is open.
 */
final class QueueRevocations implements Encodable {
  private final RequestQueue queue;
  private final Sessions sessions;

  /** The first numbers of the revoked requests below {@link #replayableEndNumber}. */
  private final SortedSet<Long> revokedNumbers = new TreeSet<>();

  private long replayableEndNumber;

  QueueRevocations(RequestQueue queue, Sessions sessions) {
    this.queue = queue;
    this.sessions = sessions;
  }

  /** Records that a direct version may have confirmed every request that is queued now. */
  void markQueueReplayable() {
    replayableEndNumber = queue.getNextNumber();
  }

  boolean hasReplayableRequests() {
    RequestQueue.Item head = queue.findHead();
    return head != null && head.firstNumber() < replayableEndNumber;
  }

  boolean isRevoked(RequestQueue.Item item, Request request) {
    return item.firstNumber() < replayableEndNumber
        ? revokedNumbers.contains(item.firstNumber())
        : sessions.isRevoked(request.credential());
  }

  /**
   * Revokes the replayable requests behind the head whose generation is below that of one of {@code
   * headEntries}, or below that of an earlier request of the same client.
   */
  void revokeSuccessors(List<RosterEntry> headEntries) {
    Map<ClientId, Long> minGenerations = new HashMap<>();
    boolean isHead = true;
    for (RequestQueue.Item item : queue.getItems()) {
      if (item.firstNumber() >= replayableEndNumber) {
        return;
      }
      SignedRequest signed = item.signed();
      if (signed != null && !RosterUpdate.isSessionless(signed.request())) {
        long generation = signed.request().credential().generation();
        if (generation
            < minGenerations.merge(signed.request().getClient(), generation, Math::max)) {
          revokedNumbers.add(item.firstNumber());
        }
      }
      if (isHead) {
        for (RosterEntry entry : headEntries) {
          minGenerations.merge(entry.client(), entry.generation(), Math::max);
        }
        isHead = false;
      }
    }
  }

  /** Removes the numbers of the requests that have left the queue. */
  void removeAnsweredNumbers() {
    RequestQueue.Item head = queue.findHead();
    revokedNumbers.headSet(head == null ? Long.MAX_VALUE : head.firstNumber()).clear();
  }

  void restoreFrom(Decoder decoder) {
    replayableEndNumber = decoder.getLong();
    for (int count = decoder.getInt(); count > 0; count--) {
      revokedNumbers.add(decoder.getLong());
    }
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(replayableEndNumber).putInt(revokedNumbers.size());
    revokedNumbers.forEach(encoder::putLong);
  }
}
