package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.client.ClientBundle;
import io.gridcast.provisioning.backup.Backup;
import io.gridcast.provisioning.bundle.Provisioner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
      "Repeating it on the same path fetches only new files. Needs an administrator's bundle."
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
  public Integer call() throws IOException {
    ClientBundle administrator = directory.getClientBundle(Provisioner.ADMINISTRATOR);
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
}
