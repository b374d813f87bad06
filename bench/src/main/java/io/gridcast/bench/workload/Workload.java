package io.gridcast.bench.workload;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A deployment, its traffic and its faults, as described in docs/benchmark.md. Times are seconds
 * from the end of the warm-up.
 */
public record Workload(
    long seed,
    double durationSeconds,
    double warmupSeconds,
    Topology topology,
    Traffic traffic,
    double rebuildIntervalSeconds,
    List<State> states,
    List<Fault> faults,
    Expectations expectations) {
  /** The time that a run has after its duration to answer every message. */
  public static final double DRAIN_SECONDS = 60;

  /**
   * Application state that each of {@code groups} loads before the warm-up.
   *
   * @param recordBytes 0 for the default
   */
  public record State(List<Integer> groups, long byteCount, int recordBytes) {}

  /** What a run must achieve; an absent bound is infinite. */
  public record Expectations(
      double deadlineMillis,
      long maxLateCount,
      long maxLateCommandCount,
      double p99Millis,
      double maxMillis,
      double rebuildSeconds,
      long minRebuildCount) {
    /** The bound that allows any number of late messages. */
    public static final long UNLIMITED = -1;

    /** Returns whether the faults are within the promises on timeliness and on recovery. */
    public boolean isTimely() {
      return maxLateCommandCount != UNLIMITED;
    }
  }

  /** Returns the bytes of state that {@code group} loads before the warm-up. */
  public long getStateBytes(int group) {
    return states.stream()
        .filter(state -> state.groups().contains(group))
        .mapToLong(State::byteCount)
        .sum();
  }

  /** Returns the largest state of any group. */
  public long getMaxStateBytes() {
    return IntStream.range(0, topology.groupCount()).mapToLong(this::getStateBytes).max().orElse(0);
  }

  /** Returns the rate of {@code group} in messages per second, without bursts. */
  public double getGroupRate(int group) {
    double totalWeight =
        IntStream.range(0, topology.groupCount()).mapToDouble(this::getGroupWeight).sum();
    return traffic.ratePerSecond() * getGroupWeight(group) / totalWeight;
  }

  private double getGroupWeight(int group) {
    return Math.pow(group + 1.0, -traffic.groupSkew());
  }

  public boolean hasFault(Predicate<FaultKind> filter) {
    return faults.stream().map(Fault::kind).anyMatch(filter);
  }

  /** Returns the number of hostile clients per group that the faults before {@code index} add. */
  public int countHostileClientsBefore(int index) {
    return faults.subList(0, index).stream().mapToInt(Fault::clientCount).sum();
  }

  /**
   * Returns the index of the fault whose {@code worst:N} choice {@code fault} shares in {@code
   * group}: the earliest of the chain of faults that overlap it, or its own.
   */
  public int findChoiceOwner(Fault fault, int group) {
    return faults.stream()
        .filter(other -> other.kind().targetsReplicas() && other.selectsWorst())
        .filter(other -> other.groups().contains(group))
        .filter(other -> Fault.START_ORDER.compare(other, fault) < 0 && other.overlaps(fault))
        .min(Fault.START_ORDER)
        .map(earlier -> findChoiceOwner(earlier, group))
        .orElse(fault.index());
  }
}
