package io.gridcast.client.internal.request;

import io.gridcast.base.Decoder;
import io.gridcast.client.GridcastException;
import io.gridcast.client.OutcomeUnknownException;
import io.gridcast.client.RevokedException;
import io.gridcast.client.internal.lease.CellClock;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.wormhole.api.HistoryId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Numbers requests, retires them in and decides what an evicted session's requests did. */
final class Session {
  /** A session id is the cell's time in milliseconds above this many random bits. */
  private static final int RANDOM_BITS = 20;

  /** Covers the clock skew between the wormhole that signed a time and a later coordinator. */
  private static final long ABANDON_MARGIN_MICROS = TimeUnit.SECONDS.toMicros(2);

  private final Credential credential;
  private final MessageQueue queue;
  private final Completions completions;
  private final RandomGenerator random;
  private final ArrayDeque<InFlightRequest> requests = new ArrayDeque<>();
  private long id;
  private long firstId;
  private long floor;

  /** 0 while no session is open. */
  private long nextSequence;

  private boolean isRevoked;

  Session(
      Credential credential, MessageQueue queue, Completions completions, RandomGenerator random) {
    this.credential = credential;
    this.queue = queue;
    this.completions = completions;
    this.random = random;
  }

  /** Returns the requests from the oldest unanswered one on. */
  Collection<InFlightRequest> getRequests() {
    return requests;
  }

  /**
   * Returns whether the unanswered requests leave room on the link. During a hedge there is none,
   * since its reply will show which member should be the primary.
   */
  boolean hasRoom(long windowBytes) {
    return requests.isEmpty()
        || (!requests.getFirst().isHedged() && getInFlightBytes() < windowBytes);
  }

  /** Returns whether another request fits {@code window}, whatever its size. */
  boolean hasFreePosition(int window) {
    int largeCount = 0;
    for (InFlightRequest request : requests) {
      largeCount += request.isLarge ? 1 : 0;
    }
    return requests.size() < window && largeCount < Limits.LARGE_REQUEST_WINDOW;
  }

  /** Returns what the unanswered requests occupy of the link. */
  long getInFlightBytes() {
    long byteCount = 0;
    for (InFlightRequest request : requests) {
      byteCount += request.acceptedReply == null ? request.getLinkBytes() : 0;
    }
    return byteCount;
  }

  /** Returns when the oldest unanswered request was first sent, or {@code Long.MAX_VALUE}. */
  long getFirstSentNanos() {
    return requests.isEmpty() ? Long.MAX_VALUE : requests.getFirst().sentAtNanos;
  }

  boolean hasUrgentRequest() {
    return requests.stream().anyMatch(inFlight -> inFlight.request.urgent());
  }

  /** Returns the id of this client's first session, or 0 before that. */
  long getFirstId() {
    return firstId;
  }

  boolean isRevoked() {
    return isRevoked;
  }

  /**
   * Numbers the next request. The id is chosen at the first, so that it is above a recent floor.
   */
  Request createRequest(List<PendingMessage> messages, CellClock clock, long nowNanos) {
    if (nextSequence == 0) {
      long timeBits = (clock.getEarliestMicros(nowNanos) / 1000) << RANDOM_BITS;
      id = Math.max(timeBits, Math.max(floor, id) + 1) + random.nextInt(1 << RANDOM_BITS);
      firstId = firstId == 0 ? id : firstId;
      nextSequence = 1;
    }
    List<Operation> operations = new ArrayList<>(messages.size());
    long expiryNanos = Long.MAX_VALUE;
    boolean urgent = false;
    for (PendingMessage message : messages) {
      operations.add(message.operation);
      expiryNanos = Math.min(expiryNanos, message.expiryNanos);
      urgent |= message.options.urgent();
    }
    return new Request(
        credential,
        id,
        nextSequence++,
        clock.getEarliestMicros(expiryNanos),
        clock.getEpochMicros(),
        urgent,
        requests.size() + 1,
        operations);
  }

  void addRequest(InFlightRequest request) {
    requests.addLast(request);
  }

  @Nullable InFlightRequest findUnanswered(long requestId) {
    for (InFlightRequest request : requests) {
      if (request.acceptedReply == null && request.id == requestId) {
        return request;
      }
    }
    return null;
  }

  /** Removes answered requests from the front. A refusal acts once all before it are answered. */
  void retireAnswered() {
    while (!requests.isEmpty()) {
      ReplicaFrame.Reply reply = requests.getFirst().acceptedReply;
      if (reply == null) {
        return;
      }
      switch (reply.status()) {
        case APPLIED, EXPIRED -> requests.removeFirst();
        case REVOKED -> {
          isRevoked = true;
          closeSession(new RevokedException(credential));
        }
        case SESSION_EVICTED -> handleEviction(reply);
      }
    }
  }

  /**
   * Leaves a session whose requests have all expired unanswered, as when another process chose the
   * same id. None of them can apply any more, so a new session reorders nothing.
   */
  void abandonIfExpired(long certifiedMicros) {
    for (InFlightRequest request : requests) {
      if (request.acceptedReply == null
          && !request.isAbandoned(certifiedMicros - ABANDON_MARGIN_MICROS)) {
        return;
      }
    }
    if (!requests.isEmpty()) {
      closeSession(
          new OutcomeUnknownException("outcome unknown: session=" + id + " was never answered"));
    }
  }

  /** Leaves the session. The new history may or may not include the requests in flight. */
  void beginHistory(HistoryId historyId) {
    closeSession(
        new OutcomeUnknownException(
            "outcome unknown: the cell began history=" + historyId + " before the reply arrived"));
  }

  /** Fails every message in flight; the next request opens a new session. */
  void closeSession(GridcastException failure) {
    for (InFlightRequest request : requests) {
      request.failMessages(failure, completions);
    }
    requests.clear();
    nextSequence = 0;
  }

  private void handleEviction(ReplicaFrame.Reply reply) {
    long lastUsedIndex = Long.MAX_VALUE;
    if (reply.outcomes().size() == 1 && reply.outcomes().get(0).value().length == 2 * Long.BYTES) {
      Decoder decoder = new Decoder(reply.outcomes().get(0).value());
      floor = Math.max(floor, decoder.getLong());
      lastUsedIndex = decoder.getLong();
    }
    List<PendingMessage> unapplied = new ArrayList<>();
    // priorIndex never decreases, so the requests that provably never applied are a suffix.
    while (!requests.isEmpty() && requests.getLast().priorIndex >= lastUsedIndex) {
      InFlightRequest evicted = requests.removeLast();
      evicted.messages.forEach(
          message -> message.signedEpochMicros = evicted.request.epochMicros());
      unapplied.addAll(
          0, evicted.messages.stream().filter(message -> !message.isCompleted).toList());
    }
    closeSession(
        new OutcomeUnknownException(
            "outcome unknown: session=" + id + " was evicted before its reply arrived"));
    queue.addAllFirst(unapplied);
  }
}
