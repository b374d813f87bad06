package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loads the packaged rules, with their example values, in network namespaces of its own. */
class FirewallTest {
  private static final String PRELUDE =
      """
      import ctypes, os, socket, subprocess, time
      os.environ["PATH"] += ":/usr/sbin:/sbin"
      FIRST_REPLICA, SECOND_REPLICA, HTTP_SERVER = 1900007400, 1900007401, 1900000005
      def run_command(command):
          subprocess.run(command.split(), check=True)
      def load_rules(name, interface, *addresses):
          run_command(f"ip link set {interface} up")
          for address in addresses:
              suffix = "/64 nodad" if ":" in address else "/24"
              run_command(f"ip address add dev {interface} {address}{suffix}")
          run_command(f"nft --file ../packaging/nftables/{name}.nft")
      def open_socket(user_id, address, port=0, socket_type=socket.SOCK_STREAM):
          os.seteuid(user_id)
          result = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket_type)
          os.seteuid(0)
          result.bind((address, port))
          result.settimeout(2)
          return result
      def open_listener(user_id, address, port):
          listener = open_socket(user_id, address, port)
          listener.listen(1024)
          return listener
      def can_connect(user_id, source, listener):
          with open_socket(user_id, source) as client:
              return client.connect_ex(listener.getsockname()) == 0
      """;

  @ParameterizedTest
  @CsvSource({"192.0.2.1, 203.0.113.9, 192.0.2.99", "2001:db8::1, 2001:db8:1::9, 2001:db8::99"})
  void admitsOnlyListedAddressesAndConfinesReplicas(String host, String client, String stranger)
      throws IOException {
    String program =
        """
        host, client, stranger = "%s", "%s", "%s"
        load_rules("ordinary", "lo", host, client, stranger)
        replica = open_listener(FIRST_REPLICA, host, 7401)
        print("peer", can_connect(SECOND_REPLICA, host, replica))
        print("client", can_connect(0, client, replica))
        print("stranger", can_connect(0, stranger, replica))
        print("outbound", can_connect(FIRST_REPLICA, host, open_listener(0, host, 9000)))
        """;

    assertThat(runProgram(program.formatted(host, client, stranger)))
        .containsExactly("peer True", "client True", "stranger False", "outbound False");
  }

  @ParameterizedTest
  @CsvSource({"192.0.2.1", "2001:db8::1"})
  void floodOfConnectionsIsLimitedAndSparesTheOtherReplicaOfTheHost(String host)
      throws IOException {
    String program =
        """
        host = "%s"
        load_rules("ordinary", "lo", host)
        listener = open_listener(1900007402, host, 7401)
        start_seconds = time.monotonic()
        count = sum(can_connect(FIRST_REPLICA, host, listener) for _ in range(500))
        print("limited", 40 <= count <= 42 + 20 * (time.monotonic() - start_seconds))
        print("neighbor", all(can_connect(SECOND_REPLICA, host, listener) for _ in range(20)))
        """;

    assertThat(runProgram(program.formatted(host)))
        .containsExactly("limited True", "neighbor True");
  }

  @Test
  void replicaServesNothingOnTheMonitorPort() throws IOException {
    String program =
        """
        load_rules("ordinary", "lo")
        for user_id, address in (HTTP_SERVER, "127.0.0.1"), (FIRST_REPLICA, "127.0.0.2"):
            print(can_connect(0, address, open_listener(user_id, address, 7400)))
        """;

    assertThat(runProgram(program)).containsExactly("True", "False");
  }

