package io.gridcast.deployment.host;

import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.config.ConfigurationException;
import io.gridcast.deployment.config.HostSpec;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks and finds ports on this machine. */
public final class Ports {
  /** The search stays below 16384, where some systems start the ports of outgoing connections. */
  private static final String DEFAULT_SEARCH_RANGE = "10000-15999";

  private static final int MAX_ATTEMPTS = 200;

  /** The processes of a host that was just killed may still be closing their sockets. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  private Ports() {}

  /** Returns the first of {@code portCount} consecutive ports that are now free on loopback. */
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
      if (findBindFailure(InetAddress.getLoopbackAddress(), basePort, portCount, true).isEmpty()
          && findBindFailure(InetAddress.getLoopbackAddress(), basePort, portCount, false)
              .isEmpty()) {
        return basePort;
      }
    }
    throw new IOException("found no " + portCount + " consecutive free ports");
  }

  /** Throws {@link ConfigurationException} with the first port that the host cannot bind. */
  static void checkHostPorts(HostBundle bundle, boolean includeControlPort) throws IOException {
    HostSpec host = bundle.host();
    int replicaPortCount = HostSpec.getPortCount(bundle.getGroups().size()) - 1;
    checkRange(host, host.address(), host.basePort() + 1, replicaPortCount, true);
    if (includeControlPort) {
      checkRange(host, host.controlAddress(), host.basePort(), 1, false);
    }
  }

  private static void checkRange(
      HostSpec host, String addressText, int firstPort, int portCount, boolean tcp)
      throws IOException {
    InetAddress address = InetAddress.getByName(addressText);
    ChildProcesses.waitUntil(
        () -> findBindFailure(address, firstPort, portCount, tcp).isEmpty(), RELEASE_TIMEOUT);
    Optional<String> failure = findBindFailure(address, firstPort, portCount, tcp);
    if (failure.isPresent()) {
      throw new ConfigurationException(host.name() + " cannot bind " + failure.get());
    }
  }

  private static Optional<String> findBindFailure(
      InetAddress address, int firstPort, int portCount, boolean tcp) {
    for (int port = firstPort; port < firstPort + portCount; port++) {
      try {
        (tcp ? new ServerSocket(port, 1, address) : new DatagramSocket(port, address)).close();
      } catch (IOException e) {
        return Optional.of(
            "%s port=%s on address=%s: %s"
                .formatted(tcp ? "TCP" : "UDP", port, address.getHostAddress(), e.getMessage()));
      }
    }
    return Optional.empty();
  }
}
