package io.gridcast.bench.workload;

import io.gridcast.protocol.Placement;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A deployment, its traffic and its faults, as in docs/reference/workloads.md. Times are seconds
 * from the end of the warm-up.
 *
 * @param shardsPerCell 0 for the default placement
 * @param shards one for each group, until {@link #withShards} gives those of the deployment
 * @param breaksDownTime whether to trace a uniform sample of the messages, and to time every thread
 */
public record Workload(
    long seed,
    double durationSeconds,
    double warmupSeconds,
    Topology topology,
    int shardsPerCell,
    ShardMap shards,
    Traffic traffic,
    double rebuildIntervalSeconds,
    List<State> states,
    Network network,
    Disk disk,
    boolean hasSeparateWormholes,
    List<Fault> faults,
    Expectations expectations,
    @Nullable Path extensionJar,
    boolean breaksDownTime) {
  /** The time that a run has after its duration to answer every message. */
  public static final double DRAIN_SECONDS = 60;

  /**
   * Application state that each of {@code groups} loads before the warm-up.
   *
   * @param recordBytes 0 for the default
   * @param isSeeded whether it is written before the hosts start, instead of through the clients
   */
  public record State(List<Integer> groups, long byteCount, int recordBytes, boolean isSeeded) {}

  /**
   * The delays that are added to each read that misses the caches, and to each sync.
   *
   * @param operationsPerSecond the limit on the device's reads, writes and flushes, or 0 for none
   */
  public record Disk(double readDelayMillis, double syncDelayMillis, double operationsPerSecond) {
    public boolean isDelayed() {
      return readDelayMillis > 0 || syncDelayMillis > 0 || operationsPerSecond > 0;
    }
  }

  /** What a run must achieve; an absent bound is infinite. */
  public record Expectations(
      double deadlineMillis,
      long maxLateCount,
      long maxLateCommandCount,
      double p99Millis,
      double maxMillis,
      double rebuildSeconds,
      long minRebuildCount,
      double maxFloorRatio,
      double avalancheDeadlineMillis) {
    /** The bound that allows any number of late messages. */
    public static final long UNLIMITED = -1;

    /** Returns whether the faults are within the promises on timeliness and on recovery. */
    public boolean isTimely() {
      return maxLateCommandCount != UNLIMITED;
    }
  }

  public Workload withShards(List<Placement.Shard> placed) {
    return new Workload(
        seed,
        durationSeconds,
        warmupSeconds,
        topology,
        shardsPerCell,
        ShardMap.createFrom(placed),
        traffic,
        rebuildIntervalSeconds,
        states,
        network,
        disk,
        hasSeparateWormholes,
        faults,
        expectations,
        extensionJar,
        breaksDownTime);
  }

  /** Returns the shards whose processes {@code fault} strikes. */
  public List<Integer> listShards(Fault fault) {
    return shards.listShards(fault.groups());
  }

  /** Returns whether a shard has, at some time, more faulty slots than each of its groups names. */
  public boolean hasAccumulatedFaults() {
    for (Fault starting : faults) {
      double seconds = starting.startSeconds();
      for (int shard : listShards(starting)) {
        List<Integer> groups = shards.listGroups(shard);
        long slotCount = countFaultySlots(groups, seconds);
        if (groups.stream()
            .allMatch(group -> countFaultySlots(List.of(group), seconds) < slotCount)) {
          return true;
        }
      }
    }
    return false;
  }

  /** It assumes that {@code worst:N} selects no slot that another fault lists. */
  private long countFaultySlots(List<Integer> groups, double seconds) {
    List<Fault> active =
        faults.stream()
            .filter(fault -> fault.kind().targetsReplicas())
            .filter(fault -> fault.startSeconds() <= seconds && seconds < fault.endSeconds())
            .filter(fault -> !Collections.disjoint(fault.groups(), groups))
            .toList();
    return active.stream().flatMap(fault -> fault.slots().stream()).distinct().count()
        + active.stream().mapToInt(Fault::worstCount).max().orElse(0);
  }

  /** Returns the bytes of state that {@code group} loads before the warm-up. */
  public long getStateBytes(int group) {
    return states.stream()
        .filter(state -> state.groups().contains(group))
        .mapToLong(State::byteCount)
        .sum();
  }

  public boolean hasSeededState() {
    return states.stream().anyMatch(State::isSeeded);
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

  public double getShardRate(int shard) {
    return shards.listGroups(shard).stream().mapToDouble(this::getGroupRate).sum();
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
   * shard}: the earliest of the chain of faults that overlap it, or its own.
   */
  public int findChoiceOwner(Fault fault, int shard) {
    return faults.stream()
        .filter(other -> other.kind().targetsReplicas() && other.selectsWorst())
        .filter(other -> listShards(other).contains(shard))
        .filter(other -> Fault.START_ORDER.compare(other, fault) < 0 && other.overlaps(fault))
        .min(Fault.START_ORDER)
        .map(earlier -> findChoiceOwner(earlier, shard))
        .orElse(fault.index());
  }

  /**
   * Returns the substations that a {@code partition_clients} fault cuts off. A larger fraction
   * includes those of every smaller one.
   */
  public Set<Integer> selectPartitionedSubstations(Fault fault) {
    List<Integer> substations =
        IntStream.range(0, topology.substationCount())
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(
        substations,
        new Random(Seeds.createRandom(seed, Seeds.Purpose.PARTITION, 0, 0).nextLong()));
    return Set.copyOf(
        substations.subList(
            0, (int) Math.max(1, Math.round(fault.clientFraction() * substations.size()))));
  }

  public List<Fault> listFaults(FaultKind kind) {
    return faults.stream().filter(fault -> fault.kind() == kind).toList();
  }
}
