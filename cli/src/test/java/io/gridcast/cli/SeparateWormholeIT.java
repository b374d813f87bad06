package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.base.Digest;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.config.ReimageSpec;
import io.gridcast.provisioning.config.Waiver;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.process.SyncMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the manual for the standard layout, with one directory for each of the 14 machines. */
class SeparateWormholeIT {
  /** It starts with its wormhole, and is converted. */
  private static final int CONVERTED_HOST = Thresholds.SLOT_COUNT - 1;

  /** It stands for the BMC and the installer's erasure. It fails until the test names the pid. */
  private static final String FENCE_SCRIPT =
      """
      pid=$(cat $0.pid) && [ -n "$pid" ] || exit 1
      [ $pid = killed ] || { kill -KILL $pid; while kill -0 $pid; do sleep 0.1; done; }
      echo killed > $0.pid
      rm -r $0""";

  private final Map<Path, Run> runs = new HashMap<>();
  private final ClientRuntime runtime = ClientRuntime.start();

  @TempDir Path scratch;
  private Installation gridcast;
  private Path fleet;
  private Path extension;
  private int basePort;

  @AfterEach
  void stopMachines() {
    runtime.close();
    runs.values().forEach(Run::close);
  }

  @Test
  @SuppressWarnings("try") // The load only runs.
  void servesThroughConversionKeyRotationReinstallationAndRollout() throws Exception {
    Isolation isolation = Isolation.createWithSharedNetwork();
    assumeTrue(isolation.getMissingGuards().size() == 1, "lacks " + isolation.getMissingGuards());
    gridcast = Installation.unpackHostArchive(scratch);
    fleet = scratch.resolve("fleet");
    extension = RedundantGateways.writeExtension(scratch);
    basePort = Ports.findFreeRange(Inventory.getLocalPortCount(1));
    createBundles(CONVERTED_HOST);
    installHost(CONVERTED_HOST);
    try (Host combined =
        Host.open(HostBundle.open(getHost(CONVERTED_HOST)), LaunchOptions.DEFAULT, isolation)) {
      combined.initialize();
      combined.start();
      startSeparateHosts();
      assertThat(gridcast.runCommand("status", "--dir", getHost(0)).output())
          .contains("Root is trusted on each host without a wormhole_address: host-6.");
    }
    ClientBundle client = ClientBundle.read(fleet.resolve("clients/substation-0.bundle"));
    try (KeyRotationIT.Load load = new KeyRotationIT.Load(runtime.connect(client, 0));
        RedundantGateways gateways = new RedundantGateways(gridcast, fleet)) {
      convertHost();
      rotateWormholeKey(CONVERTED_HOST);
      checkOrdersNeedTheWormhole();
      checkMaintenance();
      gateways.startGateways();
      reinstallHost(2, gateways);
      gateways.checkLockout();
      rollOutImage();
    }
    checkSecondFormatErasesNothing();
  }

  private void startSeparateHosts() throws Exception {
    for (int host = 0; host < CONVERTED_HOST; host++) {
      installHost(host);
      installWormhole(host);
      Host.formatHost(HostBundle.open(getWormhole(host)));
      startMachine(getWormhole(host));
      startMachine(getHost(host));
    }
    for (Run run : runs.values()) {
      run.waitUntilReady();
    }
    assertThat(FileTrees.listTree(getHost(0))).noneMatch(path -> path.toString().endsWith(".key"));
  }

  private void convertHost() throws Exception {
    createBundles(Thresholds.SLOT_COUNT);
    Path host = getHost(CONVERTED_HOST);
    copyFile(fleet.resolve("hosts/host-6/inventory.toml"), host);
    Outcome refused = gridcast.runCommand("start", "--dir", host);
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.errors()).contains("wormhole.key belongs only on that machine");

