package io.gridcast.api;

/**
 * A replicated application, loaded from a jar through {@link java.util.ServiceLoader}.
 *
 * <p>All calls come from one thread, in the agreed order. They must be deterministic and keep all
 * state in the {@link Transaction}: no clock, random source or I/O, and only caches in fields. A
 * call whose effects differ between the members is rejected. If a call throws, its effects are
 * discarded and the sender gets the same error reply from every replica.
 *
 * <p>A member may make a call several times, or not at all. To learn which keys to read ahead, it
 * may first make the call on an empty state, end it with an exception, and discard it.
 */
public interface StateMachine {
  int MAX_PAYLOAD_BYTES = 66 * 1024;
  int MAX_UPDATE_RESULT_BYTES = 1024;
  int MAX_QUERY_RESULT_BYTES = 68 * 1024;

  /** Applies an update and returns at most {@link #MAX_UPDATE_RESULT_BYTES} for its sender. */
  byte[] applyUpdate(Message message, Transaction transaction);

  /**
   * Answers a query, which is ordered like an update, in at most {@link #MAX_QUERY_RESULT_BYTES}.
   */
  byte[] answerQuery(Message message, StateReader state);

  /** Observes a view at its position in the order. */
  default void applyView(Membership membership, Transaction transaction) {}

  /**
   * Handles a timer of {@link Transaction#setTimer}. The timer is removed even if this call is
   * rejected. To repeat it, set it again.
   */
  default void applyTimer(DueTimer timer, Transaction transaction) {}

  /** Returns whether {@code client} may subscribe to all of the group's messages and views. */
  default boolean mayFollowGroup(ClientId client) {
    return client.role() != Role.SUBSTATION;
  }
}
