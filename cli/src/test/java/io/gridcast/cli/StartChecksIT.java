package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.cli.Installation.Outcome;
import io.gridcast.host.Isolation;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.config.Waiver;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code start} in network and mount namespaces of its own, with one defect in each case. */
class StartChecksIT {
  /** A correct machine of any layout, except for its tmpfs, so that each start is refused. */
  private static final String SETUP_SCRIPT =
      """
      set -e
      PATH=$PATH:/usr/sbin:/sbin
      mount_tmpfs() { mkdir -p $1; mount -t tmpfs none $1; }
      load_rules() { sed "$2" ../packaging/nftables/$1.nft | $3 nft --file -; }
      boot() {
        nft flush ruleset
        $(sed -n 's|/etc/gridcast|../packaging/nftables|; s/^ExecStartPre=-//p' ../packaging/systemd/$1.service)
      }
      state=$1/state control="ip netns exec gridcast-control"
      mount_tmpfs /run/netns; mount_tmpfs $state; mount_tmpfs $state/wormhole
      ip link set lo up
      ip link add eth1 type veth
      ip address add 198.18.1.1/24 dev eth1
      ip netns add gridcast-control
      load_rules ordinary; load_rules wormhole; load_rules control "" "$control"
      eval "$2"
      exec $0 start --dir $1
      """;

  @TempDir static Path scratch;
  private static Installation gridcast;

  /** Only host-1 has a separate wormhole. */
  @BeforeAll
  static void createBundles() throws Exception {
    try (Isolation isolation = Isolation.createLocal()) {
      assumeTrue(isolation.getMissingGuards().isEmpty(), "lacks " + isolation.getMissingGuards());
    }
    gridcast = Installation.unpackHostArchive(scratch);
    Inventory local = Inventory.createLocal(1, 7400);
    List<HostSpec> hosts = new ArrayList<>(local.hosts());
    hosts.set(1, hosts.get(1).withWormhole("198.18.1.1", "127.0.0.1"));
    Inventory inventory = new Inventory(1, 0, 0, 1, 1, local.recovery(), local.isolation(), hosts);
    Path file =
        Files.writeString(scratch.resolve("inventory.toml"), InventoryFile.format(inventory));
    gridcast.getOutput("init", file, "--dir", scratch.resolve("fleet"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          hosts/host-0     | boot gridcast                               |                       | type=tmpfs
          hosts/host-1     | umount $state/wormhole; boot gridcast-host  |                       | type=tmpfs
          wormholes/host-1 | umount $state/wormhole; boot gridcast-wormhole |                       | type=tmpfs
          hosts/host-0     | umount $state/wormhole                      | ALLOW_SHARED_LOG_DISK | can fill the cell log
          hosts/host-0     | mount -m -B $state/wormhole $state/replicas/shard-0 | ALLOW_SHARED_LOG_DISK | replicas/shard-0
          hosts/host-1     | nft flush ruleset                           | ASSUME_FIREWALL | no table=gridcast_ordinary
          hosts/host-0     | $control nft flush ruleset                  | ASSUME_FIREWALL | no table=gridcast_control
          hosts/host-0     | nft flush chain inet gridcast_ordinary input | ASSUME_FIREWALL | nothing in chain=input
          hosts/host-0     | load_rules ordinary s/1900065535/1900007400/ | ASSUME_FIREWALL | confine userId=1900007401
          wormholes/host-1 | load_rules wormhole s/eth1/eth3/            | ASSUME_FIREWALL | is not interface=eth1
          wormholes/host-1 | nft "add table inet gridcast_wormhole { flags dormant; }" | ASSUME_FIREWALL | is dormant
          """)
  void refusalNamesExactlyTheFailedChecks(
      String bundle, String defect, Waiver expectedWaiver, String expectedCause) throws Exception {
    List<Object> command =
        List.of(
            "unshare",
            "--net",
            "--mount",
            "bash",
            "-c",
            SETUP_SCRIPT,
            scratch.resolve("bin/gridcast"),
            scratch.resolve("fleet").resolve(bundle),
            defect);

    Outcome outcome = gridcast.startProgram(command, new File(".")).waitForExit();

    assertThat(outcome.exitCode()).as(outcome.toString()).isEqualTo(2);
    assertThat(outcome.errors()).contains(expectedCause);
    for (Waiver waiver : Waiver.values()) {
      assertThat(outcome.errors().contains(waiver.getKey()))
          .as("%s in %s", waiver, outcome.errors())
          .isEqualTo(waiver == expectedWaiver || waiver == Waiver.ASSUME_DURABLE_SYNCS);
    }
  }
}
