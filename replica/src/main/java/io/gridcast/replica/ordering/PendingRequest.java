package io.gridcast.replica.ordering;

import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.session.Sessions;
import org.jspecify.annotations.Nullable;

/** A request from its client's own link, until it is answered. */
final class PendingRequest {
  /** The steps toward a proposal by this member. Normally a request is answered in SCHEDULED. */
  enum State {
    /** Its client is in debt. The timer runs until the debt is paid. */
    DELAYED,
    /** The timer runs until it is this member's turn to propose it. */
    SCHEDULED,
    /** It waits for this member's next batch. */
    DUE,
    /** Its turn came before that of its predecessor. It is scheduled again once that applies. */
    EARLY,
    /** It is in a batch of this member that is open, or committed and not yet applied. */
    PROPOSED,
    REMOVED
  }

  /** The state of its direct batch, which may commit in any {@link State}. */
  enum Vote {
    NONE,
    OPEN,
    COMMITTED,
    /** Only a proposal can apply it. */
    EXCLUDED
  }

  final SignedRequest signed;
  final ClientQueue queue;

  /** The order of arrival, which breaks ties between timers. */
  final long number;

  final long arrivalNanos;
  final boolean isSoleRecipient;

  State state = State.DELAYED;
  Vote vote;

  /** The request before it in its session, while that is pending too. */
  @Nullable PendingRequest predecessor;

  /** The time from which the members' turns count. */
  long startNanos;

  /** When its timer expires, or {@code Long.MAX_VALUE}. Only {@link RequestPool} sets it. */
  long timerNanos = Long.MAX_VALUE;

  /** Whether this member has voted for a peer's proposal of it. */
  boolean isCarried;

  /** Whether its client has paid for it. It may be DELAYED again afterwards. */
  boolean isCharged;

  /** When it passed the {@link BacklogGate}, or {@code Long.MAX_VALUE}. */
  long releaseNanos = Long.MAX_VALUE;

  PendingRequest(
      SignedRequest signed,
      ClientQueue queue,
      long number,
      boolean isSoleRecipient,
      long nowNanos) {
    this.signed = signed;
    this.queue = queue;
    this.number = number;
    this.arrivalNanos = nowNanos;
    this.startNanos = nowNanos;
    this.isSoleRecipient = isSoleRecipient;
    // The hosts keep a roster update with its signature, which a direct batch lacks.
    vote =
        isSoleRecipient || RosterUpdate.isSessionless(signed.request()) ? Vote.EXCLUDED : Vote.NONE;
  }

  /** Returns whether it has the number {@code sequence} in the session of {@code other}. */
  boolean hasPosition(Request other, long sequence) {
    Request request = signed.request();
    return sequence > 0
        && request.sequence() == sequence
        && request.session() == other.session()
        && request.credential().generation() == other.credential().generation();
  }

  /** Returns whether at most one of it and {@code other} can apply. */
  boolean conflictsWith(SignedRequest other) {
    return hasPosition(other.request(), other.request().sequence())
        || signed.digest().equals(other.digest());
  }

  boolean hasPassedGate() {
    return releaseNanos != Long.MAX_VALUE;
  }

  boolean isNext(Sessions sessions) {
    return sessions.getSequenceStatus(signed.request()) == Sessions.SequenceStatus.NEXT;
  }

  int getByteCount() {
    return OrderingLimits.REQUEST_OVERHEAD_BYTES + signed.getEncodedSize();
  }
}
