package io.gridcast.host;

import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.transport.HostAddresses;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Checks and finds ports on this machine. */
public final class Ports {
  /**
   * Both endpoints of 60 groups stay below 16384, where some systems start the ports of outgoing
   * connections.
   */
  private static final String DEFAULT_SEARCH_RANGE = "5000-7499";

  private static final int MAX_ATTEMPTS = 200;

  /** The processes of a host that was just killed may still be closing their sockets. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  private Ports() {}

  /**
   * Returns the first of {@code portCount} consecutive ports that are now free on loopback, as are
   * the ports of endpoint 1 that derive from them.
   */
  public static int findFreeRange(int portCount) throws IOException {
    String rangeText = System.getenv().getOrDefault("GRIDCAST_BASE_PORTS", DEFAULT_SEARCH_RANGE);
    Matcher range = Pattern.compile("(\\d{1,5})-(\\d{1,5})").matcher(rangeText);
    if (!range.matches()) {
      throw new ConfigurationException(
          "GRIDCAST_BASE_PORTS=" + rangeText + ": expected FIRST-LAST");
    }
    Random random = new Random();
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort =
          random.nextInt(Integer.parseInt(range.group(1)), Integer.parseInt(range.group(2)) + 1);
      List<Integer> ports = IntStream.range(basePort, basePort + portCount).boxed().toList();
      List<Integer> derivedPorts =
          ports.stream().map(port -> GroupDescriptor.getEndpointPort(port, 1)).toList();
      InetAddress loopback = InetAddress.getLoopbackAddress();
      if (findBindFailure(loopback, ports, true).isEmpty()
          && findBindFailure(loopback, derivedPorts, true).isEmpty()
          && findBindFailure(loopback, ports, false).isEmpty()) {
        return basePort;
      }
    }
    throw new IOException("found no " + portCount + " consecutive free ports");
  }

  /** Throws {@link ConfigurationException} with the first port that the host cannot bind. */
  static void checkHostPorts(HostBundle bundle, boolean includeControlPort) throws IOException {
    if (bundle.runsReplicas()) {
      checkReplicaPorts(bundle);
    }
    if (bundle.runsWormhole()) {
      checkControlPort(bundle, includeControlPort);
    }
  }

  private static void checkReplicaPorts(HostBundle bundle) throws IOException {
    HostSpec host = bundle.host();
    checkReachable(bundle, "address", HostSpec::address);
    int portCount = bundle.getShards().stream().mapToInt(shard -> shard.portOffsets().size()).sum();
    for (InetAddress address : HostAddresses.listLocal(host.address())) {
      checkPorts(host, address, host.listReplicaPorts(portCount), true);
    }
  }

  private static void checkControlPort(HostBundle bundle, boolean includeControlPort)
      throws IOException {
    HostSpec host = bundle.host();
    checkReachable(bundle, "control_address", HostSpec::controlAddress);
    InetAddress controlAddress =
        ControlAddresses.resolveAddresses(bundle.inventory().getCellHosts(host.cell()))
            .get(bundle.getSlot())
            .getAddress();
    if (includeControlPort) {
      checkPorts(host, controlAddress, List.of(host.basePort()), false);
    }
  }

  /** Debian maps a machine's own name to 127.0.1.1, which binds but reaches no other machine. */
  private static void checkReachable(
      HostBundle bundle, String key, Function<HostSpec, String> getAddress) throws IOException {
    HostSpec host = bundle.host();
    List<InetAddress> addresses = HostAddresses.listAll(getAddress.apply(host));
    if (!addresses.stream().allMatch(InetAddress::isLoopbackAddress)) {
      return;
    }
    for (HostSpec peer : bundle.inventory().getCellHosts(host.cell())) {
      InetAddress peerAddress = InetAddress.getByName(getAddress.apply(peer));
      if (!peerAddress.isLoopbackAddress()
          && NetworkInterface.getByInetAddress(peerAddress) == null) {
        throw new ConfigurationException(
            ("%s=%s of host=%s resolves to the loopback address %s, which host=%s at %s cannot reach;"
                    + " correct /etc/hosts, or put the host's IP address into the inventory")
                .formatted(
                    key,
                    getAddress.apply(host),
                    host.name(),
                    addresses.get(0).getHostAddress(),
                    peer.name(),
                    peerAddress.getHostAddress()));
      }
    }
  }

  private static void checkPorts(
      HostSpec host, InetAddress address, List<Integer> ports, boolean tcp) throws IOException {
    ChildProcesses.waitUntil(() -> findBindFailure(address, ports, tcp).isEmpty(), RELEASE_TIMEOUT);
    Optional<String> failure = findBindFailure(address, ports, tcp);
    if (failure.isPresent()) {
      throw new ConfigurationException(host.name() + " cannot bind " + failure.get());
    }
  }

  static Optional<String> findBindFailure(InetAddress address, List<Integer> ports, boolean tcp) {
    for (int port : ports) {
      try {
        if (tcp) {
          // No listener: a child that forks meanwhile keeps a copy, which would fail the next bind.
          try (Socket socket = new Socket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(address, port));
          }
        } else {
          new DatagramSocket(port, address).close();
        }
      } catch (IOException e) {
        return Optional.of(
            "%s port=%s on address=%s: %s"
                .formatted(tcp ? "TCP" : "UDP", port, address.getHostAddress(), e.getMessage()));
      }
    }
    return Optional.empty();
  }
}
