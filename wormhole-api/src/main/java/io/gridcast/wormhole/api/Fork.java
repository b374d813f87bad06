package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The start of a branch of a shard's log within one history: a cold start, which may follow a
 * restore from backups, a replay, or a truncation. An entry above {@code lastIndex} that a client
 * saw on an earlier branch is withdrawn. After an ordinary power failure there is no such entry.
 *
 * @param lastIndex the last entry that this branch shares with its parent
 * @param startMicros the agreed time at which the branch began, which also identifies it
 */
public record Fork(long lastIndex, long startMicros) implements Encodable {
  /** A shard keeps this many of its most recent forks. Each link's first lease carries them. */
  public static final int MAX_COUNT = 256;

  public static Fork readFrom(Decoder decoder) {
    return new Fork(decoder.getCounter(), decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(lastIndex).putLong(startMicros);
  }
}
