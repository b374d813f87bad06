package io.gridcast.protocol.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * A shard's right to one group, as replicated state. At most one shard is {@code SERVING}.
 *
 * @param moveId the id of the last assignment that the shard has followed, or 0
 * @param frozenMicros the agreed time at which the group was frozen, or 0
 * @param epochMicros the group's epoch at that time
 */
public record Ownership(State state, long moveId, long frozenMicros, long epochMicros)
    implements Encodable {
  /** That of a group that began with its shard. */
  public static final Ownership INITIAL = new Ownership(State.SERVING, 0);

  /** In all states but {@code SERVING}, only transfer orders and roster updates apply. */
  public enum State {
    /** The shard holds no data of the group, and applies none of its entries. */
    ABSENT,
    /** The group is empty, and awaits the snapshot of its move. */
    RESERVED,
    SERVING,
    /** The group will never serve here again with this data. */
    FROZEN,
    /** The target has a checkpoint, so the data is deleted once the move is complete. */
    RELEASED;

    public boolean hasData() {
      return this != ABSENT && this != RESERVED;
    }
  }

  public Ownership(State state, long moveId) {
    this(state, moveId, 0, 0);
  }

  public boolean isInState(State expectedState, long expectedMoveId) {
    return state == expectedState && moveId == expectedMoveId;
  }

  public static Ownership readFrom(Decoder decoder) {
    return new Ownership(
        decoder.getEnum(State.values()),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putEnum(state).putLong(moveId).putLong(frozenMicros).putLong(epochMicros);
  }
}
