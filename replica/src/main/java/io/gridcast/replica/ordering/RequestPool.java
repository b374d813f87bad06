package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The requests that clients have sent to this replica and that are not yet answered. */
public final class RequestPool {
  /** A client that has more pending than this is not read. */
  private static final int MAX_CLIENT_BYTES = Limits.SESSION_WINDOW * Limits.MAX_REQUEST_BYTES;

  /** A correct client exceeds its window only at a replica that lags behind the others. */
  private static final int MAX_REQUESTS_PER_LINK = 4 * Limits.SESSION_WINDOW;

  /** Above this total, a client is read only while it is within {@code RESERVED_CLIENT_BYTES}. */
  private static final int MAX_TOTAL_BYTES = 8 << 20;

  private static final int RESERVED_CLIENT_BYTES = 16 * 1024;

  /** Counted for each request, so that the byte limits also bound the count. */
  private static final int REQUEST_OVERHEAD_BYTES = 2048;

  /** A request that waits this long is dropped. Its client sends it again. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_SIGHTINGS = 8192;
  private static final long SIGHTING_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Twice a proposer's time for each pending byte, {@code REQUEST_OVERHEAD_BYTES} included:
   * verifying, sending to 6 peers, syncing, applying and answering.
   */
  private static final long WORK_NANOS_PER_BYTE = 100;

  /** A pending request. */
  static final class Entry {
    final SignedRequest signed;
    final long arrivalNanos;
    final Sighting sighting;

    /** Whether its signature is known to be valid. The spare thread may set it. */
    volatile boolean isVerified;

    /** The most that {@link #estimateBacklogNanos} has been for its client since it arrived. */
    long backlogNanos;

    /** When the lanes take it up: on arrival, or once the direct votes have had their time. */
    long proposeFromNanos;

    /** Whether it is in a batch of this replica's lane that is open or committed. */
    boolean isProposed;

    /** Whether the direct votes have taken it. */
    boolean isCandidate;

    Entry(SignedRequest signed, long arrivalNanos, Sighting sighting) {
      this.signed = signed;
      this.arrivalNanos = arrivalNanos;
      this.proposeFromNanos = arrivalNanos;
      this.sighting = sighting;
    }

    boolean precedes(Request other) {
      long sequence = signed.request().sequence();
      return sequence < other.sequence() && hasPosition(other, sequence);
    }

    /** Returns whether it has the number {@code sequence} in the session of {@code other}. */
    boolean hasPosition(Request other, long sequence) {
      Request request = signed.request();
      return request.sequence() == sequence
          && request.session() == other.session()
          && request.credential().generation() == other.credential().generation();
    }
  }

  /** One client's pending requests, in the order of their arrival. */
  static final class ClientQueue {
    final ClientId client;
    final List<Entry> entries = new ArrayList<>();
    int byteCount;

    ClientQueue(ClientId client) {
      this.client = client;
    }
  }

  /** From the least to the most recently served client. */
  private final Map<ClientId, ClientQueue> queues = new LinkedHashMap<>();

  private final Map<Digest, Sighting> sightings = new LinkedHashMap<>();
  private final ClientBudgets budgets;
  private long totalBytes;

  public RequestPool(int ownSlot) {
    budgets = new ClientBudgets(ownSlot);
  }

  /**
   * Returns whether {@code client} is within its memory and the windows of its {@code linkCount}
   * links, and not far beyond its allowance.
   */
  public boolean hasRoom(ClientId client, int linkCount, long nowNanos) {
    if (budgets.getReadyNanos(client) > nowNanos + MAX_DEBT_NANOS) {
      return false;
    }
    ClientQueue queue = queues.get(client);
    return queue == null
        || (queue.entries.size() < MAX_REQUESTS_PER_LINK * Math.max(1, linkCount)
            && queue.byteCount
                < (totalBytes < MAX_TOTAL_BYTES ? MAX_CLIENT_BYTES : RESERVED_CLIENT_BYTES));
  }

  /** Delays {@code client}'s next requests by the work that applying its last one took. */
  public void chargeWork(ClientId client, long workNanos, long nowNanos) {
    budgets.chargeWork(client, workNanos, nowNanos);
  }

