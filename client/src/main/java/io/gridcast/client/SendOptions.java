package io.gridcast.client;

import java.time.Duration;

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
 */
public record SendOptions(Duration expiry, Duration timeout, boolean urgent) {
  private static final Duration MAX_DURATION = Duration.ofDays(365);

  /** An expiry of 10 s and a timeout of 15 s. */
  public static final SendOptions DEFAULT =
      new SendOptions(Duration.ofSeconds(10), Duration.ofSeconds(15), false);

  public SendOptions {
    checkDuration("expiry", expiry);
    checkDuration("timeout", timeout);
  }

  public SendOptions withExpiry(Duration value) {
    return new SendOptions(value, timeout, urgent);
  }

  public SendOptions withTimeout(Duration value) {
    return new SendOptions(expiry, value, urgent);
  }

  public SendOptions withUrgent(boolean value) {
    return new SendOptions(expiry, timeout, value);
  }

  private static void checkDuration(String name, Duration value) {
    if (value.isNegative() || value.isZero() || value.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          name + "=" + value + " must be positive and at most 365 days");
    }
  }
}
