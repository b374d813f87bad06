package io.gridcast.provisioning.config;

import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.wormhole.api.Member;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;

/**
 * One host of an inventory.
 *
 * @param name the name of its bundle
 * @param address its address on the ordinary network
 * @param controlAddress its address on the control channel
 * @param basePort its control port; endpoint 0 of each group uses two of the ports that follow
 * @param wormholeAddress where the host reaches the machine of its wormhole, which then has {@code
 *     controlAddress}; empty if the wormhole runs on the host
 * @param site the failure domain of the host and its wormhole, or empty in an inventory without
 *     sites
 */
public record HostSpec(
    String name,
    int cell,
    String address,
    String controlAddress,
    int basePort,
    String wormholeAddress,
    String site) {
  /** The TCP ports after the base port at {@code wormholeAddress}: agent, replicas and launcher. */
  public static final int LINK_PORT_COUNT = 3;

  /** Creates a host that runs its own wormhole, and has no site. */
  public HostSpec(String name, int cell, String address, String controlAddress, int basePort) {
    this(name, cell, address, controlAddress, basePort, "", "");
  }

  public boolean hasSeparateWormhole() {
    return !wormholeAddress.isEmpty();
  }

  public HostSpec withWormhole(String newWormholeAddress, String newControlAddress) {
    return new HostSpec(name, cell, address, newControlAddress, basePort, newWormholeAddress, site);
  }

  public HostSpec withSite(String newSite) {
    return new HostSpec(name, cell, address, controlAddress, basePort, wormholeAddress, newSite);
  }

  HostSpec withCell(int newCell) {
    return new HostSpec(name, newCell, address, controlAddress, basePort, wormholeAddress, site);
  }

  /** Returns where a separate wormhole accepts the agent. */
  public InetSocketAddress resolveAgentAddress() throws UnknownHostException {
    return resolveLinkAddress(1);
  }

  /** Returns where a separate wormhole's launcher serves the host. */
  public InetSocketAddress resolveLauncherAddress() throws UnknownHostException {
    return resolveLinkAddress(LINK_PORT_COUNT);
  }

  private InetSocketAddress resolveLinkAddress(int portOffset) throws UnknownHostException {
    String literal = InetAddress.getByName(wormholeAddress).getHostAddress();
    return new InetSocketAddress(literal, basePort + portOffset);
  }

  /** Returns how many consecutive ports, from its base port on, a host uses. */
  public static int getPortCount(int groupCount) {
    return 1 + 2 * groupCount;
  }

  /** Returns the TCP port on which the other hosts measure their links. */
  public int getProbePort() {
    return GroupDescriptor.getEndpointPort(basePort, 1);
  }

  /** Returns the two TCP ports of an endpoint of the host's group number {@code groupIndex}. */
  public List<Integer> listEndpointPorts(int groupIndex, int endpoint) {
    return listPortsAtOffset(getPortCount(groupIndex), endpoint);
  }

  /** Returns the two TCP ports of an endpoint at {@code portOffset} from the base port. */
  public List<Integer> listPortsAtOffset(int portOffset, int endpoint) {
    int port = GroupDescriptor.getEndpointPort(basePort + portOffset, endpoint);
    return List.of(port, port + 1);
  }

  /** Returns the TCP ports of all endpoints of a host with {@code groupCount} groups. */
  public List<Integer> listReplicaPorts(int groupCount) {
    List<Integer> ports = new ArrayList<>();
    for (int endpoint = 0; endpoint < Member.ENDPOINT_COUNT; endpoint++) {
      for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
        ports.addAll(listEndpointPorts(groupIndex, endpoint));
      }
    }
    return ports;
  }
}
