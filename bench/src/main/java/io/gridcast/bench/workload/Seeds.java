package io.gridcast.bench.workload;

import java.util.SplittableRandom;

/** Derives independent random streams, so that none depends on the thread or machine that draws. */
public final class Seeds {
  /** What a stream is used for. */
  public enum Purpose {
    ARRIVALS,
    MESSAGES,
    CONTENT,
    READ_BACK,
    PRELOAD,
    AVALANCHE,
    PARTITION,
    FLOOR
  }

  private Seeds() {}

  public static SplittableRandom createRandom(long seed, Purpose purpose, int group, long ordinal) {
    return new SplittableRandom(mixSeed(mixSeed(mixSeed(seed, purpose.ordinal()), group), ordinal));
  }

  private static long mixSeed(long seed, long value) {
    return new SplittableRandom(seed).nextLong() ^ value;
  }
}
