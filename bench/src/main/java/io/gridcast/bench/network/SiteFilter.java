package io.gridcast.bench.network;

import io.gridcast.bench.BenchException;
import io.gridcast.protocol.transport.HostAddresses;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import java.net.Inet4Address;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;

/** The rules with which one host loses both networks to everything outside its site. */
public final class SiteFilter {
  private SiteFilter() {}

  /** They match only the cell's own ports, and spare the floor probe. */
  public static String formatChains(Inventory inventory, HostSpec host, List<Integer> siteSlots)
      throws UnknownHostException {
    List<HostSpec> cell = inventory.getCellHosts(host.cell());
    int groupCount = inventory.getCellGroups(host.cell()).size();
    List<Integer> ports = new ArrayList<>();
    for (HostSpec peer : cell) {
      ports.add(peer.basePort());
      ports.addAll(peer.listReplicaPorts(groupCount));
    }
    String own = formatAddresses(List.of(host));
    String site = formatAddresses(siteSlots.stream().map(cell::get).toList());
    List<String> inputRules = new ArrayList<>();
    List<String> outputRules = new ArrayList<>();
    for (String field : List.of("sport", "dport")) {
      String action = " th " + field + " " + FilterTable.formatSet(ports) + " counter drop";
      String outbound = "ip saddr " + own + " ip daddr != " + site;
      inputRules.add("ip daddr " + own + " ip saddr != " + site + action);
      // A sender notices a drop in the output hook, so on one machine the packet is lost on
      // arrival.
      inputRules.add(outbound + action);
      outputRules.add(outbound + " ip daddr != 127.0.0.0/8" + action);
    }
    return FilterTable.formatChain("input", inputRules.toArray(String[]::new))
        + FilterTable.formatChain("output", outputRules.toArray(String[]::new));
  }

  private static String formatAddresses(List<HostSpec> hosts) throws UnknownHostException {
    List<String> addresses = new ArrayList<>();
    for (HostSpec host : hosts) {
      addresses.add(resolveAddress(host.address()));
      addresses.add(resolveAddress(host.controlAddress()));
    }
    return FilterTable.formatSet(addresses);
  }

  private static String resolveAddress(String name) throws UnknownHostException {
    return HostAddresses.listAll(name).stream()
        .filter(Inet4Address.class::isInstance)
        .findFirst()
        .orElseThrow(() -> new BenchException("a partition needs an IPv4 address for host=" + name))
        .getHostAddress();
  }
}
