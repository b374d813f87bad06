package io.gridcast.simulator.runtime;

/** The delay and reachability between machines on one network. Overlapping faults add up. */
public final class NetworkConditions {
  private final SeededRandom random;
  private final long baseDelayNanos;
  private final int[][] blockCounts;
  private final long[] extraDelayNanos;

  public NetworkConditions(int machineCount, long baseDelayNanos, SeededRandom random) {
    this.random = random;
    this.baseDelayNanos = baseDelayNanos;
    blockCounts = new int[machineCount][machineCount];
    extraDelayNanos = new long[machineCount];
  }

  /** Blocks ({@code delta} 1) or unblocks (-1) what {@code source} sends to {@code destination}. */
  public void changeBlockCount(int source, int destination, int delta) {
    blockCounts[source][destination] += delta;
  }

  /** Changes the bound on the random extra delay of all that {@code machine} sends or receives. */
  public void changeExtraDelay(int machine, long deltaNanos) {
    extraDelayNanos[machine] += deltaNanos;
  }

  boolean isReachable(Machine source, Machine destination) {
    return destination.isPowered() && blockCounts[source.getIndex()][destination.getIndex()] == 0;
  }

  boolean hasExtraDelay(Machine source, Machine destination) {
    return extraDelayNanos[source.getIndex()] + extraDelayNanos[destination.getIndex()] > 0;
  }

  long drawDelayNanos(Machine source, Machine destination) {
    long jitterNanos =
        baseDelayNanos
            + extraDelayNanos[source.getIndex()]
            + extraDelayNanos[destination.getIndex()];
    return baseDelayNanos + random.nextUniform(0, jitterNanos);
  }
}
