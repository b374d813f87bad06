package io.gridcast.bench;

import io.gridcast.api.ClientId;
import io.gridcast.bench.host.WormholeDriver;
import io.gridcast.bench.network.LocalNetwork;
import io.gridcast.bench.workload.Topology;
import io.gridcast.bench.workload.Workload;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.config.RecoverySpec;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Derives a deployment's inventory from a workload. */
final class Inventories {
  private static final int UNPLANNED_STATE_MIB = 256;

  private Inventories() {}

  static Inventory createForMachines(Workload workload, DistributedBench.Machines machines) {
    int groupCount = workload.topology().groupCount();
    List<String> addresses = machines.hosts();
    int cellCount = addresses.size() / Thresholds.SLOT_COUNT;
    if (cellCount == 0 || cellCount > groupCount || addresses.size() % Thresholds.SLOT_COUNT != 0) {
      throw new BenchException(
          addresses.size()
              + " hosts: expected 7 for each cell, and 1 to groups="
              + groupCount
              + " cells");
    }
    int generatorCount = machines.generators().size();
    if (generatorCount == 0 || generatorCount > groupCount) {
      throw new BenchException(generatorCount + " generators: expected 1 to groups=" + groupCount);
    }
    int portCount = HostSpec.getPortCount((groupCount + cellCount - 1) / cellCount);
    // Hosts on one machine need distinct ports, since each replica's user ID derives from its port.
    List<String> machineNames =
        addresses.stream()
            .map(address -> address.startsWith("127.") ? "localhost" : address)
            .toList();
    checkWormholes(workload, machines);
    List<HostSpec> hosts = new ArrayList<>();
    for (int index = 0; index < addresses.size(); index++) {
      String address = addresses.get(index);
      int port =
          machines.basePort()
              + portCount
                  * Collections.frequency(machineNames.subList(0, index), machineNames.get(index));
      HostSpec host =
          new HostSpec("host-" + index, index / Thresholds.SLOT_COUNT, address, address, port);
      if (machines.wormholes().isEmpty()) {
        hosts.add(placeWormhole(workload, host, index));
      } else {
        String wormhole = resolveAddress(machines.wormholes().get(index));
        hosts.add(host.withWormhole(wormhole, wormhole));
      }
    }
    return applyWorkload(
        new Inventory(
            groupCount,
            0,
            0,
            1,
            Math.max(machines.roundTripMillis(), workload.network().siteRoundTripMillis()),
            RecoverySpec.DEFAULT,
            IsolationSpec.DEFAULT,
            hosts),
        workload);
  }

  /** Each host has its own address, as in a deployment, and clients connect from another. */
  static Inventory createForLoopback(Workload workload, int basePort) {
    Inventory local = Inventory.createLocal(workload.topology().groupCount(), basePort);
    List<HostSpec> hosts = new ArrayList<>();
    for (HostSpec host : local.hosts()) {
      String address = LocalNetwork.getHostAddress(hosts.size());
      HostSpec placed = new HostSpec(host.name(), host.cell(), address, address, host.basePort());
      hosts.add(placeWormhole(workload, placed, hosts.size()));
    }
    return applyWorkload(
        new Inventory(
            local.groupCount(),
            0,
            0,
            1,
            Math.max(local.roundTripMillis(), workload.network().siteRoundTripMillis()),
            local.recovery(),
            local.isolation(),
            hosts),
        workload);
  }

  /** Seeded states have a deployment's size, and get its deadline. 0 derives a shorter one. */
  private static double computeDeadlineSeconds(Workload workload) {
    double defaultSeconds = RecoverySpec.DEFAULT.rebuildDeadlineSeconds();
    double intervalSeconds = workload.rebuildIntervalSeconds();
    if (!workload.hasSeededState()) {
      return 0;
    }
    return intervalSeconds == 0 ? defaultSeconds : Math.min(defaultSeconds, intervalSeconds);
  }

  /** Creates the deployment, and adds the followers, which the inventory cannot describe. */
  static Deployment createDeployment(Path directory, Inventory inventory, Workload workload)
      throws IOException {
    Deployment deployment =
        Deployment.createDevelopment(directory, inventory, workload.extensionJar());
    for (ClientId follower : workload.topology().listFollowers()) {
      deployment.issueClientBundle(follower, workload.topology().listGroups());
    }
    return deployment;
  }

  /** Returns a limit that admits the workload's records, or 0, the default limit, for few. */
  private static long computeStateMib(Workload workload) {
    long recordMib = workload.getMaxStateBytes() >> 20;
    if (recordMib <= UNPLANNED_STATE_MIB) {
      return 0;
    }
    // Each substation must leave as much free as it uses. A tenth more covers keys and indexes, and
    // the room of small senders.
    int substationCount =
        Math.max(1, workload.topology().substationCount() / workload.topology().groupCount());
    return (recordMib + recordMib / substationCount) * 11 / 10
        + 3L * GroupLimits.DEFAULT.streamMib();
  }

  /**
   * Returns the hosts and timers of {@code base} with the workload's clients, schedule and shards.
   */
  private static Inventory applyWorkload(Inventory base, Workload workload) {
    Topology topology = workload.topology();
    int hostileCount = workload.countHostileClientsBefore(workload.faults().size());
    long stateMib = computeStateMib(workload);
    Inventory inventory =
        base.withClients(
                hostileCount == 0
                    ? topology.substationCount()
                    : topology.getAdditionalSubstation(0, hostileCount),
                topology.consoleCount(),
                topology.groupsPerConsole())
            .withRecovery(
                base.recovery()
                    .withInterval(workload.rebuildIntervalSeconds())
                    .withDeadline(computeDeadlineSeconds(workload))
                    .withStateMib(stateMib))
            .withShardsPerCell(workload.shardsPerCell());
    while (workload.withShards(inventory.listShards()).hasAccumulatedFaults()) {
      inventory = inventory.withShardsPerCell(inventory.getCellShards(0).size() + 1);
    }
    return inventory;
  }

  /** A separate wormhole on its host's machine has a loopback address, and the host's site. */
  private static HostSpec placeWormhole(Workload workload, HostSpec host, int index) {
    String address = "127.1.%d.%d".formatted(index / 250, 1 + index % 250);
    return workload.hasSeparateWormholes()
        ? host.withWormhole(address, host.controlAddress())
        : host;
  }

  private static void checkWormholes(Workload workload, DistributedBench.Machines machines) {
    if (machines.wormholes().isEmpty()) {
      return;
    }
    if (!workload.hasSeparateWormholes()
        || machines.wormholes().size() != machines.hosts().size()) {
      throw new BenchException(
          "--wormholes needs separate_wormholes = true, and one address for each host");
    }
    workload.faults().forEach(WormholeDriver::checkFault);
  }

  private static String resolveAddress(String name) {
    try {
      return InetAddress.getByName(name).getHostAddress();
    } catch (UnknownHostException e) {
      throw new BenchException("wormhole address=" + name + " does not resolve", e);
    }
  }
}