  @ParameterizedTest
  @CsvSource({"198.51.100.", "2001:db8:2::"})
  void controlNetworkCarriesOnlyTheFramesOfTheCell(String prefix) throws IOException {
    String program =
        """
        first, second, stranger = ("%s" + suffix for suffix in ("1", "2", "99"))
        first_namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
        libc, CLONE_NEWNET = ctypes.CDLL(None), 0x40000000
        assert libc.unshare(CLONE_NEWNET) == 0
        peer = f"peer name first netns /proc/{os.getpid()}/fd/{first_namespace}"
        run_command(f"ip link add name second type veth {peer}")
        load_rules("control", "second", second, stranger)
        senders = [open_socket(0, address, 7400, socket.SOCK_DGRAM) for address in (stranger, second)]
        assert libc.setns(first_namespace, CLONE_NEWNET) == 0
        load_rules("control", "first", first)
        receiver = open_socket(0, first, 7400, socket.SOCK_DGRAM)
        for attempt in range(15):
            for sender in senders:
                sender.sendto(b"frame", (first, 7400))
            try:
                print(receiver.recvfrom(100)[1][0])
                break
            except TimeoutError:
                pass # The link comes up asynchronously.
        """;

    assertThat(runProgram(program.formatted(prefix))).containsExactly(prefix + "2");
  }

  @ParameterizedTest
  @CsvSource({"192.0.2.1, 192.0.2.99, 127.0.0.1", "2001:db8::1, 2001:db8::99, ::1"})
  void leavesTheConnectionsOfOtherProgramsAlone(String host, String stranger, String loopback)
      throws IOException {
    String program =
        """
        host, stranger, loopback = "%s", "%s", "%s"
        load_rules("ordinary", "lo", host, stranger)
        listener = open_listener(0, stranger, 443)
        for source_port in 7400, 7401, 15400, 16400:
            print(open_socket(0, host, source_port).connect_ex(listener.getsockname()) == 0)
        print(can_connect(0, loopback, open_listener(0, loopback, 8080)))
        """;
    assertThat(runProgram(program.formatted(host, stranger, loopback)))
        .hasSize(5)
        .containsOnly("True");
  }

  @ParameterizedTest
  @CsvSource({"198.51.100.", "2001:db8:2::"})
  void controlFrameCrossesARouterWithASmallerMtu(String prefix) throws IOException {
    String program =
        """
        first, second, router = ("%s" + suffix for suffix in ("1", "2", "99"))
        router_namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
        libc, CLONE_NEWNET = ctypes.CDLL(None), 0x40000000
        for setting, value in ("ipv4/ip_forward", 1), ("ipv6/conf/all/forwarding", 1), ("ipv6/conf/default/accept_dad", 0):
            with open(f"/proc/sys/net/{setting}", "w") as file:
                file.write(str(value))
        sockets = []
        for address, peer, mtu in (first, second, 1500), (second, first, 1280):
            assert libc.unshare(CLONE_NEWNET) == 0
            run_command(f"ip link add name eth mtu {mtu} type veth peer name port{mtu} mtu {mtu} netns /proc/{os.getpid()}/fd/{router_namespace}")
            load_rules("control", "eth", address)
            run_command(f"ip route add {peer} via {router}")
            sockets.append(open_socket(0, address, 7400, socket.SOCK_DGRAM))
            assert libc.setns(router_namespace, CLONE_NEWNET) == 0
            run_command(f"ip link set port{mtu} up")
            run_command(f"ip address add {router} dev port{mtu}")
            run_command(f"ip route add {address} dev port{mtu}")
        for attempt in range(15):
            sockets[0].sendto(bytes(1420), (second, 7400))
            try:
                print(len(sockets[1].recv(2000)))
                break
            except TimeoutError:
                pass # The router drops the first frame, and reports its MTU.
        """;
    assertThat(runProgram(program.formatted(prefix))).containsExactly("1420");
  }

  @Test
  void controlInterfaceReportsItsMulticastGroupsToTheSwitch() throws IOException {
    String program =
        """
        run_command("nft --file ../packaging/nftables/control.nft")
        run_command("ip link add switch up type bridge mcast_snooping 1")
        run_command("ip link add port up master switch type veth peer name eth")
        load_rules("control", "eth", "2001:db8:2::1")
        for attempt in range(100):
            if b"ff02::1:ff00:1 " in subprocess.check_output(["bridge", "mdb"]):
                print("reported")
                break
            time.sleep(0.1)
        """;
    assertThat(runProgram(program)).containsExactly("reported");
  }

