package io.gridcast.replica.budget;

import io.gridcast.worker.budget.CallBudget;
import java.util.Random;

/**
 * Replaces {@code new Random()}, and rejects each call that uses it before it is given a seed.
 * Applications can serialize it into their rows, so its package, name and fields are a stored
 * format.
 */
public class UnseededRandom extends Random {
  private static final long serialVersionUID = 7764783560855893290L;

  private boolean isSeeded;

  public UnseededRandom() {
    super(0); // An initializer may draw a hash seed.
    this.isSeeded = false; // The superclass's constructor has called setSeed.
  }

  /** For a class of the jar that extends {@code Random}. */
  protected UnseededRandom(long seed) {
    super(seed);
    this.isSeeded = true;
  }

  @Override
  public synchronized void setSeed(long seed) {
    super.setSeed(seed);
    isSeeded = true;
  }

  @Override
  protected int next(int bitCount) {
    if (!isSeeded) {
      CallBudget.INSTANCE.rejectInput("java.util.Random.next without a seed");
    }
    return super.next(bitCount);
  }
}
