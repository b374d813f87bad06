package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.client.ClientBundle;
import io.gridcast.provisioning.backup.Backup;
import io.gridcast.provisioning.backup.BackupCoverage;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Backs running groups up. */
@Command(
    name = "backup",
    description = {
      "Copy the groups' committed state into a private directory, while they serve.",
      "Repeating it on the same path fetches only new files. Needs an administrator's bundle, or that of `client add --backup`."
    })
public final class BackupCommand extends OperatorCommand {
  @Mixin private DeploymentOption directory = new DeploymentOption();

  @Option(
      names = "--out",
      required = true,
      paramLabel = "PATH",
      description = "A new or empty directory, or an earlier backup.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--groups",
      split = ",",
      paramLabel = "G",
      description = "The groups to back up. Default: all.")
  private List<Integer> requestedGroups = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientBundle administrator = fetchAdministratorBundle();
    Set<Integer> groups = new TreeSet<>(requestedGroups);
    if (groups.isEmpty()) {
      administrator.groups().forEach(access -> groups.add(access.getGroup()));
    }
    Backup backup = Backup.writeBackup(administrator, groups, outputDirectory, this::printNote);
    printFormatted(
        "backed up groups=%d state_bytes=%d fetched_bytes=%d digest=%s",
        groups.size(), backup.stateBytes(), backup.fetchedBytes(), backup.index().computeDigest());
    return 0;
  }

  /** Returns a bundle with all selected groups. It changes the directory only if that lacks one. */
  private ClientBundle fetchAdministratorBundle() throws IOException, InterruptedException {
    Path path = directory.getDirectory();
    boolean isReadOnly =
        Files.isRegularFile(path)
            && ClientBundle.read(path).getClient().equals(Provisioner.BACKUP_CLIENT);
    ClientBundle bundle =
        directory.getClientBundle(
            isReadOnly ? Provisioner.BACKUP_CLIENT : Provisioner.ADMINISTRATOR);
    try {
      Optional<String> missing = findMissingGroups(bundle);
      if (missing.isEmpty()) {
        return bundle;
      }
      throw new IOException(
          ("bundle=%s lacks %s; run `gridcast client %s` in the administrator's directory, and"
                  + " copy clients/%s.bundle again. If a `group add` has failed in an"
                  + " empty cell, first repeat it, or list the groups with --groups")
              .formatted(
                  path,
                  missing.get(),
                  isReadOnly ? "rotate --backup" : "list",
                  bundle.getClient()));
    } catch (IOException e) {
      // A directory can repair that, and also a group that an interrupted command has not sent.
      if (!Deployment.isDeployment(path)) {
        throw e;
      }
    }
    return directory.renewAdministratorBundle(this::printNote);
  }

  private Optional<String> findMissingGroups(ClientBundle bundle) throws IOException {
    if (requestedGroups.isEmpty()) {
      return BackupCoverage.findMissingGroups(bundle);
    }
    Set<Integer> groups = new TreeSet<>(requestedGroups);
    bundle.groups().forEach(access -> groups.remove(access.getGroup()));
    return groups.isEmpty() ? Optional.empty() : Optional.of("groups=" + groups);
  }
}