    for (String name :
        List.of("wormhole.key", "active-keys", "state/wormhole", "state/replicas/wormhole")) {
      FileTrees.deleteTree(host.resolve(name));
    }
    installWormhole(CONVERTED_HOST);
    startMachine(getWormhole(CONVERTED_HOST));
    startMachine(host).waitUntilReady();
    assertThat(gridcast.runCommand("status", "--dir", host).output())
        .contains("root's exposure is unbounded");
  }

  /** The placement crosses this host's link to its replicas, and the others' to their wormholes. */
  private void rotateWormholeKey(int host) throws Exception {
    List<String> files =
        gridcast
            .getOutput("key", "rotate", "--host", "host-" + host, "--dir", fleet)
            .lines()
            .toList();
    for (String file : files) {
      copyFile(Path.of(file), getWormhole(host));
    }
    VerificationKey key = WormholeKeys.read(Path.of(files.get(0))).publicKey();
    Path errorFile = runs.get(getWormhole(host)).errorFile();
    Installation.waitUntil(
        "the new key's use",
        () -> Files.readString(errorFile).contains("signs with public_key=" + key));
    Installation.waitUntil(
        "the new key on another wormhole's machine",
        () -> HostBundle.open(getWormhole(0)).getCurrentWormholeKeys().contains(key));
  }

  private void checkOrdersNeedTheWormhole() throws Exception {
    Outcome refused =
        gridcast.runCommand("rebuild", "--dir", getHost(0), "--group", 0, "--slot", 1);
    assertThat(refused.errors()).contains("run this command on its wormhole's machine");
    assertThat(getShard().slots().get(1).rebuildCount()).isZero();

    gridcast.getOutput("rebuild", "--dir", getWormhole(0), "--group", 0, "--slot", 1);
    Path auditLog = HostBundle.open(getHost(0)).getLogDirectory().resolve("audit.log");
    Installation.waitUntil(
        "the audit log on the host",
        () -> Files.readString(auditLog).contains("event=REBUILD_FINISHED shard=0 slot=1"));
  }

  /** A host has no key, and asks its wormhole's machine. */
  private void checkMaintenance() throws Exception {
    Installation.waitUntil(
        "a safe stop",
        () ->
            gridcast.runCommand("host", "ok-to-stop", "--dir", getHost(0), "host-3").exitCode()
                == 0);
    Outcome refused =
        gridcast.runCommand("host", "ok-to-stop", "--dir", getHost(0), "host-3", "host-4");
    assertThat(refused.exitCode()).as(refused.toString()).isEqualTo(1);
    assertThat(refused.output()).contains("without site site-0", "service stops");
  }

  private void rollOutImage() throws Exception {
    Digest oldVersion = getShard().applications().get(0);
    Path jar = FaultyExtensionIT.writeJar(scratch, "9"); // The load's substation is 0.
    String image = gridcast.getOutput("image", "build", "--dir", fleet, "--application", jar);
    Path source = fleet.resolve("hosts/host-0/images/" + image);
    FileTrees.copyTree(source, getHost(CONVERTED_HOST).resolve("images/" + image));
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      FileTrees.copyTree(source, getWormhole(host).resolve("images/" + image));
    }
    gridcast.getOutput("image", "prepare", "--dir", getHost(CONVERTED_HOST), image);

    gridcast.getOutput("image", "pin", "--dir", getWormhole(0), image);
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      gridcast.getOutput("rebuild", "--dir", getWormhole(0), "--group", 0, "--slot", slot);
    }

    assertThat(getShard().slots()).allMatch(slot -> slot.image().toString().equals(image));
    Installation.waitUntil(
        "the activation",
        () -> getShard().applications().stream().anyMatch(version -> !version.equals(oldVersion)));
  }

  /** The first run of the fence command fails, and a gateway is killed before the installation. */
  private void reinstallHost(int host, RedundantGateways gateways) throws Exception {
    Path plantedFile = Files.createFile(getHost(host).resolve("state/planted"));
    ProcessHandle launcher = runs.get(getHost(host)).process().toHandle();
    Path pidFile = scratch.resolve("host-" + host + ".pid");
    gridcast.getOutput("host", "fence", "--dir", getWormhole(host));
    Outcome failed = gridcast.runCommand("host", "reimage", "--dir", getWormhole(host));
    assertThat(failed.exitCode()).as(failed.toString()).isEqualTo(1);
    Installation.waitUntil(
        "the alarm in the host's status",
        () ->
            gridcast
                .runCommand("status", "--dir", getHost(host))
                .output()
                .contains("the host stays fenced"));
    assertThat(gridcast.runCommand("status", "--dir", getWormhole(host)).output())
        .contains("the host stays fenced");
    assertThat(getShard().view().isMember(host)).isFalse();
    assertThat(plantedFile).exists();

    Files.writeString(pidFile, Long.toString(launcher.pid()));
    Path errorFile = runs.get(getWormhole(host)).errorFile();
    Installation.waitUntil(
        "the end of the fence",
        () -> Files.readString(errorFile).contains("reimagePhase=UNFENCING"));
    assertThat(launcher.isAlive()).isFalse();
    assertThat(plantedFile).doesNotExist();
    gateways.takeOver();
    gridcast.getOutput("host", "unfence", "--dir", getWormhole(host));
    installHost(host);
    startMachine(getHost(host)).waitUntilReady();

    // The installation's bundle has the placement from before the rotation.
    Installation.waitUntil(
        "the placement", () -> HostBundle.open(getHost(host)).getRotatedKeys().version() > 0);
  }

  private void checkSecondFormatErasesNothing() throws Exception {
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      runs.remove(getWormhole(host)).close();
    }
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      HostBundle wormhole = HostBundle.open(getWormhole(host));
      FileTrees.deleteTree(wormhole.getStateDirectory());
      Files.deleteIfExists(
          SyncMarker.getFile(WormholeKeys.read(wormhole.getKeyFile()).controlKeys().get(0), host));
      Host.formatHost(wormhole);
      startMachine(getWormhole(host));
    }

    Installation.waitUntil(
        "the host's refusal",
        () ->
            gridcast
                .runCommand("status", "--dir", getHost(0))
                .output()
                .contains("the cell log lacks commits of shard=0"));
    assertThat(getShard().slots().get(0).incarnation()).isZero();
  }

  private ShardStatus getShard() throws IOException {
    return HostBundle.open(getWormhole(0))
        .createAdminClient(Installation.TIMEOUT)
        .getStatus()
        .cell()
        .shards()
        .get(0);
  }

  private void createBundles(int separateCount) throws Exception {
    Inventory local = Inventory.createLocal(1, basePort);
    List<HostSpec> hosts = new ArrayList<>(local.hosts());
    for (int host = 0; host < separateCount; host++) {
      hosts.set(host, hosts.get(host).withWormhole("127.1.0." + (host + 1), "127.0.0.1"));
    }
    hosts.replaceAll(
        host -> host.withSite("site-" + local.getSlot(local.getHost(host.name())) / 2));
    IsolationSpec isolation =
        new IsolationSpec(
            "unused",
            IsolationSpec.DEFAULT.firstUserId(),
            4096,
            List.of(Waiver.values()),
            new ReimageSpec(List.of("sh", "-c", FENCE_SCRIPT, scratch + "/{host}"), 0));
    Inventory inventory =
        new Inventory(1, 2, 1, 1, 1, local.recovery().withInterval(0), isolation, hosts);
    Path file =
        Files.writeString(scratch.resolve("inventory.toml"), InventoryFile.format(inventory));
    gridcast.getOutput("init", file, "--dir", fleet, "--application", extension);
  }

  private void installHost(int host) throws IOException {
    FileTrees.copyTree(fleet.resolve("hosts/host-" + host), getHost(host));
    if (host != CONVERTED_HOST) { // Training one start-up cache instead of 7 shortens the test.
      FileTrees.deleteTree(getHost(host).resolve("images"));
      Files.createSymbolicLink(
          getHost(host).resolve("images"), getHost(CONVERTED_HOST).resolve("images"));
    }
  }

  private void installWormhole(int host) throws IOException {
    FileTrees.copyTree(fleet.resolve("wormholes/host-" + host), getWormhole(host));
  }

  private Run startMachine(Path bundle) throws IOException {
    HostBundle opened = HostBundle.open(bundle);
    String monitorAddress = opened.runsReplicas() ? opened.host().address() : "127.2.0.1";
    Run run = gridcast.startCommand("start", "--dir", bundle, "--monitor-address", monitorAddress);
    runs.put(bundle, run);
    return run;
  }

  private static void copyFile(Path file, Path directory) throws IOException {
    Files.copy(file, directory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
  }

  private Path getHost(int host) {
    return scratch.resolve("host-" + host);
  }

  private Path getWormhole(int host) {
    return scratch.resolve("wormhole-" + host);
  }
}
