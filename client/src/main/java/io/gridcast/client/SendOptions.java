package io.gridcast.client;

import io.gridcast.wormhole.api.HistoryId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The options of one message. Both durations count from the call that submits it.
 *
 * @param expiry the group never applies the message later than this. A message that shares a
 *     request with others may expire up to 1/16 of this duration early.
 * @param timeout how long to wait for the result. Unless it exceeds {@code expiry}, a message that
 *     timed out may still be applied afterwards.
 * @param urgent whether the message is sent without waiting for coalescing, and, for a console,
 *     voted on directly and proposed before other clients' requests. It never overtakes its own
 *     client's messages.
 * @param historyId the only history of the cell in which the message may be applied, or null for
 *     any. A message that refers to an event needs it, since another history reuses the event's
 *     numbers.
 * @param historyNumber the same as a {@link MessagePosition#historyNumber}, which a restore and a
 *     replay change too, or 0 for any
 * @param basisMicros an agreed time from which the payload was computed, or 0. The message expires
 *     when the cell begins a later epoch.
 * @param basis a result of any client of the group, to whose history the message is bound, or null
 */
public record SendOptions(
    Duration expiry,
    Duration timeout,
    boolean urgent,
    @Nullable HistoryId historyId,
    int historyNumber,
    long basisMicros,
    @Nullable MessagePosition basis) {
  public static final Duration MAX_DURATION = Duration.ofDays(365);

  /** An expiry of 10 s and a timeout of 15 s. */
  public static final SendOptions DEFAULT =
      new SendOptions(Duration.ofSeconds(10), Duration.ofSeconds(15), false);

  public SendOptions {
    checkDuration("expiry", expiry);
    checkDuration("timeout", timeout);
  }

  public SendOptions(Duration expiry, Duration timeout, boolean urgent) {
    this(expiry, timeout, urgent, null);
  }

  public SendOptions(
      Duration expiry, Duration timeout, boolean urgent, @Nullable HistoryId historyId) {
    this(expiry, timeout, urgent, historyId, 0, 0);
  }

  public SendOptions(
      Duration expiry,
      Duration timeout,
      boolean urgent,
      @Nullable HistoryId historyId,
      int historyNumber,
      long basisMicros) {
    this(expiry, timeout, urgent, historyId, historyNumber, basisMicros, null);
  }

  public SendOptions withExpiry(Duration value) {
    return new SendOptions(value, timeout, urgent, historyId, historyNumber, basisMicros, basis);
  }

  public SendOptions withTimeout(Duration value) {
    return new SendOptions(expiry, value, urgent, historyId, historyNumber, basisMicros, basis);
  }

  public SendOptions withUrgent(boolean value) {
    return new SendOptions(expiry, timeout, value, historyId, historyNumber, basisMicros, basis);
  }

  public SendOptions withHistoryId(HistoryId value) {
    return new SendOptions(expiry, timeout, urgent, value, historyNumber, basisMicros, basis);
  }

  public SendOptions withHistoryNumber(int value) {
    return new SendOptions(expiry, timeout, urgent, historyId, value, basisMicros, basis);
  }

  /** Returns options for a message that is valid only in the history and epoch of a result. */
  public SendOptions withBasis(MessagePosition position) {
    return new SendOptions(
        expiry, timeout, urgent, historyId, 0, position.timestampMicros(), position);
  }

  private static void checkDuration(String name, Duration value) {
    if (value.isNegative() || value.isZero() || value.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          name + "=" + value + " must be positive and at most 365 days");
    }
  }
}
