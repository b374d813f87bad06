package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.RosterStore;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.replica.process.RosterExporter;
import io.gridcast.replica.process.RosterFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterCollectorTest {
  @TempDir Path directory;

  @Test
  void keepsOnlyAuthenticUpdatesOfItsOwnGroup() throws IOException {
    Deployment deployment = Deployment.create(directory, Inventory.createLocal(2, 9000), null);
    HostBundle host = deployment.getHostBundle("host-0");
    ClientBundle administrator = deployment.getClientBundle(new ClientId(Role.ADMINISTRATOR, 0));
    Identity signer = Identity.parsePrivateKey(administrator.privateKey());
    Credential credential = administrator.getGroup(0).credential();
    Path file =
        Files.createDirectories(host.getReplicaDirectory(0, 1))
            .resolve(RosterExporter.getFileName(0));
    RosterStore store = RosterStore.open(host, 0);
    int initialCount = store.readUpdates().size();

    for (byte[] content :
        List.of(
            new byte[RosterExporter.MAX_FILE_BYTES + 1],
            encodeRevocation(credential, Identity.generate()),
            encodeRevocation(
                Credential.issue(signer, 0, credential.client(), 0, signer.getKey()), signer),
            encodeRevocation(administrator.getGroup(1).credential(), signer))) {
      Files.write(file, content);
      new RosterCollector(host, line -> {}).close();
    }
    Files.delete(file);
    Path target = Files.write(directory.resolve("target"), encodeRevocation(credential, signer));
    Files.createSymbolicLink(file, target);
    new RosterCollector(host, line -> {}).close();
    assertThat(store.readUpdates()).hasSize(initialCount);

    Files.move(target, file, StandardCopyOption.REPLACE_EXISTING);
    new RosterCollector(host, line -> {}).close();
    assertThat(store.readUpdates()).hasSize(initialCount + 1);
  }

  @Test
  void collectsTheUpdatesOfEachGroupOfAShard() throws IOException {
    Deployment deployment =
        Deployment.create(directory, Inventory.createLocal(4, 9000).withShardsPerCell(2), null);
    HostBundle host = deployment.getHostBundle("host-0");
    ClientBundle administrator = deployment.getClientBundle(new ClientId(Role.ADMINISTRATOR, 0));
    Identity signer = Identity.parsePrivateKey(administrator.privateKey());
    Path replicaDirectory = Files.createDirectories(host.getReplicaDirectory(1, 0));

    for (int group : List.of(2, 3)) {
      int initialCount = RosterStore.open(host, group).readUpdates().size();
      Files.write(
          replicaDirectory.resolve(RosterExporter.getFileName(group)),
          encodeRevocation(administrator.getGroup(group).credential(), signer));
      new RosterCollector(host, line -> {}).close();
      assertThat(RosterStore.open(host, group).readUpdates()).hasSize(initialCount + 1);
    }
  }

  @Test
  void warnsOfMalformedFileButNotOfFileEmptiedByPowerFailure() throws IOException {
    Deployment deployment = Deployment.create(directory, Inventory.createLocal(1, 9000), null);
    HostBundle host = deployment.getHostBundle("host-0");
    Path file =
        Files.createDirectories(host.getReplicaDirectory(0, 0))
            .resolve(RosterExporter.getFileName(0));
    List<String> warnings = new ArrayList<>();

    Files.write(file, new byte[0]);
    new RosterCollector(host, warnings::add).close();
    assertThat(warnings).isEmpty();

    Files.write(file, new byte[1]);
    new RosterCollector(host, warnings::add).close();
    assertThat(warnings).singleElement().asString().contains("cannot collect file=" + file);
  }

  @Test
  void fileLeaseOfOneGroupDelaysNoOtherGroup() throws IOException {
    Deployment deployment = Deployment.create(directory, Inventory.createLocal(2, 9000), null);
    HostBundle host = deployment.getHostBundle("host-0");
    ClientBundle administrator = deployment.getClientBundle(new ClientId(Role.ADMINISTRATOR, 0));
    RosterStore store = RosterStore.open(host, 1);
    int initialCount = store.readUpdates().size();
    Path leasedFile =
        Files.createDirectories(host.getReplicaDirectory(0, 0))
            .resolve(RosterExporter.getFileName(0));
    Files.write(leasedFile, RosterFile.encodeUpdates(List.of()));
    Files.write(
        Files.createDirectories(host.getReplicaDirectory(1, 1))
            .resolve(RosterExporter.getFileName(1)),
        encodeRevocation(
            administrator.getGroup(1).credential(),
            Identity.parsePrivateKey(administrator.privateKey())));
    String program =
        """
        import fcntl, os, signal, sys
        signal.signal(signal.SIGIO, signal.SIG_IGN)
        fcntl.fcntl(os.open(sys.argv[1], os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_RDLCK)
        print("leased", flush=True)
        sys.stdin.read()
        """;
    Process holder =
        new ProcessBuilder("/usr/bin/python3", "-c", program, leasedFile.toString()).start();
    try {
      assertThat(holder.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("leased");

      // The kernel breaks a lease after 45 s.
      assertThat(CompletableFuture.runAsync(() -> new RosterCollector(host, line -> {}).close()))
          .succeedsWithin(Duration.ofSeconds(30));
      assertThat(store.readUpdates()).hasSize(initialCount + 1);
    } finally {
      holder.destroyForcibly();
    }
  }

  private static byte[] encodeRevocation(Credential credential, Identity signer) {
    return RosterFile.encodeUpdates(
        RosterUpdate.signEntries(
            List.of(new RosterEntry(ClientId.ofSubstation(0), 1, false)), credential, signer));
  }
}
