package io.gridcast.bench.workload;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Supplier;

/**
 * One {@code [[fault]]} table.
 *
 * @param index its position among the workload's faults
 * @param endSeconds at most the workload's duration
 * @param slots the listed replicas or hosts; empty if {@code worstCount} selects them
 * @param worstCount the N of {@code "worst:N"}, or 0
 * @param clientCount hostile clients per group; 0 for every other kind
 * @param clientFraction the share of the substations that it partitions; 0 for every other kind
 */
public record Fault(
    int index,
    FaultKind kind,
    double startSeconds,
    double endSeconds,
    List<Integer> groups,
    List<Integer> slots,
    int worstCount,
    boolean reinfect,
    OptionalDouble delayMillis,
    double multiplier,
    int clientCount,
    double clientFraction) {
  static final Comparator<Fault> START_ORDER =
      Comparator.comparingDouble(Fault::startSeconds).thenComparingInt(Fault::index);

  public boolean selectsWorst() {
    return worstCount > 0;
  }

  /** Returns the number of replicas per group, or of hosts per cell, that it strikes. */
  public int getTargetCount() {
    return selectsWorst() ? worstCount : slots.size();
  }

  /** Returns the slots that it strikes, given all slots with the most valuable first. */
  public List<Integer> selectSlots(Supplier<List<Integer>> ranking) {
    return selectsWorst() ? ranking.get().subList(0, worstCount) : slots;
  }

  boolean overlaps(Fault other) {
    return startSeconds < other.endSeconds && other.startSeconds < endSeconds;
  }

  /** Formats it as in {@code fault[2] (pause at 10.0 s)}. */
  @Override
  public String toString() {
    return "fault[" + index + "] (" + kind.getKey() + " at " + startSeconds + " s)";
  }

  /** Returns whether it keeps the joiners of its slots from becoming members. */
  public boolean stallsJoiners() {
    return kind == FaultKind.PARTITION
        || kind.targetsHosts()
        || (kind == FaultKind.EVADE_REBUILD && reinfect);
  }
}
