package io.gridcast.provisioning.config;

import io.gridcast.protocol.Placement;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/**
 * Whether the rebuilds of one cell meet their deadline, from the state size and the transfer rate.
 *
 * @param groupsPerShard the groups of the largest shard, whose state one rebuild transfers
 * @param exposureBoundSeconds the longest that a compromise lasts, or 0 without a schedule
 * @param rebuildSeconds the duration of a rebuild that has its host's link to itself
 * @param concurrentTransfers the rebuilds that a host admits at once
 * @param worstRebuildSeconds the duration of a rebuild while its host runs as many as it may
 * @param plannedMbitPerSecond what the schedule makes each host receive, and also send, on average
 * @param reactiveMbitPerSecond the same for exclusions, if the cell's whole budget of them falls on
 *     one host
 * @param hostRebuildSeconds the time to rebuild all replicas of one host, beside the schedule
 * @param violations the requirements that the configuration does not meet
 */
public record RecoveryPlan(
    int groupsPerHost,
    int groupsPerShard,
    double deadlineSeconds,
    double exposureBoundSeconds,
    double rebuildSeconds,
    int concurrentTransfers,
    double worstRebuildSeconds,
    double plannedMbitPerSecond,
    double reactiveMbitPerSecond,
    double hostRebuildSeconds,
    List<String> violations) {
  /** The allowance for the wipe, the process start and the views of one rebuild. */
  public static final double START_SECONDS = 1.5;

  /** The share of a link's or disk's rate that a transfer is assumed to reach. */
  public static final double TRANSFER_EFFICIENCY = 0.8;

  /** The share of a host's link and transfer limit for planned rebuilds; suspects get the rest. */
  private static final double PLANNED_SHARE = 0.5;

  private static final double MBIT_PER_MIB = 8 * 1024 * 1024 / 1e6;

  public RecoveryPlan {
    violations = List.copyOf(violations);
  }

  /** Returns the plan of cell 0, which has the most groups. */
  public static RecoveryPlan compute(Inventory inventory) {
    return compute(inventory, 0);
  }

  public static RecoveryPlan compute(Inventory inventory, int cell) {
    RecoverySpec spec = inventory.recovery();
    return compute(
        spec, inventory.getCellShards(cell), computeUsableRate(spec.getLinkBytesPerSecond()));
  }

  /** {@code transferBytesPerSecond} is the usable rate of the slower of a host's link and disk. */
  public static RecoveryPlan compute(
      RecoverySpec spec, List<Placement.Shard> shards, long transferBytesPerSecond) {
    int groupsPerHost = shards.stream().mapToInt(shard -> shard.groups().size()).sum();
    int groupsPerShard = ShardLayout.getMaxGroupCount(shards);
    double meanShardMbit = spec.stateMib() * MBIT_PER_MIB * groupsPerHost / shards.size();
    double intervalSeconds = spec.rebuildIntervalSeconds();
    double deadlineSeconds = spec.getRebuildDeadline().toMillis() / 1e3;
    double usableMbitPerSecond = transferBytesPerSecond * 8 / 1e6;
    double transferSeconds = groupsPerShard * spec.stateMib() * MBIT_PER_MIB / usableMbitPerSecond;
    // A wormhole admits what its host transfers in a third of the deadline, or one state.
    int admittedCount = Math.max(1, (int) (deadlineSeconds / 3 / transferSeconds));
    int concurrentCount = Math.min(admittedCount, Math.min(spec.transfersPerHost(), shards.size()));
    double worstSeconds = START_SECONDS + concurrentCount * transferSeconds;
    double rebuildsPerSecond =
        intervalSeconds == 0 ? 0 : shards.size() / (Thresholds.SLOT_COUNT * intervalSeconds);
    double plannedMbitPerSecond = rebuildsPerSecond * meanShardMbit;
    double plannedTransfers =
        rebuildsPerSecond * (START_SECONDS + meanShardMbit / usableMbitPerSecond);

    List<String> violations = new ArrayList<>();
    if (worstSeconds > deadlineSeconds) {
      violations.add(describeLateRebuild(spec, groupsPerShard, worstSeconds, usableMbitPerSecond));
    }
    if (plannedMbitPerSecond > PLANNED_SHARE * usableMbitPerSecond) {
      violations.add(
          String.format(
              Locale.ROOT,
              "the schedule of %d groups needs %.0f Mbit/s on each host, which exceeds the %.0f"
                  + " that its link and disk leave for planned rebuilds",
              groupsPerHost,
              plannedMbitPerSecond,
              PLANNED_SHARE * usableMbitPerSecond));
    }
    if (plannedTransfers > PLANNED_SHARE * spec.transfersPerHost()) {
      violations.add(
          String.format(
              Locale.ROOT,
              "the schedule of %d groups needs %.1f concurrent rebuilds on each host, which exceeds"
                  + " half of transfers_per_host=%d",
              groupsPerHost,
              plannedTransfers,
              spec.transfersPerHost()));
    }
    double secondsPerRebuild = worstSeconds / concurrentCount;
    double spareRebuildsPerSecond = Math.max(0, 1 / secondsPerRebuild - rebuildsPerSecond);
    // A cell may exclude as many replicas per budget period as it has shards.
    double exclusionsPerSecond =
        shards.size()
            / (CoreSettings.computeBudgetPeriod(spec.getRebuildInterval()).toMillis() / 1e3);
    return new RecoveryPlan(
        groupsPerHost,
        groupsPerShard,
        deadlineSeconds,
        computeExposureBound(intervalSeconds, deadlineSeconds),
        START_SECONDS + transferSeconds,
        concurrentCount,
        worstSeconds,
        plannedMbitPerSecond,
        Math.min(exclusionsPerSecond, spareRebuildsPerSecond) * meanShardMbit,
        shards.size() / spareRebuildsPerSecond,
        violations);
  }

  private static String describeLateRebuild(
      RecoverySpec spec, int groupCount, double seconds, double usableMbitPerSecond) {
    return String.format(
        Locale.ROOT,
        "a rebuild can take %.1f s (%d x state_mib=%d, link_mbit_s=%.0f, %.0f Mbit/s usable),"
            + " which exceeds the deadline of %.1f s; raise rebuild_deadline_s%s",
        seconds,
        groupCount,
        spec.stateMib(),
        spec.linkMbitPerSecond(),
        usableMbitPerSecond,
        spec.getRebuildDeadline().toMillis() / 1e3,
        groupCount > 1 ? ", or give a new cell more `shards`" : "");
  }

  private static double computeExposureBound(double intervalSeconds, double deadlineSeconds) {
    return intervalSeconds == 0
        ? 0
        : Thresholds.SLOT_COUNT * intervalSeconds + deadlineSeconds + Budgets.LEASE_NANOS / 1e9;
  }

  static double computeRebuildSeconds(long stateMib, long transferBytesPerSecond) {
    return START_SECONDS + (double) (stateMib << 20) / transferBytesPerSecond;
  }

  /** Returns what a transfer is assumed to reach on a link or disk with {@code bytesPerSecond}. */
  public static long computeUsableRate(long bytesPerSecond) {
    return Math.max(1, Math.round(TRANSFER_EFFICIENCY * bytesPerSecond));
  }

  /** Returns the bytes that a disk must endure in a day of transfers at {@code mbitPerSecond}. */
  public static double computeDailyBytes(double mbitPerSecond) {
    return mbitPerSecond * 1e6 / 8 * TimeUnit.DAYS.toSeconds(1);
  }

  public boolean isFeasible() {
    return violations.isEmpty();
  }

  public void checkFeasible() {
    if (!isFeasible()) {
      throw new ConfigurationException(
          "rebuilds cannot meet their deadline: " + String.join("; ", violations));
    }
  }
}
