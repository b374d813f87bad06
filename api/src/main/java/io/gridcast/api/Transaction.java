package io.gridcast.api;

/**
 * The effects of one call of a {@link StateMachine}. They are discarded if the call throws, and if
 * it exceeds a limit of these methods, even if it catches the {@link RejectedMessageException}.
 */
public interface Transaction extends StateReader {
  int MAX_EVENT_BYTES = 68 * 1024;

  /** The expiry of an event that never expires. */
  long NO_EXPIRY = Long.MAX_VALUE;

  /** The topic of an event that names none. */
  String DEFAULT_TOPIC = "";

  /** A topic has at most this many characters, all printable ASCII. */
  int MAX_TOPIC_LENGTH = 64;

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /**
   * Has {@link StateMachine#applyTimer} called once, when the agreed time has reached {@code
   * dueMicros}. It replaces a pending timer with the same {@code key}, which has at most {@link
   * DueTimer#MAX_KEY_BYTES} and is unrelated to the keys of rows.
   *
   * @throws IllegalArgumentException if {@code dueMicros} is negative
   */
  default void setTimer(byte[] key, long dueMicros) {
    throw new UnsupportedOperationException("this Transaction does not implement setTimer");
  }

  /** Removes the pending timer with {@code key}, if any. It does not fire, even if it is due. */
  default void cancelTimer(byte[] key) {
    throw new UnsupportedOperationException("this Transaction does not implement cancelTimer");
  }

  /**
   * Lets this call grow the state beyond its sender's quota, within a bounded reserve. It is for
   * the messages that must work in a full group, such as commands and alarms.
   */
  default void markEssential() {}

  /**
   * Has the group stream's followers get this call's updates within 10 ms. A busy group holds other
   * updates for up to 150 ms, to send them together.
   */
  default void markUrgent() {}

  /**
   * Keeps this update's effects if it ends by throwing a {@link RejectedMessageException}, so that
   * it can record its refusal. The group stream still omits the update. A call that exceeds a limit
   * keeps nothing.
   */
  default void keepEffectsOnRejection() {}

  /**
   * States that {@code writer} added {@code byteCount} of the bytes that this call removes, so that
   * they leave its usage instead of the sender's. It has no effect beyond the writer's usage, or if
   * the call would then exceed the sender's quota.
   *
   * @throws IllegalArgumentException if {@code byteCount} is negative
   */
  default void creditUsage(ClientId writer, int byteCount) {}

  /**
   * Makes the group stream carry {@code payload} instead of this update's bytes, for an update to
   * which a client library has added fields. It has at most {@link StateMachine#MAX_PAYLOAD_BYTES}.
   */
  default void setStreamPayload(byte[] payload) {}

  /**
   * Adds an update of this call's sender to the group stream, before the call's own, for a message
   * that holds several updates. It has at most {@link StateMachine#MAX_PAYLOAD_BYTES}.
   */
  default void appendStreamUpdate(byte[] payload) {}

  /**
   * Adds an event to the outbox of {@code recipient}, where it stays until it is acknowledged or
   * has expired.
   *
   * @param topic names the format of {@code payload}, so that a consumer can skip other formats
   * @return false, with nothing added, if the outbox is full
   */
  boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros);

  /** Sends an event of {@link #DEFAULT_TOPIC}. */
  default boolean sendEvent(ClientId recipient, byte[] payload, long expiryMicros) {
    return sendEvent(recipient, DEFAULT_TOPIC, payload, expiryMicros);
  }

  /**
   * Adds an event to the stream that all clients of {@code role} share. A full stream drops the
   * oldest events of the senders that exceed their share, and a subscriber that missed them is told
   * of the gap.
   */
  void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros);

  /** Broadcasts an event of {@link #DEFAULT_TOPIC}. */
  default void broadcastEvent(Role role, byte[] payload, long expiryMicros) {
    broadcastEvent(role, DEFAULT_TOPIC, payload, expiryMicros);
  }
}
