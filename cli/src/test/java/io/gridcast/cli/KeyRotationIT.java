package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.api.ClientId;
import io.gridcast.cli.CommandKiller.Breakpoint;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.cli.grid.CommandRun;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.client.RevokedException;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.PointId;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.Ports;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.bundle.AuthorityRotation;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.process.SyncMarker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces every kind of key on 7 hosts that run from their own bundles, under load. */
class KeyRotationIT {
  private final String namespace = "gridcast-test-" + UUID.randomUUID();
  private final List<Run> runs = new ArrayList<>();
  private final ClientRuntime runtime = ClientRuntime.start();

  @TempDir Path scratch;
  private Installation gridcast;
  private Inventory inventory;
  private Path fleet;
  private boolean hasNamespace;

  /** Writes and reads back increasing values. Closing it throws the first failure. */
  static final class Load implements AutoCloseable {
    private final CompletableFuture<Integer> writeCount;
    private volatile boolean isClosed;

    Load(GroupClient client) {
      GridClient grid = new GridClient(client);
      writeCount =
          CompletableFuture.supplyAsync(
              () -> {
                int value = 0;
                while (!isClosed) {
                  grid.publishPoint(PointId.ofNumber(1), ++value).join();
                  assertThat(
                          grid.readPoint(client.getClientId().index(), PointId.ofNumber(1))
                              .join()
                              .orElseThrow()
                              .value())
                      .isEqualTo(value);
                }
                return value;
              },
              task -> new Thread(task).start());
    }

    @Override
    public void close() {
      isClosed = true;
      assertThat(writeCount.join()).isPositive();
    }
  }

  @AfterEach
  void stopCell() throws Exception {
    runtime.close();
    runs.forEach(Run::close);
    if (hasNamespace) {
      gridcast.runProgram("ip", "netns", "delete", namespace);
    }
  }

  @Test
  @SuppressWarnings("try") // The load only runs.
  void replacesEveryKeyUnderLoadAndKeepsTheResultThroughAFormat() throws Exception {
    createHosts();
    startHosts();
    ClientBundle firstBundle = readBundle(0);
    try (Load load = new Load(runtime.connect(firstBundle, 0))) {
      checkInitFromBackup();
      rotateClient();
      rotateControlKey();
      rotateWormholeKeys();
      sendMessage(runtime.connect(firstBundle, 0));
    }
    ClientBundle revoked = rotateAuthorityKey(runtime.connect(firstBundle, 0));
    gridcast.getOutput("init", writeInventory(2), "--dir", fleet);

    runs.forEach(Run::close);
    runs.clear();
    startHosts();
    sendMessage(runtime.connect(readBundle(0), 0));
    assertThatThrownBy(() -> sendMessage(runtime.connect(revoked, 0)))
        .hasCauseInstanceOf(RevokedException.class);
    ClientBundle administrator = Deployment.open(fleet).getClientBundle(Provisioner.ADMINISTRATOR);
    assertThat(runtime.connect(administrator, 0).listRosterEntries(SendOptions.DEFAULT).join())
        .filteredOn(entry -> !entry.isProvisioned())
        .extracting(entry -> entry.client().index())
        .containsExactly(1, 2, 9);
  }

  private void checkInitFromBackup() throws Exception {
    Path backup = scratch.resolve("backup");
    FileTrees.copyTree(fleet, backup);
    runCommand("client add --substation 2");

    Outcome outcome = gridcast.runCommand("init", writeInventory(3), "--dir", backup);

    assertThat(outcome.errors()).contains("substation-2 has no bundle here");
    assertThat(backup.resolve("clients/substation-2.bundle")).doesNotExist();
    sendMessage(runtime.connect(readBundle(2), 0));
    runCommand("client revoke --substation 2");
  }

