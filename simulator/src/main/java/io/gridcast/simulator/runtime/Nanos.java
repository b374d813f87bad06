package io.gridcast.simulator.runtime;

import java.util.Locale;

/** Durations in nanoseconds. */
public final class Nanos {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000 * MICROSECOND;
  public static final long SECOND = 1_000 * MILLISECOND;

  private Nanos() {}

  /** Formats a duration as in {@code 12.345678s}. */
  public static String formatSeconds(long nanos) {
    return String.format(Locale.ROOT, "%.6fs", (double) nanos / SECOND);
  }
}
