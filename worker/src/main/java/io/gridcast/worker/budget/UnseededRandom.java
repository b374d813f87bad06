package io.gridcast.worker.budget;

import java.util.Random;
import java.util.function.Supplier;

/** Replaces {@code new Random()}, and rejects each call that uses it before it is given a seed. */
public class UnseededRandom extends Random {
  private final transient CallBudget budget;
  private boolean isSeeded;

  public UnseededRandom(CallBudget budget) {
    super(0); // An initializer may draw a hash seed, which decides the steps of later calls.
    this.budget = budget;
    this.isSeeded = false; // The superclass's constructor has called setSeed.
  }

  /** For a class of the jar that extends {@code Random}. Its class loader supplies the budget. */
  protected UnseededRandom() {
    super(0);
    this.budget = (CallBudget) ((Supplier<?>) getClass().getClassLoader()).get();
    this.isSeeded = false;
  }

  protected UnseededRandom(long seed) {
    super(seed);
    this.budget = (CallBudget) ((Supplier<?>) getClass().getClassLoader()).get();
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
      budget.rejectInput("java.util.Random.next without a seed");
    }
    return super.next(bitCount);
  }
}
