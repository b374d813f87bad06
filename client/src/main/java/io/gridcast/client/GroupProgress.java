package io.gridcast.client;

/**
 * What 3 members have last reported of a group. Both times are of {@code BootClock}.
 *
 * @param stallDeadlineNanos from then on the group counts as stalled, unless they report again
 * @param commitNanos the group has committed at or after this time
 */
public record GroupProgress(long stallDeadlineNanos, long commitNanos) {
  /** That of a client that does not watch, or has had no link to a member. */
  public static final GroupProgress UNKNOWN = new GroupProgress(Long.MAX_VALUE, Long.MIN_VALUE);
}
