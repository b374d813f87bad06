package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks that the rules of packaging/nftables are active, and that their values confine this
 * machine's untrusted side: the replicas' users, or the host link.
 */
final class FirewallCheck {
  /** Exits with 0 if the connection is refused or dropped. */
  private static final String PROBE_SCRIPT =
      "IO::Socket::INET->new(PeerAddr => \"127.0.0.1:$ARGV[0]\", Timeout => 2)"
          + " and die \"it has connected to port=$ARGV[0]\\n\"";

  private FirewallCheck() {}

  /** Returns what is missing, and its remedy. */
  static Optional<String> findFailure(HostBundle bundle, Isolation isolation) {
    try {
      if (bundle.isWormholeBundle()) {
        checkLinkInterface(bundle, readTable(List.of(), "wormhole", "input", "forward"));
      } else {
        readTable(List.of(), "ordinary", "input", "output");
        checkReplicaUsers(bundle);
      }
      List<String> controlPrefix = isolation.getWormholePrefix(bundle);
      if (!controlPrefix.isEmpty()) {
        readTable(controlPrefix, "control", "input", "output");
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e.getMessage() + ". Load the edited rules of packaging/nftables");
    }
  }

  /**
   * Returns the text of an active table that filters in each of {@code chains}. The JSON of nft
   * 1.0.6 has wrong flags.
   */
  private static String readTable(List<String> prefix, String name, String... chains)
      throws IOException {
    String table = "gridcast_" + name;
    List<String> command = new ArrayList<>(prefix);
    command.addAll(
        List.of("sh", "-c", "PATH=$PATH:/usr/sbin:/sbin; nft list table inet $0", table));
    Process process =
        ChildProcesses.startProcess(new ProcessBuilder(command).redirectErrorStream(true));
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(
          "the firewall has no table=%s of %s.nft (%s)"
              .formatted(table, name, output.lines().findFirst().orElse("").strip()));
    }
    if (output.contains("flags dormant")) {
      throw new IOException("the firewall's table=" + table + " is dormant");
    }
    for (String chain : chains) {
      Matcher body = Pattern.compile("(?s)chain " + chain + " \\{(.*?)\n\t}").matcher(output);
      if (!body.find() || !body.group(1).matches("(?s).*(drop|jump).*")) {
        throw new IOException(
            "the firewall's table=%s filters nothing in chain=%s".formatted(table, chain));
      }
    }
    return output;
  }

  /** A link on the management interface would give the host every port of this machine. */
  private static void checkLinkInterface(HostBundle bundle, String rules) throws IOException {
    String address = bundle.host().wormholeAddress();
    NetworkInterface link = NetworkInterface.getByInetAddress(InetAddress.getByName(address));
    if (link == null) {
      throw new IOException("no interface has wormhole_address=" + address);
    }
    if (!rules.contains("iifname \"" + link.getName() + "\" goto link_input")) {
      throw new IOException(
          "the firewall's link_interface is not interface=%s, which has wormhole_address=%s"
              .formatted(link.getName(), address));
    }
  }

  /** The first and the last user dial a listener of this process, which is no replica's port. */
  private static void checkReplicaUsers(HostBundle bundle) throws IOException {
    int firstUserId = Isolation.getFirstUserId(bundle);
    try (ServerSocket listener =
        new ServerSocket(0, 0, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))) {
      for (int userId : List.of(firstUserId, firstUserId + bundle.listEndpoints().size() - 1)) {
        Optional<String> failure =
            ChildProcesses.findFailure(
                List.of(
                    "setpriv",
                    "--reuid=" + userId,
                    "perl",
                    "-MIO::Socket::INET",
                    "-e",
                    PROBE_SCRIPT,
                    Integer.toString(listener.getLocalPort())));
        if (failure.isPresent()) {
          throw new IOException(
              "the firewall's replica_users does not confine userId=%s (%s)"
                  .formatted(userId, failure.get()));
        }
      }
    }
  }
}
