package io.gridcast.replica.budget;

import java.util.Random;

/** Replaces {@code new Random()}, and rejects each call that uses it before it is given a seed. */
public final class UnseededRandom extends Random {
  private final transient CallBudget budget;
  private boolean isSeeded;

  public UnseededRandom(CallBudget budget) {
    this.budget = budget;
    this.isSeeded = false; // The superclass's constructor has called setSeed.
  }

  @Override
  public synchronized void setSeed(long seed) {
    super.setSeed(seed);
    isSeeded = true;
  }

  @Override
  protected int next(int bitCount) {
    if (!isSeeded) {
      budget.rejectInput("java.util.Random.next without a seed");
    }
    return super.next(bitCount);
  }
}
