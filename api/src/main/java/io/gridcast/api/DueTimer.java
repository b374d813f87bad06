package io.gridcast.api;

import org.jspecify.annotations.Nullable;

/**
 * A timer that has come due. Every field is the same on every correct replica.
 *
 * @param key what {@link Transaction#setTimer} was given
 * @param owner the sender of the call that set it, or null if that was a view's. The timer's call
 *     has this sender for its events, its use of the quota and the timers that it sets.
 * @param logIndex the position in the group's log at which it was found due
 * @param timestampMicros the agreed time of that position, which is at least {@code dueMicros}
 * @param epochMicros see {@link Message#epochMicros}
 */
public record DueTimer(
    byte[] key,
    long dueMicros,
    @Nullable ClientId owner,
    long logIndex,
    long timestampMicros,
    long epochMicros) {
  public static final int MAX_KEY_BYTES = 64;

  /** The limit on a group's pending timers. An owner may have as many as it leaves free. */
  public static final int MAX_COUNT = 16_384;
}
