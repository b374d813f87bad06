package io.gridcast.simulator.cluster;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Placement;
import io.gridcast.simulator.check.HistoryChecker;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One authority and one placement for all shards of a cell, so that groups can change shards. */
public final class SharedPlacement {
  private final Environment environment;
  private final Signer authority;
  private final Map<Integer, SimulatedShard> shards = new TreeMap<>();
  private final Map<Integer, SimulatedGroup> groups = new TreeMap<>();
  private final Placement[] hostPlacements = new Placement[Thresholds.SLOT_COUNT];
  private Placement newest;

  SharedPlacement(Environment environment) {
    this.environment = environment;
    authority = environment.getKeys().createSigner();
    CellSettings.Layout layout = environment.getSettings().layout();
    // A shard's port is its id.
    newest =
        Placement.issue(
            authority,
            Placement.FIRST_VERSION,
            SimulatedShard.createAddresses(0),
            IntStream.range(0, layout.shardCount())
                .mapToObj(id -> new Placement.Shard(id, layout.listGroups(id), List.of(id)))
                .toList());
    Arrays.fill(hostPlacements, newest);
  }

  /** Returns the last one that the authority has signed. */
  public Placement getNewest() {
    return newest;
  }

  public Placement signAssignment(GroupAssignment assignment) {
    newest = newest.withAssignment(assignment).signVersion(authority, newest.version() + 1);
    return newest;
  }

  /** Signs a placement in which the wormhole of {@code host} has {@code key}. */
  public Placement signWormholeKey(int host, VerificationKey key) {
    List<VerificationKey> keys =
        new ArrayList<>(
            newest.keys().selectWormholeKeys(getGroup(0).getDescriptor().wormholeKeys()));
    keys.set(host, key);
    newest =
        newest
            .withKeys(newest.keys().replaceWormholeKeys(keys))
            .signVersion(authority, newest.version() + 1);
    return newest;
  }

  /** Signs the addition of a group to {@code shard}. The caller offers the new placement. */
  public SimulatedGroup addGroup(int shard) {
    int id = groups.size();
    signAssignment(
        new GroupAssignment(
            id, newest.version() + 1, shard, shard, GroupAssignment.Phase.COMPLETE));
    return createGroup(id, shard);
  }

  private SimulatedGroup createGroup(int id, int shard) {
    GroupDescriptor descriptor =
        new GroupDescriptor(
            id,
            SimulatedShard.createAddresses(shard),
            getGroup(0).getDescriptor().wormholeKeys(),
            authority.getKey());
    groups.put(
        id,
        new SimulatedGroup(
            getShard(shard),
            authority,
            descriptor,
            GroupOrigin.INITIAL,
            new HistoryChecker(environment.getScheduler())));
    return getGroup(id);
  }

  Signer getAuthority() {
    return authority;
  }

  void addShard(SimulatedShard shard) {
    shards.put(shard.getId(), shard);
    shard.getGroups().forEach(group -> groups.put(group.getId(), group));
    for (int group : newest.getShard(shard.getId()).groups()) {
      GroupAssignment assignment = newest.findAssignment(group);
      if (assignment != null && !assignment.isMove()) { // It was added before a format.
        createGroup(group, shard.getId());
      }
    }
  }

  SimulatedShard getShard(int id) {
    return Objects.requireNonNull(shards.get(id));
  }

  SimulatedGroup getGroup(int id) {
    return Objects.requireNonNull(groups.get(id));
  }

  public Placement getHostPlacement(int host) {
    return hostPlacements[host];
  }

  public void offerToHost(int host, Placement placement) {
    if (placement.supersedes(hostPlacements[host])) {
      hostPlacements[host] = placement;
    }
  }
}