  @ParameterizedTest
  @CsvSource({"192.0.2.1, 198.18.1.1", "2001:db8::1, 2001:db8:3:1::1"})
  void onlyRootReachesTheWormholeAndAReplicasSocketCannotConnectAgain(String host, String wormhole)
      throws IOException {
    String program =
        """
        host, wormhole = "%s", "%s"
        load_rules("ordinary", "lo", host, wormhole)
        run_command("nft insert rule inet gridcast_ordinary input tcp dport 7402 accept") # Another machine's port.
        listener = open_listener(0, wormhole, 7402)
        for user_id in 0, 1000, FIRST_REPLICA:
            print(can_connect(user_id, host, listener))
        listener.accept()
        replica = subprocess.run(
            ["perl", "src/main/resources/io/gridcast/host/connect.pl", f"{wormhole}:7402/00000000000000ff", "/usr/bin/python3", "-c",
             "import ctypes, socket; link = socket.socket(fileno=0); peer = link.getpeername(); link.send(b'call');"
             "assert ctypes.CDLL(None).connect(0, bytes(32), 32) == 0; link.settimeout(0.5); print(link.connect_ex(peer) == 0)"],
            check=True, capture_output=True, text=True)
        print(replica.stdout.strip())
        print(listener.accept()[0].recv(8).hex())
        """;

    assertThat(runProgram(program.formatted(host, wormhole)))
        .containsExactly("True", "False", "False", "False", "00000000000000ff");
  }

  @Test
  void wormholesMachineAdmitsItsHostOnlyToTheLink() throws IOException {
    String program =
        """
        wormhole_namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
        libc, CLONE_NEWNET = ctypes.CDLL(None), 0x40000000
        assert libc.unshare(CLONE_NEWNET) == 0
        run_command(f"ip link add name host up type veth peer name eth1 netns /proc/{os.getpid()}/fd/{wormhole_namespace}")
        for address in "198.18.1.2", "198.51.100.2":
            run_command(f"ip address add dev host {address}/24")
        clients = {port: open_socket(0, "198.18.1.2") for port in (7401, 7402, 7403, 7400, 22)}
        forger = open_socket(0, "198.51.100.2", 7400, socket.SOCK_DGRAM)
        assert libc.setns(wormhole_namespace, CLONE_NEWNET) == 0
        load_rules("wormhole", "eth1", "198.18.1.1", "198.51.100.1")
        receiver = open_socket(0, "198.51.100.1", 7400, socket.SOCK_DGRAM)
        for port, client in clients.items():
            listener = open_listener(0, "198.18.1.1", port)
            client.settimeout(30 if port > 7400 else 0.5)
            print(port, client.connect_ex(listener.getsockname()) == 0)
            forger.sendto(b"frame", receiver.getsockname())
        receiver.settimeout(0.1)
        try:
            print(receiver.recv(100))
        except TimeoutError:
            print("no frame")
        """;

    assertThat(runProgram(program))
        .containsExactly(
            "7401 True", "7402 True", "7403 True", "7400 False", "22 False", "no frame");
  }

  private static List<String> runProgram(String program) throws IOException {
    assumeTrue(
        ChildProcesses.findFailure(List.of("unshare", "--net", "true")).isEmpty(),
        "this machine lacks network namespaces");
    Process process =
        new ProcessBuilder(
                "timeout", "100", "unshare", "--net", "/usr/bin/python3", "-c", PRELUDE + program)
            .redirectErrorStream(true)
            .start();
    return process.inputReader(StandardCharsets.UTF_8).lines().toList();
  }
}
