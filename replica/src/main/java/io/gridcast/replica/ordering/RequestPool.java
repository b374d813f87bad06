package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Holds one group's pending requests, by client, by digest and by the expiry of their timers. */
final class RequestPool {
  /** The pending requests of all groups of a shard, in the order of their arrival. */
  static final class Index {
    private final Map<Digest, PendingRequest> requests = new LinkedHashMap<>();

    /**
     * A hedge often repeats these, and then needs no check of their signatures. Oldest first, with
     * the time of the tick before each removal.
     */
    private final Map<Digest, Long> removedDigests = new LinkedHashMap<>();

    private long tickNanos;
    private long byteCount;

    /** Returns whether this member has recently read {@code digest} from its client's own link. */
    boolean isFromLink(Digest digest) {
      return requests.containsKey(digest) || removedDigests.containsKey(digest);
    }

    /** Forgets the requests that are too old for a hedge. */
    void runTick(long nowNanos) {
      tickNanos = nowNanos;
      Iterator<Long> removalNanos = removedDigests.values().iterator();
      while (removalNanos.hasNext()
          && nowNanos - removalNanos.next() > OrderingLimits.MAX_REMOVED_AGE_NANOS) {
        removalNanos.remove();
      }
    }

    private void removeRequest(Digest digest) {
      requests.remove(digest);
      removedDigests.putIfAbsent(digest, tickNanos);
      if (removedDigests.size() > OrderingLimits.MAX_REMOVED_DIGESTS) {
        removedDigests.remove(removedDigests.keySet().iterator().next());
      }
    }

    @Nullable PendingRequest findRequest(Digest digest) {
      return requests.get(digest);
    }
  }

  private final Index shardIndex;
  private final Map<ClientId, ClientQueue> queues = new HashMap<>();
  private final PriorityQueue<PendingRequest> timers =
      new PriorityQueue<>(RequestPool::compareTimers);
  private long nextNumber;
  private long totalBytes;

  RequestPool(Index shardIndex) {
    this.shardIndex = shardIndex;
  }

  /** Returns whether {@code client} is within its memory and the windows of its links. */
  boolean hasRoom(ClientId client, int linkCount) {
    ClientQueue queue = queues.get(client);
    int maxBytes =
        totalBytes < OrderingLimits.MAX_POOL_BYTES - shardIndex.byteCount
            ? OrderingLimits.MAX_CLIENT_BYTES
            : OrderingLimits.RESERVED_CLIENT_BYTES;
    return queue == null
        || (queue.requests.size() < OrderingLimits.MAX_REQUESTS_PER_LINK * Math.max(1, linkCount)
            && queue.byteCount < maxBytes);
  }

  /** Adds a request for which {@link #findConflicting} finds none. */
  PendingRequest addRequest(SignedRequest signed, boolean isSoleRecipient, long nowNanos) {
    Request request = signed.request();
    ClientQueue queue = queues.computeIfAbsent(request.getClient(), ClientQueue::new);
    PendingRequest added =
        new PendingRequest(signed, queue, nextNumber++, isSoleRecipient, nowNanos);
    for (int index = 0; index < queue.requests.size(); index++) {
      PendingRequest other = queue.requests.get(index);
      if (other.hasPosition(request, request.sequence() - 1)) {
        added.predecessor = other;
      } else if (added.hasPosition(other.signed.request(), other.signed.request().sequence() - 1)) {
        other.predecessor = added;
      }
    }
    queue.requests.add(added);
    shardIndex.requests.put(signed.digest(), added);
    countRequest(added, 1);
    return added;
  }

  void removeRequest(PendingRequest removed) {
    setState(removed, PendingRequest.State.REMOVED, Long.MAX_VALUE);
    removed.queue.removeRequest(removed);
    shardIndex.removeRequest(removed.signed.digest());
    countRequest(removed, -1);
    for (int index = 0; index < removed.queue.requests.size(); index++) {
      PendingRequest other = removed.queue.requests.get(index);
      if (other.predecessor == removed) {
        other.predecessor = null;
      }
    }
  }

  @Nullable PendingRequest findRequest(Digest digest) {
    return shardIndex.findRequest(digest);
  }

  /** Returns {@code signed} if it is pending, or another body with its sequence number. */
  @Nullable PendingRequest findConflicting(SignedRequest signed) {
    List<PendingRequest> queued = getRequests(signed.request().getClient());
    for (int index = 0; index < queued.size(); index++) {
      if (queued.get(index).conflictsWith(signed)) {
        return queued.get(index);
      }
    }
    return null;
  }

  List<PendingRequest> getRequests(ClientId client) {
    ClientQueue queue = queues.get(client);
    return queue == null ? List.of() : queue.requests;
  }

  boolean hasCommand(ClientId client) {
    ClientQueue queue = queues.get(client);
    return queue != null && queue.commandCount > 0;
  }

  /** Returns whether this member is the sole recipient of a pending request of {@code client}. */
  boolean isSoleRecipient(ClientId client) {
    return getRequests(client).stream().anyMatch(pending -> pending.isSoleRecipient);
  }

  /** Returns a copy, in the order of arrival. */
  List<PendingRequest> listRequests() {
    List<PendingRequest> requests = new ArrayList<>();
    queues.values().forEach(queue -> requests.addAll(queue.requests));
    requests.sort(Comparator.comparingLong(pending -> pending.number));
    return requests;
  }

  /** Replaces the state and the timer. {@code Long.MAX_VALUE} is no timer. */
  void setState(PendingRequest pending, PendingRequest.State state, long timerNanos) {
    if (pending.timerNanos != Long.MAX_VALUE) {
      timers.remove(pending);
    }
    pending.state = state;
    pending.timerNanos = timerNanos;
    if (timerNanos != Long.MAX_VALUE) {
      timers.add(pending);
    }
  }

  /** Returns the request whose timer expires first. */
  @Nullable PendingRequest findFirstTimer() {
    return timers.peek();
  }

  /** An empty queue stays until this call, so that an active client's is not allocated anew. */
  void removeEmptyQueues() {
    queues.values().removeIf(queue -> queue.requests.isEmpty());
  }

  private void countRequest(PendingRequest pending, int sign) {
    pending.queue.byteCount += sign * pending.getByteCount();
    pending.queue.commandCount += RequestCosts.isCommand(pending.signed) ? sign : 0;
    shardIndex.byteCount += (long) sign * pending.getByteCount();
    totalBytes += (long) sign * pending.getByteCount();
  }

  private static int compareTimers(PendingRequest first, PendingRequest second) {
    int order = Long.compare(first.timerNanos, second.timerNanos);
    return order != 0 ? order : Long.compare(first.number, second.number);
  }
}
