package io.gridcast.simulator.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** A seeded random source, with the distributions that the simulator draws from. */
public final class SeededRandom {
  private final SplittableRandom source;

  public SeededRandom(long seed) {
    source = new SplittableRandom(seed);
  }

  /** Returns an independent source, so that one consumer's draws do not shift another's. */
  public SeededRandom split() {
    return new SeededRandom(source.nextLong());
  }

  public long nextLong() {
    return source.nextLong();
  }

  /** Returns a uniform value from 0 to {@code bound - 1}. */
  public int nextInt(int bound) {
    return source.nextInt(bound);
  }

  /** Returns a uniform value from {@code min} to {@code max}, inclusive. */
  public long nextUniform(long min, long max) {
    return source.nextLong(min, max + 1);
  }

  /** Returns a value from {@code min > 0} to {@code max} whose logarithm is uniform. */
  public long nextLogUniform(long min, long max) {
    return (long) (min * StrictMath.pow((double) max / min, source.nextDouble()));
  }

  public boolean nextBoolean(double probability) {
    return probability > 0 && source.nextDouble() < probability;
  }

  public byte[] nextBytes(int length) {
    byte[] bytes = new byte[length];
    source.nextBytes(bytes);
    return bytes;
  }

  public <T> T chooseElement(List<T> values) {
    return values.get(nextInt(values.size()));
  }

  /** Returns {@code values} in a random order. */
  public <T> List<T> shuffleElements(Collection<T> values) {
    List<T> result = new ArrayList<>(values);
    for (int index = result.size() - 1; index > 0; index--) {
      Collections.swap(result, index, nextInt(index + 1));
    }
    return result;
  }
}
