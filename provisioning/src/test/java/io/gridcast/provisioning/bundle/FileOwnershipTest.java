package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.gridcast.api.ClientId;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Root's commands in an administrator's directory that belongs to another user. */
class FileOwnershipTest {
  private static final int OTHER_USER_ID = 61234;
  private static final Inventory INVENTORY = Inventory.createLocal(1, 9000).withClients(1, 1, 1);
  private static final ClientId CLIENT = ClientId.ofConsole(5);

  @TempDir Path directory;

  @Test
  void clientAndRosterFilesGetTheDirectoryOwner() throws IOException {
    Deployment deployment = Deployment.create(directory, INVENTORY, null);
    FileTrees.deleteTree(directory.resolve("roster"));
    changeTreeOwner();

    Provisioner.open(deployment).supersedeUnknownBundles(CLIENT);
    deployment.issueClientBundle(CLIENT, List.of(0));
    new PendingRevocation(List.of(0), true).writeFile(deployment, CLIENT);

    for (Path path : FileTrees.listTree(directory)) {
      assertThat(Files.getOwner(path)).as("path=%s", path).isEqualTo(Files.getOwner(directory));
    }
    assertThat(deployment.getClientBundle(CLIENT).getClient()).isEqualTo(CLIENT);
    assertThat(Files.getPosixFilePermissions(deployment.getClientRegistry().getBundleFile(CLIENT)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void cellDirectoriesOfAnExistingDeploymentGetTheDirectoryOwner() throws IOException {
    Deployment.create(directory, INVENTORY, null);
    FileTrees.deleteTree(directory.resolve("cells"));
    changeTreeOwner();

    Deployment.create(directory, INVENTORY, null);

    assertThat(Deployment.getCellDirectory(directory, 0)).isNotEmptyDirectory();
    for (Path path : FileTrees.listTree(directory.resolve("cells"))) {
      assertThat(Files.getOwner(path)).as("path=%s", path).isEqualTo(Files.getOwner(directory));
    }
  }

  @Test
  void keysOfANewDeploymentBelongToTheCaller(@TempDir Path callerDirectory) throws IOException {
    changeTreeOwner();
    Deployment deployment = Deployment.create(directory, INVENTORY, null);
    Files.setOwner(directory.resolve("clients"), Files.getOwner(directory));

    deployment.issueClientBundle(CLIENT, List.of(0));

    assertThat(Files.getOwner(deployment.getClientRegistry().getBundleFile(CLIENT)))
        .isEqualTo(Files.getOwner(directory.resolve("authority.key")))
        .isEqualTo(Files.getOwner(callerDirectory));
  }

  @Test
  void symbolicLinkTargetIsUnchanged(@TempDir Path callerDirectory) throws IOException {
    Deployment deployment = Deployment.create(directory, INVENTORY, null);
    changeTreeOwner();
    Path target = Files.writeString(callerDirectory.resolve("target"), "content");
    Files.createSymbolicLink(directory.resolve("change.lock"), target);
    Files.createSymbolicLink(directory.resolve("clients/console-5.revoked"), target);

    deployment.getClientRegistry().recordRevocation(CLIENT, 1);
    assertThatIOException()
        .isThrownBy(() -> DirectoryLock.acquireForChange(directory, line -> {}).close());

    assertThat(target).hasContent("content");
    assertThat(Files.getOwner(target)).isEqualTo(Files.getOwner(callerDirectory));
  }

  private void changeTreeOwner() throws IOException {
    if (FileTrees.isRoot()) {
      for (Path path : FileTrees.listTree(directory)) {
        Files.setAttribute(path, "unix:uid", OTHER_USER_ID);
      }
    }
  }
}
