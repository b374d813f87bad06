package io.gridcast.provisioning.config;

import io.gridcast.protocol.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The rule that divides a new cell's groups into shards. See journal/shard-placement.md. */
public final class ShardLayout {
  /** Fewer shards cost less CPU for each message, but one failure then affects more groups. */
  public static final int DEFAULT_SHARDS_PER_CELL = 5;

  /** The part of the rebuild deadline that fetching a full shard from its peers may take. */
  private static final double MAX_DEADLINE_FRACTION = 2.0 / 3;

  private ShardLayout() {}

  /** Returns the default count, or a higher one if a shard's state needs too long to transfer. */
  private static int computeDefaultShardCount(RecoverySpec spec, int groupCount) {
    long bytesPerSecond = RecoveryPlan.computeUsableRate(spec.getLinkBytesPerSecond());
    double maxSeconds = MAX_DEADLINE_FRACTION * spec.getRebuildDeadline().toMillis() / 1e3;
    int shardCount = Math.min(groupCount, DEFAULT_SHARDS_PER_CELL);
    while (shardCount < groupCount
        && RecoveryPlan.computeRebuildSeconds(
                spec.stateMib() * computeMaxGroupCount(groupCount, shardCount), bytesPerSecond)
            > maxSeconds) {
      shardCount++;
    }
    return shardCount;
  }

  /**
   * Divides a cell's {@code groups} into runs whose lengths differ by at most 1. Shard k gets the
   * id of the k-th group, which is unique in the deployment.
   *
   * @param configuredCount the number of shards, or 0 for the default
   */
  public static List<Placement.Shard> divideGroups(
      RecoverySpec spec, List<Integer> groups, int configuredCount) {
    int shardCount =
        configuredCount == 0
            ? computeDefaultShardCount(spec, groups.size())
            : Math.min(configuredCount, groups.size());
    List<Placement.Shard> shards = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      int start = index * groups.size() / shardCount;
      int end = (index + 1) * groups.size() / shardCount;
      shards.add(
          new Placement.Shard(
              groups.get(index),
              groups.subList(start, end),
              IntStream.range(start, end).mapToObj(HostSpec::getPortCount).toList()));
    }
    return List.copyOf(shards);
  }

  /** Returns the shards of a cell that joins a deployment, with ids from {@code firstId} on. */
  public static List<Placement.Shard> createEmptyShards(int firstId, int configuredCount) {
    return IntStream.range(0, configuredCount == 0 ? DEFAULT_SHARDS_PER_CELL : configuredCount)
        .mapToObj(
            index ->
                new Placement.Shard(
                    firstId + index, List.of(), List.of(HostSpec.getPortCount(index))))
        .toList();
  }

  /** Returns the number of groups in the largest of {@code shards}, and at least 1. */
  public static int getMaxGroupCount(List<Placement.Shard> shards) {
    return shards.stream().mapToInt(shard -> shard.groups().size()).reduce(1, Math::max);
  }

  /** Returns text such as {@code shard=1 (groups=[2, 3])}, or {@code group=2} for a sole group. */
  public static String describeShard(Placement.Shard shard) {
    return shard.groups().size() == 1
        ? "group=" + shard.groups().get(0)
        : "shard=" + shard.id() + " (groups=" + shard.groups() + ")";
  }

  private static int computeMaxGroupCount(int groupCount, int shardCount) {
    return (groupCount + shardCount - 1) / shardCount;
  }
}
