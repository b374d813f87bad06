package io.gridcast.wormhole.api;

/**
 * One incarnation in a view.
 *
 * @param incarnation increases with each start of a process in the slot; 0 before the first
 * @param key the incarnation's TLS key, or {@link VerificationKey#NONE} when it is down
 * @param endpoint 0 or 1; selects the incarnation's ports, user and directory on its host
 */
public record Member(State state, long incarnation, VerificationKey key, int endpoint) {
  /** A slot has one endpoint for its member, and one for that member's successor. */
  public static final int ENDPOINT_COUNT = 2;

  public static final Member NONE = new Member(State.DOWN, 0, VerificationKey.NONE);

  /** A joiner may fetch and serve state. Only a member votes, accuses and answers. */
  public enum State {
    DOWN,
    JOINING,
    MEMBER
  }

  /** Creates an incarnation on endpoint 0. */
  public Member(State state, long incarnation, VerificationKey key) {
    this(state, incarnation, key, 0);
  }

  /** Returns the index of an endpoint of {@code slot} among the addresses of a shard. */
  public static int getAddressIndex(int slot, int endpoint) {
    return endpoint * Thresholds.SLOT_COUNT + slot;
  }

  /** Returns whether this incarnation is not down, and has {@code expectedKey}. */
  public boolean hasKey(VerificationKey expectedKey) {
    return state != State.DOWN && key.equals(expectedKey);
  }
}