  /**
   * Removes an answered request, and any other body for its sequence number.
   *
   * @return how long the request was pending, or -1 if it was not
   */
  public long removeAnswered(SignedRequest answered, long nowNanos) {
    budgets.recordAnswered(answered, nowNanos);
    Sighting sighting = sightings.get(answered.digest());
    if (sighting != null) {
      sighting.answeredNanos = Math.min(sighting.answeredNanos, nowNanos);
    }
    Request request = answered.request();
    ClientQueue queue = queues.get(request.getClient());
    if (queue == null) {
      return -1;
    }
    long pendingNanos = -1;
    for (int index = queue.entries.size() - 1; index >= 0; index--) {
      Entry entry = queue.entries.get(index);
      if (entry.hasPosition(request, request.sequence())) {
        pendingNanos = nowNanos - entry.arrivalNanos;
        removeEntry(queue, index);
      }
    }
    return pendingNanos;
  }

  /**
   * Returns the pending bytes as a measure of load, to which no client adds more than one
   * request's.
   */
  public long measureLoadBytes() {
    long byteCount = 0;
    for (ClientQueue queue : queues.values()) {
      byteCount += Math.min(queue.byteCount, Limits.MAX_REQUEST_BYTES);
    }
    return byteCount;
  }

  public void removeStale(long nowNanos) {
    budgets.removeIdleBudgets(nowNanos);
    for (ClientId client : List.copyOf(queues.keySet())) {
      removeIf(client, entry -> nowNanos - entry.arrivalNanos > MAX_AGE_NANOS);
    }
  }

  /**
   * Adds a request that arrived on its own client's link. Returns null if it is pending already.
   */
  @Nullable Entry add(SignedRequest signed, long nowNanos) {
    ClientQueue queue = queues.computeIfAbsent(signed.request().getClient(), ClientQueue::new);
    for (Entry entry : queue.entries) {
      if (entry.signed.digest().equals(signed.digest())) {
        return null;
      }
    }
    Entry entry = new Entry(signed, nowNanos, recordSighting(signed.digest(), nowNanos));
    queue.entries.add(entry);
    countBytes(queue, getCost(entry));
    entry.backlogNanos = estimateBacklogNanos(queue);
    return entry;
  }

  void removeIf(ClientId client, Predicate<Entry> isObsolete) {
    ClientQueue queue = queues.get(client);
    if (queue == null) {
      return;
    }
    for (int index = queue.entries.size() - 1; index >= 0; index--) {
      if (isObsolete.test(queue.entries.get(index))) {
        removeEntry(queue, index);
      }
    }
  }

  /**
   * Returns how long a correct proposer may need for the requests of {@code queue}. It serves
   * clients in turn, so no other client adds more bytes than {@code queue} has.
   */
  long estimateBacklogNanos(ClientQueue queue) {
    return Math.min(totalBytes, (long) queues.size() * queue.byteCount) * WORK_NANOS_PER_BYTE;
  }

  ClientBudgets getBudgets() {
    return budgets;
  }

  List<Entry> getEntries(ClientId client) {
    ClientQueue queue = queues.get(client);
    return queue == null ? List.of() : queue.entries;
  }

  Collection<ClientQueue> getQueues() {
    return queues.values();
  }

  /** Moves the client behind all others, so that full batches serve clients in turn. */
  void markServed(ClientId client) {
    ClientQueue queue = queues.remove(client);
    if (queue != null) {
      queues.put(client, queue);
    }
  }

  @Nullable Sighting findSighting(Digest digest) {
    return sightings.get(digest);
  }

  Sighting recordSighting(Digest digest, long nowNanos) {
    Sighting sighting = sightings.get(digest);
    if (sighting == null) {
      Iterator<Sighting> oldest = sightings.values().iterator();
      while (oldest.hasNext()
          && (nowNanos - oldest.next().firstSeenNanos > SIGHTING_NANOS
              || sightings.size() >= MAX_SIGHTINGS)) {
        oldest.remove();
      }
      sighting = new Sighting(nowNanos);
      sightings.put(digest, sighting);
    }
    return sighting;
  }

  private void removeEntry(ClientQueue queue, int index) {
    countBytes(queue, -getCost(queue.entries.remove(index)));
    if (queue.entries.isEmpty()) {
      queues.remove(queue.client);
    }
  }

  private void countBytes(ClientQueue queue, int byteCount) {
    queue.byteCount += byteCount;
    totalBytes += byteCount;
  }

  private static int getCost(Entry entry) {
    return REQUEST_OVERHEAD_BYTES + entry.signed.getEncodedSize();
  }
}
