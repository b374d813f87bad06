package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.cli.Installation.Run;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.StreamStart;
import io.gridcast.client.SubstationGroups;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.Ports;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.StreamId;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.config.RecoverySpec;
import io.gridcast.provisioning.config.Waiver;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.api.Thresholds;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/tasks/growth.md on hosts of `init` and `start`, while a client checks a stream. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GrowthIT {
  private static final int GROUP_COUNT = 2;

  /** What the first console's bundle lacks after the growth. It saves a second pair of cells. */
  private static List<Integer> missingGroups = List.of();

  private final String namespace = "gridcast-test-" + UUID.randomUUID();
  private final Map<Integer, Run> runs = new HashMap<>();
  private final List<HostSpec> hosts = new ArrayList<>();
  private final List<CompletableFuture<Result>> results = new CopyOnWriteArrayList<>();

  @TempDir Path scratch;
  private Installation gridcast;
  private Path fleet;
  private boolean namespaceCreated;

  @AfterEach
  void stopHosts() throws Exception {
    runs.values().forEach(run -> run.process().destroy());
    runs.values().forEach(Run::close);
    if (namespaceCreated) {
      gridcast.runProgram("ip", "netns", "delete", namespace);
    }
  }

  @Test
  @Order(1)
  void growsUnderLoadWithoutNewBundles() throws Exception {
    try (Isolation isolation = Isolation.createLocal()) {
      assumeTrue(
          isolation.getMissingGuards().isEmpty(),
          "this machine lacks " + isolation.getMissingGuards());
    }
    gridcast = Installation.unpack(scratch);
    fleet = scratch.resolve("fleet");
    gridcast.runProgram("ip", "netns", "add", namespace);
    namespaceCreated = true;
    gridcast.runProgram("ip", "-n", namespace, "link", "set", "lo", "up");
    addCell();
    Path bundleFile = fleet.resolve("clients/console-0.bundle");
    byte[] bundleBytes = Files.readAllBytes(bundleFile);
    Path oldFleet = scratch.resolve("old-fleet");
    FileTrees.copyTree(fleet, oldFleet);

    ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();
    try (ClientRuntime runtime = ClientRuntime.start()) {
      GroupClient console = runtime.connect(ClientBundle.read(bundleFile), 0);
      List<Integer> numbers = new CopyOnWriteArrayList<>();
      console.subscribe(
          StreamId.GROUP,
          StreamStart.OLDEST,
          event -> numbers.add(ByteBuffer.wrap(event.payload()).getInt()));
      Future<?> load =
          sender.scheduleAtFixedRate(() -> sendNumber(console), 0, 20, TimeUnit.MILLISECONDS);

      gridcast.getOutput("group", "move", "--dir", fleet, "--group", 0, "--shard", 1);
      changeAddress(0);
      // An old copy of the directory learns of both changes before it signs.
      fleet = oldFleet;
      assertThat(gridcast.getOutput("group", "add", "--dir", fleet))
          .isEqualTo("added group=2 shard=0");
      Path oneCellFleet = scratch.resolve("one-cell-fleet");
      FileTrees.copyTree(fleet, oneCellFleet);
      addCell();
      Path interruptedFleet = scratch.resolve("interrupted-fleet");
      FileTrees.copyTree(fleet, interruptedFleet);
      UnsentPlacement.writePlacement(
          interruptedFleet,
          placement ->
              placement.withAssignment(
                  new GroupAssignment(
                      3, placement.version() + 1, 0, 0, GroupAssignment.Phase.COMPLETE)));
      assertThat(gridcast.getOutput("group", "add", "--dir", fleet, "--cell", 1))
          .isEqualTo("added group=3 shard=2");
      addSubstations();
      assertRefusedWithoutAddedCell(oneCellFleet);
      gridcast.getOutput("client", "list", "--dir", interruptedFleet);
      assertThat(Deployment.open(interruptedFleet).getInventory().getCellGroups(0))
          .as("the groups of cell=0, after cell=1 has taken the number of an unsent one")
          .containsExactly(0, 1, 2);

      load.cancel(false);
      sender.submit(() -> {}).get();
      results.forEach(CompletableFuture::join);
      Installation.waitUntil("all events", () -> numbers.size() >= results.size());
      assertThat(numbers).isEqualTo(IntStream.range(0, results.size()).boxed().toList());
      Installation.waitUntil(
          "7 links", () -> console.getStatus().connectedMemberCount() == Thresholds.SLOT_COUNT);
    } finally {
      sender.shutdownNow();
    }
    assertThat(bundleFile).hasBinaryContent(bundleBytes);
    assertThat(fleet.resolve("clients/console-0.bundle")).hasBinaryContent(bundleBytes);
    assertRefused(
        "stays within its cell", "group", "move", "--dir", fleet, "--group", 3, "--shard", 0);
    restoreIntoOneCell();
  }

  @Test
  @Order(2)
  void missingGroupsIncludeThoseOfTheAddedCell() {
    assertThat(missingGroups).as("missingGroups=%s", missingGroups).containsExactly(2, 3);
  }

  private void sendNumber(GroupClient console) {
    byte[] payload = ByteBuffer.allocate(Integer.BYTES).putInt(results.size()).array();
    results.add(
        console.multicast(
            payload,
            SendOptions.DEFAULT
                .withExpiry(Duration.ofMinutes(1))
                .withTimeout(Duration.ofMinutes(1))));
  }

  private void addCell() throws Exception {
    int firstHost = hosts.size();
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(GROUP_COUNT));
    for (HostSpec host : Inventory.createLocal(GROUP_COUNT, basePort).hosts()) {
      hosts.add(
          new HostSpec(
              "host-" + hosts.size(),
              firstHost / Thresholds.SLOT_COUNT,
              host.address(),
              host.controlAddress(),
              host.basePort()));
    }
    runInit();
    for (int host = firstHost; host < hosts.size(); host++) {
      FileTrees.copyTree(fleet.resolve("hosts/host-" + host), getMachine(host));
      if (host > 0) { // Training one start-up cache shortens the test.
        FileTrees.deleteTree(getMachine(host).resolve("images"));
        Files.createSymbolicLink(
            getMachine(host).resolve("images"), getMachine(0).resolve("images"));
      }
      Host.formatHost(HostBundle.open(getMachine(host)));
      runs.put(host, gridcast.startCommand("start", "--dir", getMachine(host)));
    }
    for (Run run : runs.values()) {
      run.waitUntilReady();
    }
  }

  /** Only that host restarts, and no file is copied to it. */
  private void changeAddress(int index) throws Exception {
    HostSpec host = hosts.get(index);
    hosts.set(
        index,
        new HostSpec(
            host.name(), host.cell(), "127.0.0.2", host.controlAddress(), host.basePort()));
    runInit();
    Installation.waitUntil(
        "the new address",
        () -> HostBundle.open(getMachine(index)).host().equals(hosts.get(index)));
    runs.remove(index).close();
    runs.put(index, gridcast.startCommand("start", "--dir", getMachine(index)));
    runs.get(index).waitUntilReady();
  }

  private void addSubstations() throws Exception {
    gridcast.getOutput("client", "add", "--dir", fleet, "--substation", 8, "--groups", 3);
    gridcast.getOutput("client", "add", "--dir", fleet, "--console", 1, "--groups", "1,3");
    gridcast.getOutput("publish", "--dir", fleet, "--substation", 3, "point", 0);
    assertRefused(
        "is in group=1", "client", "add", "--dir", fleet, "--substation", 3, "--groups", 3);
    for (int substation : List.of(3, 8)) {
      gridcast.getOutput(
          "publish", "--dir", fleet, "--substation", substation, "point", substation);
      assertThat(
              gridcast.getOutput(
                  "read", "--dir", fleet, "--console", 1, "--substation", substation, "point"))
          .isEqualTo(Integer.toString(substation));
    }
    missingGroups =
        new SubstationGroups(ClientBundle.read(fleet.resolve("clients/console-0.bundle")))
            .fetchAssignments(Duration.ofSeconds(10))
            .listMissingGroups();
  }

  private void assertRefusedWithoutAddedCell(Path copy) throws Exception {
    assertRefused("lacks cell=1", "group", "add", "--dir", copy);
    assertRefused("lacks cell=1", "client", "add", "--dir", copy, "--substation", 8);
    assertRefused("lacks cell=1", "client", "rotate", "--dir", copy, "--all");
    assertRefused("lacks cell=1", "client", "revoke", "--dir", copy, "--console", 2);
    assertRefused("lacks cell=1", "key", "rotate", "--dir", copy, "--authority");
    assertThat(gridcast.runCommand("client", "list", "--dir", copy))
        .satisfies(
            outcome -> assertThat(outcome.exitCode()).isOne(),
            outcome -> assertThat(outcome.errors()).contains("may be outdated", "lacks cell=1"));
    assertRefused("lacks cell=1", "init", scratch.resolve("inventory.toml"), "--dir", copy);
    Path backup = scratch.resolve("partial-backup");
    assertRefused("lacks cell=1", "backup", "--dir", copy, "--out", backup);
    Path bundle = copy.resolve("clients/administrator-0.bundle");
    assertRefused("added cells", "backup", "--dir", bundle, "--out", backup);
  }

  private void restoreIntoOneCell() throws Exception {
    Path backup = scratch.resolve("backup");
    assertThat(gridcast.getOutput("backup", "--dir", fleet, "--out", backup))
        .startsWith("backed up groups=4");
    runs.values().forEach(run -> run.process().destroy());
    Path cell = scratch.resolve("restored");
    try (Run dev =
        gridcast.startCommand("dev", "--dir", cell, "--groups", GROUP_COUNT, "--shards", 1)) {
      dev.waitUntilReady();
      Object[] restore = {"restore", "--dir", cell, "--from", backup, "--accept-unverified"};
      assertRefused("gridcast group add", restore);
      gridcast.getOutput("group", "add", "--dir", cell, "--count", 2);
      assertRefused("--substation 8 --groups 3", restore);
      gridcast.getOutput("client", "add", "--dir", cell, "--substation", 8, "--groups", 3);
      gridcast.getOutput(restore);
      for (int substation : List.of(3, 8)) {
        assertThat(gridcast.getOutput("read", "--dir", cell, "--substation", substation, "point"))
            .isEqualTo(Integer.toString(substation));
      }
    }
  }

  private void runInit() throws Exception {
    IsolationSpec isolation =
        new IsolationSpec(namespace, IsolationSpec.DEFAULT.firstUserId(), 4096, Waiver.values());
    Inventory inventory =
        new Inventory(
            GROUP_COUNT,
            4,
            1,
            GROUP_COUNT,
            1,
            RecoverySpec.DEFAULT.withStateMib(0),
            isolation,
            hosts,
            GROUP_COUNT,
            Map.of());
    gridcast.getOutput(
        "init",
        Files.writeString(scratch.resolve("inventory.toml"), InventoryFile.format(inventory)),
        "--dir",
        fleet);
  }

  private Path getMachine(int host) {
    return scratch.resolve("machine-" + host);
  }

  private void assertRefused(String reason, Object... arguments) throws Exception {
    assertThat(gridcast.runCommand(arguments))
        .satisfies(
            outcome -> assertThat(outcome.exitCode()).isEqualTo(2),
            outcome -> assertThat(outcome.errors()).contains(reason));
  }
}
