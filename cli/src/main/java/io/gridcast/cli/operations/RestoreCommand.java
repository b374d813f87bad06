package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.client.ClientBundle;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.provisioning.backup.Restore;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Restores a backup. */
@Command(
    name = "restore",
    description = {
      "Load a backup into the empty groups of a running deployment, with the same keys or new ones.",
      "It is safe to repeat. Needs an administrator's bundle."
    })
public final class RestoreCommand extends OperatorCommand {
  @Mixin private DeploymentOption directory = new DeploymentOption();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PATH",
      description = "The directory that `backup` wrote.")
  private Path backupDirectory = Path.of("");

  @Option(
      names = "--groups",
      split = ",",
      paramLabel = "G",
      description = "The groups to restore. Default: all of the backup.")
  private List<Integer> requestedGroups = new ArrayList<>();

  @Option(
      names = "--digest",
      paramLabel = "HEX",
      description =
          "Refuse the backup unless it has this digest, which `backup` printed. Needed after a change of keys.")
  private @Nullable String expectedDigest;

  @Option(
      names = "--accept-unverified",
      description = "Restore without a digest or a valid signature, although it may be forged.")
  private boolean acceptsUnverified;

  @Option(
      names = "--same-extension",
      description =
          "For a backup of release 0.4.0: the groups run the extension that it had, or none if it had none.")
  private boolean hasSameExtension;

  @Option(
      names = "--change-application",
      description = "Restore although the groups run another version or extension than the backup.")
  private boolean changesApplication;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Restore restore = new Restore(backupDirectory);
    int groupCount = restore.selectGroups(requestedGroups);
    String digest = restore.getIndex().computeDigest().toString();
    if (expectedDigest != null && !expectedDigest.strip().equalsIgnoreCase(digest)) {
      throw new IOException("the backup has digest=" + digest + ", expected " + expectedDigest);
    }
    ClientBundle administrator = directory.getClientBundle(Provisioner.ADMINISTRATOR);
    if (expectedDigest == null && !acceptsUnverified) {
      restore.checkSignature(administrator);
    }
    if (hasSameExtension) {
      restore.confirmExtension();
    }
    List<Integer> groups =
        requestedGroups.isEmpty()
            ? restore.getIndex().snapshots().stream().map(GroupSnapshot::group).toList()
            : requestedGroups;
    int knownGroupCount = administrator.groups().size();
    // An old copy would otherwise advise adding groups that exist.
    if (Deployment.isDeployment(directory.getDirectory())
        && groups.stream().anyMatch(group -> group >= knownGroupCount)) {
      administrator = directory.renewAdministratorBundle(this::printNote);
    }
    int restoredCount = restore.restoreGroups(administrator, changesApplication, this::printNote);
    restore.retireLostCells(
        administrator,
        Deployment.isDeployment(directory.getDirectory())
            ? directory.openDeployment().getInventory()
            : null);
    printFormatted(
        "restored groups=%d already_restored=%d digest=%s",
        restoredCount, groupCount - restoredCount, digest);
    return 0;
  }
}
