package io.gridcast.wormhole.api;

/**
 * The occupant of one slot in a view.
 *
 * @param incarnation increases with each start of the slot's process; 0 before the first
 * @param key the incarnation's TLS key, or {@link VerificationKey#NONE} when it is down
 */
public record Member(State state, long incarnation, VerificationKey key) implements Encodable {
  /** A joiner may fetch and serve state. Only a member votes, accuses and answers. */
  public enum State {
    DOWN,
    JOINING,
    MEMBER
  }

  public static Member readFrom(Decoder decoder) {
    return new Member(
        decoder.getEnum(State.values()), decoder.getCounter(), VerificationKey.readFrom(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putEnum(state).putLong(incarnation).put(key);
  }
}
