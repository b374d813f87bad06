package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The latest change of one group's shard: its addition, or a move.
 *
 * @param id the version of the placement that began the change
 * @param sourceShard equal to {@code targetShard} for an addition
 */
public record GroupAssignment(int group, long id, int sourceShard, int targetShard, Phase phase)
    implements Encodable {
  /** How far a move has come. An addition is complete at once. */
  public enum Phase {
    /** Clients use the source, and the target collects the files. */
    COPYING,
    /** Clients use the target, and the source keeps its frozen copy. */
    ADOPTED,
    COMPLETE
  }

  public boolean isMove() {
    return sourceShard != targetShard;
  }

  /** Returns this assignment in {@code newPhase}, unless it is further already. */
  public GroupAssignment advanceTo(Phase newPhase) {
    return newPhase.compareTo(phase) < 0
        ? this
        : new GroupAssignment(group, id, sourceShard, targetShard, newPhase);
  }

  public GroupAssignment withId(long newId) {
    return new GroupAssignment(group, newId, sourceShard, targetShard, phase);
  }

  /** Returns the shard that the group's clients use. */
  public int getRoutedShard() {
    return phase == Phase.COPYING ? sourceShard : targetShard;
  }

  boolean isAtLeast(GroupAssignment other) {
    return id > other.id || (id == other.id && phase.compareTo(other.phase) >= 0);
  }

  static GroupAssignment readFrom(Decoder decoder) {
    return new GroupAssignment(
        Varint.readInt(decoder, "group", Integer.MAX_VALUE),
        Varint.readCounter(decoder),
        Varint.readInt(decoder, "sourceShard", Integer.MAX_VALUE),
        Varint.readInt(decoder, "targetShard", Integer.MAX_VALUE),
        decoder.getEnum(Phase.values()));
  }

  @Override
  public void writeTo(Encoder encoder) {
    for (long number : new long[] {group, id, sourceShard, targetShard}) {
      Varint.write(encoder, number);
    }
    encoder.putEnum(phase);
  }
}
