package io.gridcast.protocol;

import io.gridcast.api.Role;

/**
 * The operator's settings that affect a group's results. Replicas agree on them through the log.
 *
 * @param stateMib the limit of the application's rows and the shared streams together
 * @param streamMib the limit of the group stream, and of the consoles' stream
 * @param retentionSeconds how long a shared stream keeps an event
 */
public record GroupLimits(int stateMib, int streamMib, int retentionSeconds) {
  /** The largest value of each component. */
  public static final int MAX_VALUE = 1 << 20;

  public static final int MIN_STREAM_MIB = 6;

  /** A shared stream keeps this much, whatever its age. */
  public static final int MIN_RETAINED_BYTES = 5 << 20;

  public static final GroupLimits DEFAULT = new GroupLimits(5120, 64, 900);

  private static final int FIELD_BITS = 21;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  public static GroupLimits fromBits(long bits) {
    return new GroupLimits(
        (int) (bits >> (2 * FIELD_BITS)) & FIELD_MASK,
        (int) (bits >> FIELD_BITS) & FIELD_MASK,
        (int) bits & FIELD_MASK);
  }

  /** Returns the form in which the wormhole carries them, without interpreting it. */
  public long toBits() {
    return (long) stateMib << (2 * FIELD_BITS) | (long) streamMib << FIELD_BITS | retentionSeconds;
  }

  /** Returns the capacity of the group stream, or of the stream of {@code role}. */
  public long getStreamBytes(StreamId stream, Role role) {
    int mib = Math.min(streamMib, stateMib / 8);
    boolean isFullSize = stream == StreamId.GROUP || role == Role.CONSOLE;
    return (long) Math.max(MIN_STREAM_MIB, isFullSize ? mib : mib / 2) << 20;
  }

  /** Returns what the shared streams leave for the application's rows, but at least half. */
  public long getApplicationBytes() {
    long stateBytes = (long) stateMib << 20;
    long streamBytes = getStreamBytes(StreamId.GROUP, Role.CONSOLE);
    for (Role role : Role.values()) {
      streamBytes += getStreamBytes(StreamId.ROLE, role);
    }
    return Math.max(stateBytes / 2, stateBytes - streamBytes);
  }
}
