package io.gridcast.bench.network;

import io.gridcast.bench.BenchException;
import io.gridcast.bench.Programs;
import io.gridcast.bench.ThreadPriorities;
import io.gridcast.bench.workload.Network;
import io.gridcast.bench.workload.Workload;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The sites and the distant clients of a run on one machine. Policy routes send the packets between
 * two loopback addresses through a {@link DelayLink}.
 */
public final class LocalNetwork implements AutoCloseable {
  public static final String CLIENT_ADDRESS = "127.0.0.1";

  /**
   * Above the clients' priority and below the wormholes', since a busy machine must not add delay.
   */
  private static final String LINK_PRIORITY = "3";

  private final List<Process> links = new ArrayList<>();
  private final List<String> ipCommands = new ArrayList<>();
  private final long seed;

  private LocalNetwork(long seed) {
    this.seed = seed;
  }

  public static String getHostAddress(int slot) {
    return "127.0.0." + (10 + slot);
  }

  /**
   * Configures the {@link PrivateNamespace}. The links end at the latest with the calling thread.
   */
  public static LocalNetwork create(Workload workload) throws IOException, InterruptedException {
    if (!PrivateNamespace.isEntered()) {
      throw new IllegalStateException("the benchmark changes routes only in its private namespace");
    }
    LocalNetwork local = new LocalNetwork(workload.seed());
    local.ipCommands.addAll(
        List.of("link set lo up", "rule add pref 100 lookup local", "rule del pref 0"));
    local.connectSites(workload.network());
    local.connectClients(workload.network());
    local.waitForLinks();
    for (String setting :
        List.of("all/route_localnet=1", "all/accept_local=1", "all/rp_filter=0")) {
      writeSetting(setting);
    }
    for (int index = 0; index < local.links.size(); index++) {
      writeSetting(getDeviceName(index) + "/rp_filter=0");
    }
    Programs.runWithInput(String.join("\n", local.ipCommands) + "\n", "ip", "-batch", "-");
    return local;
  }

  @Override
  public void close() {
    links.forEach(Process::destroyForcibly);
    links.forEach(link -> link.onExit().join());
  }

  /** The control channel is UDP, and has its own link, so that no state transfer delays it. */
  private void connectSites(Network network) throws IOException {
    if (network.siteRoundTripMillis() == 0) {
      return;
    }
    for (String protocol : List.of("udp", "tcp")) {
      int table = addLink(network.siteRoundTripMillis(), 0);
      for (int from = 0; from < Thresholds.SLOT_COUNT; from++) {
        for (int to = 0; to < Thresholds.SLOT_COUNT; to++) {
          if (network.getSite(from) != network.getSite(to)) {
            addRoute(getHostAddress(from), getHostAddress(to) + " ipproto " + protocol, table);
          }
        }
      }
    }
  }

  private void connectClients(Network network) throws IOException {
    if (network.clientRoundTripMillis() == 0 && network.clientLossPercent() == 0) {
      return;
    }
    // A link's thread also runs the receiver's TCP, so a shared one saturates in an avalanche.
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      addRoute(CLIENT_ADDRESS, getHostAddress(slot), addClientLink(network));
      addRoute(getHostAddress(slot), CLIENT_ADDRESS, addClientLink(network));
    }
  }

  private int addClientLink(Network network) throws IOException {
    return addLink(network.clientRoundTripMillis(), network.clientLossPercent());
  }

  /** Returns the routing table that leads into the link. */
  private int addLink(double roundTripMillis, double lossPercent) throws IOException {
    String device = getDeviceName(links.size());
    links.add(
        DelayLink.startProcess(device, roundTripMillis / 2, lossPercent, seed + links.size()));
    int table = links.size();
    ipCommands.add("link set " + device + " mtu " + DelayLink.MTU + " txqueuelen 20000 up");
    ipCommands.add("rule add pref 10 iif " + device + " lookup local");
    ipCommands.add("route add default dev " + device + " table " + table);
    return table;
  }

  private void addRoute(String source, String destination, int table) {
    ipCommands.add("rule add pref 20 from " + source + " to " + destination + " lookup " + table);
  }

  private void waitForLinks() throws IOException, InterruptedException {
    for (Process link : links) {
      if (link.inputReader(StandardCharsets.UTF_8).readLine() == null) {
        throw new BenchException("[network] needs perl, and access to /dev/net/tun");
      }
      ThreadPriorities.raiseProcess(link.pid(), LINK_PRIORITY);
    }
  }

  private static void writeSetting(String assignment) throws IOException {
    String[] parts = assignment.split("=", -1);
    Files.writeString(Path.of("/proc/sys/net/ipv4/conf", parts[0]), parts[1]);
  }

  private static String getDeviceName(int index) {
    return "link" + index;
  }
}
