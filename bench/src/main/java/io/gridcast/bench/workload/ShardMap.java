package io.gridcast.bench.workload;

import io.gridcast.protocol.Placement;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Which groups of a run share their replica processes. */
public final class ShardMap {
  private final Map<Integer, List<Integer>> groupsByShard;
  private final Map<Integer, Integer> shardByGroup = new HashMap<>();

  private ShardMap(Map<Integer, List<Integer>> groupsByShard) {
    this.groupsByShard = groupsByShard;
    groupsByShard.forEach(
        (shard, groups) -> groups.forEach(group -> shardByGroup.put(group, shard)));
  }

  static ShardMap createUnshared(List<Integer> groups) {
    return new ShardMap(groups.stream().collect(Collectors.toMap(group -> group, List::of)));
  }

  static ShardMap createFrom(List<Placement.Shard> shards) {
    return new ShardMap(
        shards.stream().collect(Collectors.toMap(Placement.Shard::id, Placement.Shard::groups)));
  }

  public int getShardCount() {
    return groupsByShard.size();
  }

  public int getShard(int group) {
    return Objects.requireNonNull(shardByGroup.get(group));
  }

  public List<Integer> listGroups(int shard) {
    return Objects.requireNonNull(groupsByShard.get(shard));
  }

  /** Returns the shards that hold one of {@code groups}. */
  public List<Integer> listShards(Collection<Integer> groups) {
    return groups.stream().map(this::getShard).distinct().sorted().toList();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ShardMap that && groupsByShard.equals(that.groupsByShard);
  }

  @Override
  public int hashCode() {
    return groupsByShard.hashCode();
  }
}
