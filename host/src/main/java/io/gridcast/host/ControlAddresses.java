package io.gridcast.host;

import io.gridcast.protocol.transport.HostAddresses;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects one address for each wormhole of a cell. Datagrams have no dial that could try another,
 * so every host must select the same, whatever order its resolver gives.
 */
final class ControlAddresses {
  private ControlAddresses() {}

  static List<InetSocketAddress> resolveAddresses(List<HostSpec> hosts)
      throws UnknownHostException {
    Map<String, List<InetAddress>> addressesByName = new LinkedHashMap<>();
    for (HostSpec host : hosts) {
      addressesByName.put(host.controlAddress(), HostAddresses.listAll(host.controlAddress()));
    }
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (HostSpec host : hosts) {
      String literal = selectAddress(host.controlAddress(), addressesByName).getHostAddress();
      addresses.add(new InetSocketAddress(literal, host.basePort()));
    }
    return addresses;
  }

  /** A wormhole has one socket, so all use IPv4 if all have it, and otherwise IPv6. */
  static InetAddress selectAddress(String name, Map<String, List<InetAddress>> addressesByName) {
    boolean isIpv4 =
        addressesByName.values().stream()
            .allMatch(all -> omitLoopback(all).stream().anyMatch(Inet4Address.class::isInstance));
    Class<?> family = isIpv4 ? Inet4Address.class : Inet6Address.class;
    List<InetAddress> addresses = omitLoopback(addressesByName.getOrDefault(name, List.of()));
    List<InetAddress> candidates = addresses.stream().filter(family::isInstance).toList();
    if (candidates.size() != 1) {
      throw new ConfigurationException(
          ("control_address=%s has addresses=%s, but each host of a cell needs exactly one of a"
                  + " common IP version; put the IP addresses into the inventory")
              .formatted(name, addresses.stream().map(InetAddress::getHostAddress).toList()));
    }
    return candidates.get(0);
  }

  /** Debian adds 127.0.1.1 to a machine's own name. */
  private static List<InetAddress> omitLoopback(List<InetAddress> addresses) {
    List<InetAddress> others =
        addresses.stream().filter(address -> !address.isLoopbackAddress()).toList();
    return others.isEmpty() ? addresses : others;
  }
}
