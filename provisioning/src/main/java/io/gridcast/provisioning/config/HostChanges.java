package io.gridcast.provisioning.config;

import io.gridcast.protocol.Placement;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Compares the hosts of an existing deployment's {@code stored} inventory with the {@code next}.
 */
public record HostChanges(Inventory stored, Inventory next) {
  /**
   * Throws if an added or changed host cannot have its ports. An inventory's file does not tell how
   * many a host needs once a cell has been added.
   */
  public void checkPorts() {
    for (HostSpec host : next.hosts()) {
      if (stored.hosts().contains(host)) {
        continue;
      }
      int portCount = HostSpec.getPortCount(countPortOffsets(host.cell()));
      if (host.basePort() + portCount - 1 > Inventory.MAX_PORT) {
        throw new ConfigurationException(
            "host=%s needs %s ports from base_port=%s, which exceeds port=%s"
                .formatted(host.name(), portCount, host.basePort(), Inventory.MAX_PORT));
      }
      for (HostSpec other : next.hosts()) {
        if (!other.equals(host)
            && other.address().equals(host.address())
            && !Collections.disjoint(collectPorts(host), collectPorts(other))) {
          throw new ConfigurationException(
              "host=%s needs %s ports from base_port=%s, but host=%s has the same address and overlapping ports"
                  .formatted(host.name(), portCount, host.basePort(), other.name()));
        }
      }
    }
  }

  /** Returns whether a host of {@code cell} changes its address or port on the control channel. */
  public boolean changesControlChannel(int cell) {
    return !listControlEndpoints(stored, cell).equals(listControlEndpoints(next, cell));
  }

  private static List<String> listControlEndpoints(Inventory inventory, int cell) {
    return inventory.getCellHosts(cell).stream()
        .map(host -> host.controlAddress() + " " + host.basePort())
        .toList();
  }

  private Set<Integer> collectPorts(HostSpec host) {
    Set<Integer> ports = new HashSet<>(host.listReplicaPorts(countPortOffsets(host.cell())));
    ports.add(host.basePort());
    return ports;
  }

  private int countPortOffsets(int cell) {
    List<Placement.Shard> shards =
        cell < stored.getCellCount()
            ? stored.getCellShards(cell)
            : ShardLayout.createEmptyShards(0, next.shardsPerCell());
    return shards.stream().mapToInt(shard -> shard.portOffsets().size()).sum();
  }
}