  private void rotateClient() throws Exception {
    GroupClient oldClient = runtime.connect(readBundle(1), 0);
    runCommand("client rotate --substation 1");
    assertThat(runCommand("client list"))
        .containsPattern("substation-0 +active +0 ")
        .containsPattern("substation-1 +rotating")
        .containsPattern("substation-2 +revoked");
    sendMessage(oldClient);

    sendMessage(runtime.connect(readBundle(1), 0));
    assertThatThrownBy(() -> sendMessage(oldClient)).hasCauseInstanceOf(RevokedException.class);
  }

  /** The first attempt reaches only 3 hosts. */
  private void rotateControlKey() throws Exception {
    Path oldMarker = getSyncMarkerFile();
    long markerId = ByteBuffer.wrap(Files.readAllBytes(oldMarker)).getLong();
    killCommand(4, "key rotate --cell 0");
    for (int hostCount : List.of(3, Thresholds.SLOT_COUNT)) {
      copyToHosts(runCommand("key rotate --cell 0").lines().limit(hostCount).toList());
      waitForLine(0, hostCount == 3 ? "hosts=[host-3, host-4, host-5, host-6]" : "accepts only");
    }
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      waitForLine(host, "accepts only its newest control key");
    }
    assertThat(ByteBuffer.wrap(Files.readAllBytes(getSyncMarkerFile())).getLong())
        .isEqualTo(markerId);
    assertThat(oldMarker).doesNotExist();
  }

  private Path getSyncMarkerFile() throws IOException {
    Path keyFile = HostBundle.open(scratch.resolve("host-0")).getKeyFile();
    return SyncMarker.getFile(WormholeKeys.read(keyFile).controlKeys().get(0), 0);
  }

  private void rotateWormholeKeys() throws Exception {
    killCommand(2, "key rotate --host host-0");
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      List<String> files = runCommand("key rotate --host host-" + host).lines().toList();
      copyToHosts(files);
      waitForLine(
          host, "signs with public_key=" + WormholeKeys.read(Path.of(files.get(0))).publicKey());
    }
  }

  /** Returns a bundle of the new authority key that was revoked before the old key's retirement. */
  @SuppressWarnings("try") // The load only runs.
  private ClientBundle rotateAuthorityKey(GroupClient firstClient) throws Exception {
    Identity oldAuthority =
        Identity.parsePrivateKey(Files.readString(fleet.resolve("authority.key")));
    Credential credential =
        Credential.issue(oldAuthority, 0, ClientId.ofSubstation(9), 0, oldAuthority.getKey());
    ClientBundle forged =
        new ClientBundle(
            oldAuthority.formatPrivateKey(),
            1,
            readBundle(0).hedgeDelayNanos(),
            List.of(new GroupAccess(credential, readBundle(0).getGroup(0).descriptor())));
    GroupClient forgedClient = runtime.connect(forged, 0);
    try (Load load = new Load(firstClient)) {
      killCommand(2, "key rotate --authority");
      runCommand("key rotate --authority");
      // As after an interruption before the last rename.
      Files.move(fleet.resolve("authority.key"), fleet.resolve("authority.key.next"));
      Files.writeString(fleet.resolve("authority.key"), oldAuthority.formatPrivateKey());
      runCommand("key rotate --authority");
      assertThat(runCommand("client rotate --all")).hasLineCount(2);
    }

    ClientBundle revoked = readBundle(1);
    Path copy = scratch.resolve("copy");
    FileTrees.copyTree(fleet, copy);
    try (Load load = new Load(runtime.connect(readBundle(0), 0))) {
      runCommand("client revoke --substation 1");
      sendMessage(forgedClient);
      assertThat(
              gridcast
                  .runCommand("key", "rotate", "--authority", "--finish", "--dir", fleet)
                  .errors())
          .contains("[substation-9]");
      killCommand(3, "key rotate --authority --finish --force");
      checkCopyAfterInterruptedFinish();
      runCommand("key rotate --authority --finish --force");
      assertThat(gridcast.getOutput("client", "list", "--dir", copy))
          .containsPattern("substation-9 +revoked");
      for (GroupClient client : List.of(forgedClient, runtime.connect(forged, 0))) {
        assertThatThrownBy(
                () ->
                    client
                        .query(
                            new byte[1],
                            SendOptions.DEFAULT
                                .withExpiry(Duration.ofSeconds(2))
                                .withTimeout(Duration.ofSeconds(2)))
                        .join())
            .cause()
            .isNotInstanceOf(RejectedException.class);
        assertThat(client.getStatus().isReady()).isFalse();
      }
    }
    return revoked;
  }

  /** The groups have the administrator's new generation, and the cell has the earlier placement. */
  private void checkCopyAfterInterruptedFinish() throws Exception {
    Path copy = scratch.resolve("copy-before-finish");
    FileTrees.copyTree(fleet, copy);
    CommandKiller.suspendCommand(
            gridcast,
            new Breakpoint(AuthorityRotation.class, "signRosters", 1),
            splitCommand("key rotate --authority --finish --force"))
        .close();

    new CommandRun("client revoke --substation 1", "--dir", copy.toString()).expectExitCode(0);
  }

  private void createHosts() throws Exception {
    try (Isolation isolation = Isolation.createLocal()) {
      assumeTrue(
          isolation.getMissingGuards().isEmpty(),
          "this machine lacks " + isolation.getMissingGuards());
    }
    gridcast = Installation.unpack(scratch);
    gridcast.runProgram("ip", "netns", "add", namespace);
    hasNamespace = true;
    gridcast.runProgram("ip", "-n", namespace, "link", "set", "lo", "up");

    fleet = scratch.resolve("fleet");
    inventory = Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    killCommand(10, "init " + writeInventory(2));
    gridcast.getOutput("init", writeInventory(2), "--dir", fleet);
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      Path bundle = scratch.resolve("host-" + host);
      FileTrees.copyTree(fleet.resolve("hosts/host-" + host), bundle);
      if (host > 0) { // They share one start-up cache.
        FileTrees.deleteTree(bundle.resolve("images"));
        Files.createSymbolicLink(bundle.resolve("images"), scratch.resolve("host-0/images"));
      }
    }
  }

  private Path writeInventory(int substationCount) throws IOException {
    return Files.writeString(
        scratch.resolve("inventory.toml"),
        InventoryFile.format(inventory.withClients(substationCount, 0, 1))
            .replace(IsolationSpec.DEFAULT.controlNamespace(), namespace)
            .replace(
                "[isolation]",
                "[isolation]\nassume_durable_syncs = true\nallow_shared_log_disk = true\nassume_firewall = true"));
  }

  /** Starts an empty cell. */
  private void startHosts() throws Exception {
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      HostBundle bundle = HostBundle.open(scratch.resolve("host-" + host));
      FileTrees.deleteTree(bundle.getStateDirectory());
      Host.formatHost(bundle);
      runs.add(gridcast.startCommand("start", "--dir", bundle.directory()));
    }
    for (Run run : runs) {
      run.waitUntilReady();
    }
  }

  private void copyToHosts(List<String> files) throws IOException {
    for (String file : files) {
      Path target = scratch.resolve(fleet.toRealPath().resolve("hosts").relativize(Path.of(file)));
      Files.copy(Path.of(file), target, StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private void waitForLine(int host, String text) throws Exception {
    Installation.waitUntil(text, () -> Files.readString(runs.get(host).errorFile()).contains(text));
  }

  private String runCommand(String words) throws Exception {
    return gridcast.getOutput(splitCommand(words));
  }

  private void killCommand(int renameNumber, String words) throws Exception {
    CommandKiller.killAtRename(gridcast, renameNumber, splitCommand(words));
  }

  private Object[] splitCommand(String words) {
    return Stream.concat(Stream.of(words.split(" ", -1)), Stream.of("--dir", fleet)).toArray();
  }

  private ClientBundle readBundle(int substation) throws IOException {
    return Deployment.openClientBundle(fleet, ClientId.ofSubstation(substation));
  }

  private static void sendMessage(GroupClient client) {
    new GridClient(client).publishPoint(PointId.ofNumber(2), 1).join();
  }
}
