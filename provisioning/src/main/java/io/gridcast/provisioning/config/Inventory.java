package io.gridcast.provisioning.config;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.SubstationAssignment;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A deployment's hosts, groups, clients and timers. It holds no secret. A new deployment puts group
 * g in cell {@code g % cellCount}, and its slot i on the i-th listed host of that cell. The groups
 * of one shard share their replica processes.
 *
 * @param initialGroupCount the groups with which the deployment began. The rules for clients use
 *     it, so that no client changes its group when one is added.
 * @param roundTripMillis the longest round trip between two hosts of a cell, from which the
 *     protocol timers are derived
 * @param shardsPerCell the shards of a new cell, or 0 for the default of {@link ShardLayout}
 * @param placements by cell, those that were stored beside the inventory's file. Once a cell has
 *     one, no setting changes its shards.
 */
public record Inventory(
    int initialGroupCount,
    int substationCount,
    int consoleCount,
    int groupsPerConsole,
    double roundTripMillis,
    RecoverySpec recovery,
    IsolationSpec isolation,
    List<HostSpec> hosts,
    int shardsPerCell,
    Map<Integer, Placement> placements) {
  public static final int MAX_GROUPS = 10_000;
  public static final int MAX_GROUPS_PER_CELL = Placement.MAX_GROUPS;
  public static final int MAX_CLIENTS = 1_000_000;
  public static final int MIN_PORT = 1024;
  public static final int MAX_PORT = 65_535;
  public static final int DEFAULT_BASE_PORT = 7400;
  public static final int DEFAULT_GROUPS_PER_CONSOLE = 4;
  public static final double DEFAULT_ROUND_TRIP_MILLIS = 1;

  private static final String LOOPBACK_ADDRESS = "127.0.0.1";

  public Inventory {
    hosts = List.copyOf(hosts);
    placements = Map.copyOf(placements);
  }

  /** Creates the inventory of a new deployment with the default number of shards. */
  public Inventory(
      int groupCount,
      int substationCount,
      int consoleCount,
      int groupsPerConsole,
      double roundTripMillis,
      RecoverySpec recovery,
      IsolationSpec isolation,
      List<HostSpec> hosts) {
    this(
        groupCount,
        substationCount,
        consoleCount,
        groupsPerConsole,
        roundTripMillis,
        recovery,
        isolation,
        hosts,
        0,
        Map.of());
  }

  /** Returns one cell on loopback, with no clients, little state and consoles in every group. */
  public static Inventory createLocal(int groupCount, int basePort) {
    int portCount = getLocalPortCount(groupCount);
    if (basePort < MIN_PORT || basePort > MAX_PORT + 1 - portCount) {
      throw new ConfigurationException(
          "base port=%d: expected %d to %d, since groups=%d needs %d ports"
              .formatted(basePort, MIN_PORT, MAX_PORT + 1 - portCount, groupCount, portCount));
    }
    List<HostSpec> hosts = new ArrayList<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      int port = basePort + slot * HostSpec.getPortCount(groupCount);
      hosts.add(new HostSpec("host-" + slot, 0, LOOPBACK_ADDRESS, LOOPBACK_ADDRESS, port));
    }
    return new Inventory(
        groupCount,
        0,
        0,
        groupCount,
        DEFAULT_ROUND_TRIP_MILLIS,
        RecoverySpec.DEFAULT.withStateMib(0),
        IsolationSpec.DEFAULT,
        hosts);
  }

  /** Returns how many consecutive ports {@link #createLocal} uses. */
  public static int getLocalPortCount(int groupCount) {
    if (groupCount < 1 || groupCount > MAX_GROUPS_PER_CELL) {
      throw new ConfigurationException(
          "groups=" + groupCount + ": expected 1 to " + MAX_GROUPS_PER_CELL + " in one cell");
    }
    return Thresholds.SLOT_COUNT * HostSpec.getPortCount(groupCount);
  }

  public Inventory withClients(int substations, int consoles, int consoleGroupCount) {
    return new Inventory(
        initialGroupCount,
        substations,
        consoles,
        consoleGroupCount,
        roundTripMillis,
        recovery,
        isolation,
        hosts,
        shardsPerCell,
        placements);
  }

  public Inventory withHosts(List<HostSpec> newHosts) {
    return new Inventory(
        initialGroupCount,
        substationCount,
        consoleCount,
        groupsPerConsole,
        roundTripMillis,
        recovery,
        isolation,
        newHosts,
        shardsPerCell,
        placements);
  }

  public Inventory withRecovery(RecoverySpec newRecovery) {
    return new Inventory(
        initialGroupCount,
        substationCount,
        consoleCount,
        groupsPerConsole,
        roundTripMillis,
        newRecovery,
        isolation,
        hosts,
        shardsPerCell,
        placements);
  }

  /** A cell with fewer than {@code shardCount} groups gets one shard for each group. */
  public Inventory withShardsPerCell(int shardCount) {
    return withShards(Math.min(shardCount, getCellGroups(0).size()), placements);
  }

  public Inventory withPlacements(Map<Integer, Placement> newPlacements) {
    return withShards(shardsPerCell, newPlacements);
  }

  public Inventory withoutPlacements() {
    return withPlacements(Map.of());
  }

  private Inventory withShards(int shardCount, Map<Integer, Placement> newPlacements) {
    return new Inventory(
        initialGroupCount,
        substationCount,
        consoleCount,
        groupsPerConsole,
        roundTripMillis,
        recovery,
        isolation,
        hosts,
        shardCount,
        newPlacements);
  }

  /** Returns the number of groups, with those that the known placements have added. */
  public int groupCount() {
    return placements.values().stream()
        .flatMap(placement -> placement.assignments().stream())
        .mapToInt(assignment -> assignment.group() + 1)
        .reduce(initialGroupCount, Math::max);
  }

  /** Returns this inventory with the addresses and base ports of its changed placements. */
  public Inventory withPlacementAddresses() {
    List<HostSpec> newHosts = new ArrayList<>();
    for (HostSpec host : hosts) {
      Placement placement = placements.get(host.cell());
      if (placement == null || placement.version() == Placement.FIRST_VERSION) {
        newHosts.add(host);
        continue;
      }
      InetSocketAddress address = placement.hosts().get(getSlot(host));
      newHosts.add(
          new HostSpec(
              host.name(),
              host.cell(),
              address.getHostString(),
              host.controlAddress(),
              address.getPort(),
              host.wormholeAddress(),
              host.site()));
    }
    return withHosts(newHosts);
  }

  public int getCellCount() {
    return hosts.size() / Thresholds.SLOT_COUNT;
  }

  /** Returns the hosts of {@code cell} in slot order. */
  public List<HostSpec> getCellHosts(int cell) {
    return hosts.stream().filter(host -> host.cell() == cell).toList();
  }

  /** Returns the slots of {@code cell} in each site, or none unless there are several sites. */
  public NavigableMap<String, Set<Integer>> getSiteSlots(int cell) {
    NavigableMap<String, Set<Integer>> siteSlots = new TreeMap<>();
    if (hosts.stream().anyMatch(host -> !host.site().equals(hosts.get(0).site()))) {
      for (HostSpec host : getCellHosts(cell)) {
        siteSlots.computeIfAbsent(host.site(), site -> new TreeSet<>()).add(getSlot(host));
      }
    }
    return siteSlots;
  }

  public List<Integer> getCellGroups(int cell) {
    Placement placement = placements.get(cell);
    if (placement != null) {
      return placement.shards().stream()
          .flatMap(shard -> shard.groups().stream())
          .sorted()
          .toList();
    }
    return IntStream.iterate(
            cell, group -> group < initialGroupCount, group -> group + getCellCount())
        .boxed()
        .toList();
  }

  public int getCell(int group) {
    for (Map.Entry<Integer, Placement> entry : placements.entrySet()) {
      if (entry.getValue().findShardOfGroup(group) != null) {
        return entry.getKey();
      }
    }
    if (group < 0 || group >= groupCount()) {
      throw new ConfigurationException("group=" + group + ": expected 0 to " + (groupCount() - 1));
    }
    return group % getCellCount();
  }

  /** Returns the shards of the cell's placement, or those that a new cell would get. */
  public List<Placement.Shard> getCellShards(int cell) {
    Placement placement = placements.get(cell);
    if (placement != null) {
      return placement.shards();
    }
    return ShardLayout.divideGroups(recovery, getCellGroups(cell), shardsPerCell);
  }

  /** Returns the shards of all cells, by id. */
  public List<Placement.Shard> listShards() {
    return IntStream.range(0, getCellCount())
        .boxed()
        .flatMap(cell -> getCellShards(cell).stream())
        .sorted(Comparator.comparingInt(Placement.Shard::id))
        .toList();
  }

  public Placement.Shard getShard(int id) {
    return listShards().stream()
        .filter(shard -> shard.id() == id)
        .findFirst()
        .orElseThrow(() -> new ConfigurationException("shard=" + id + " is not in the placement"));
  }

  public Placement.Shard getShardOfGroup(int group) {
    return getCellShards(getCell(group)).stream()
        .filter(shard -> shard.groups().contains(group))
        .findFirst()
        .orElseThrow(
            () -> new ConfigurationException("group=" + group + " is not in the placement"));
  }

  /** Returns the unresolved addresses of the cell's hosts, with their base ports, in slot order. */
  public List<InetSocketAddress> getCellAddresses(int cell) {
    return listAddresses(cell, 0);
  }

  /** Returns the slot that {@code host} fills in each shard of its cell. */
  public int getSlot(HostSpec host) {
    return getCellHosts(host.cell()).indexOf(host);
  }

  public HostSpec getHost(String name) {
    return hosts.stream()
        .filter(host -> host.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new ConfigurationException("host=" + name + " is not in the inventory"));
  }

  /** Returns the unresolved addresses of the group's replicas in slot order. */
  public List<InetSocketAddress> getReplicaAddresses(int group) {
    int cell = getCell(group);
    int initialOffset = HostSpec.getPortCount(getCellGroups(cell).indexOf(group));
    List<Integer> offsets = getShardOfGroup(group).portOffsets();
    return listAddresses(cell, offsets.contains(initialOffset) ? initialOffset : offsets.get(0));
  }

  private List<InetSocketAddress> listAddresses(int cell, int portOffset) {
    return getCellHosts(cell).stream()
        .map(
            host ->
                InetSocketAddress.createUnresolved(host.address(), host.basePort() + portOffset))
        .toList();
  }

  public long getHedgeDelayNanos() {
    return computeHedgeDelayNanos(roundTripMillis);
  }

  /** A rank's turn must not come before the previous rank's batch can have arrived. */
  public static long computeHedgeDelayNanos(double roundTripMillis) {
    double extraMillis = Math.max(0, roundTripMillis - DEFAULT_ROUND_TRIP_MILLIS);
    return ReplicaSettings.DEFAULT_HEDGE_DELAY_NANOS + Math.round(extraMillis * 1e6);
  }

  /** Returns the settings of the host's wormhole, with timers that suit the round trip. */
  public CoreSettings getCoreSettings(HostSpec host) {
    CoreSettings lan =
        CoreSettingsRules.createDefault(
            getSlot(host),
            getCellShards(host.cell()).stream().map(Placement.Shard::id).toList(),
            recovery.getRebuildInterval());
    long electionMillis =
        Math.max(lan.electionTimeout().toMillis(), Math.round(3 * roundTripMillis));
    return new CoreSettings(
        lan.host(),
        lan.shards(),
        lan.rebuildInterval(),
        recovery.getRebuildDeadline(),
        Duration.ofMillis(electionMillis),
        Duration.ofMillis(Math.max(lan.hostTimeout().toMillis(), 10 * electionMillis)),
        lan.coldStartTimeout(),
        lan.maxClockSkew(),
        recovery.transfersPerHost(),
        lan.controlBytesPerSecond(),
        lan.segmentBytes());
  }

  /**
   * Returns the longest that root on a host of {@code cell} lasts, or zero if that is unbounded.
   */
  public Duration getRootExposureBound(int cell) {
    List<HostSpec> cellHosts = getCellHosts(cell);
    return cellHosts.stream().allMatch(HostSpec::hasSeparateWormhole)
        ? isolation.reimage().getExposureBound(getCoreSettings(cellHosts.get(0)).hostTimeout())
        : Duration.ZERO;
  }

  public List<ClientId> getClients() {
    return Stream.concat(
            IntStream.range(0, substationCount).mapToObj(ClientId::ofSubstation),
            IntStream.range(0, consoleCount).mapToObj(ClientId::ofConsole))
        .toList();
  }

  /** Returns the groups that {@code client} can have: a console may have been given any. */
  public List<Integer> listPossibleGroups(ClientId client) {
    return client.role() == Role.CONSOLE
        ? IntStream.range(0, groupCount()).boxed().toList()
        : getClientGroups(client);
  }

  private int getSubstationGroup(int substation) {
    return placements.values().stream()
        .flatMap(placement -> placement.listAssignedSubstations().stream())
        .filter(assigned -> assigned.substation() == substation)
        .map(SubstationAssignment::group)
        .findFirst()
        .orElse(substation % initialGroupCount);
  }

  /** Returns the groups for which {@code client} gets credentials. */
  public List<Integer> getClientGroups(ClientId client) {
    int consoleGroupCount = Math.min(groupsPerConsole, initialGroupCount);
    return switch (client.role()) {
      case SUBSTATION -> List.of(getSubstationGroup(client.index()));
      case CONSOLE ->
          IntStream.range(0, consoleGroupCount)
              .mapToObj(
                  offset ->
                      (int)
                          (((long) client.index() * consoleGroupCount + offset)
                              % initialGroupCount))
              .toList();
      case ADMINISTRATOR -> IntStream.range(0, groupCount()).boxed().toList();
    };
  }
}
