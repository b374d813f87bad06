package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;

/**
 * The start of a branch of a shard's log within one history: a cold start, which may follow a
 * restore from backups, a replay, or a truncation. An entry above {@code lastIndex} that a client
 * saw on an earlier branch is withdrawn. After an ordinary power failure there is no such entry.
 *
 * @param lastIndex the last entry that this branch shares with its parent
 * @param id the branch's random id. A release before 0.5.0 used the agreed time of its start.
 */
public record Fork(long lastIndex, long id) implements Encodable {
  /** A shard keeps this many of its most recent forks. Each link's first lease carries them. */
  public static final int MAX_COUNT = 256;

  /** The id of a log's first branch, which has no fork. */
  public static final long ROOT_ID = 0;

  /** Set in each random id, which thus exceeds every agreed time, and fits a varint of 8 bytes. */
  private static final long RANDOM_ID_FLAG = 1L << 55;

  public static Fork createRandom(long lastIndex, long randomBits) {
    return new Fork(lastIndex, RANDOM_ID_FLAG | (randomBits & (RANDOM_ID_FLAG - 1)));
  }

  /** Returns the id of the branch whose most recent forks are {@code forks}. */
  public static long getBranchId(List<Fork> forks) {
    return forks.isEmpty() ? ROOT_ID : forks.get(forks.size() - 1).id;
  }

  /** Returns false if the id is the agreed time of the branch's start. */
  public boolean hasRandomId() {
    return id >= RANDOM_ID_FLAG;
  }

  public static Fork readFrom(Decoder decoder) {
    return new Fork(decoder.getCounter(), decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(lastIndex).putLong(id);
  }
}
