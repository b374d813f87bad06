package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.upgrade.Upgrade;
import io.gridcast.upgrade.UpgradeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The offline conversion of an earlier release's data. */
@Command(
    name = "upgrade",
    description = {
      "Convert a stopped host, a dev directory or an administrator's directory from an earlier release.",
      "Before release 0.4.0, convert the administrator's directory first: each host needs its placement.",
      "It can be repeated, and keeps the release's files in subdirectories that are named after it."
    })
public final class UpgradeCommand extends OperatorCommand {
  @Mixin private DeploymentOption deployment = new DeploymentOption();

  @Option(
      names = "--application",
      paramLabel = "JAR",
      description =
          "Replaces a modified grid application. Build it with the new gridcast-grid-application.jar.")
  private @Nullable Path gridApplication;

  @Option(
      names = "--shards",
      paramLabel = "S",
      description =
          "For an administrator's or a dev directory: the shards of each cell. Default: as for `init`.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--accept-replay",
      description =
          "Before release 0.4.0: apply your own application's last messages again. Their results must depend on nothing of the host.")
  private boolean acceptsReplay;

  @Option(
      names = "--undo",
      description =
          "Return a host or a dev directory to its earlier release, before its first start.")
  private boolean isUndo;

  @Parameters(
      paramLabel = "STATE",
      description = "For a host: copies of the state directories of its cell's other hosts.")
  private List<Path> stateDirectories = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = deployment.getDirectory();
    if (isUndo) {
      Upgrade.undoUpgrade(listHostsWithData(directory), this::printLine);
      return 0;
    }
    printLine(
        upgradeDirectory(directory) ? "upgraded " + directory : directory + " needs no upgrade");
    return 0;
  }

  private static List<HostBundle> listHostsWithData(Path directory) throws IOException {
    if (HostBundle.isBundle(directory)) {
      return List.of(HostBundle.open(directory));
    }
    Deployment opened = Deployment.open(directory);
    if (!opened.isDevelopment()) {
      throw new ConfigurationException(
          "directory=" + directory + " serves both releases; use --undo on the hosts");
    }
    return opened.getHostBundles();
  }

  @SuppressWarnings("try") // The locks are only held.
  private boolean upgradeDirectory(Path directory) throws IOException, InterruptedException {
    if (shardCount != null && shardCount < 1) {
      throw new ConfigurationException("--shards=" + shardCount + ": expected at least 1");
    }
    UpgradeOptions options =
        new UpgradeOptions(
            System.getenv(),
            gridApplication,
            Objects.requireNonNullElse(shardCount, 0),
            acceptsReplay,
            this::printNote);
    if (HostBundle.isBundle(directory)) {
      if (shardCount != null) {
        throw new ConfigurationException(
            "directory="
                + directory
                + " is a host bundle; use --shards on the administrator's directory");
      }
      return Upgrade.upgradeHost(HostBundle.open(directory), stateDirectories, options);
    }
    Deployment.open(directory); // Refuses any other directory first.
    if (!stateDirectories.isEmpty()) {
      throw new ConfigurationException(
          "directory=" + directory + " is not a host bundle, so it takes no STATE");
    }
    try (DirectoryLock changeLock = deployment.lockDeployment(this::printNote);
        DirectoryLock lock = DirectoryLock.acquire(directory)) {
      return Upgrade.upgradeDeployment(Deployment.open(directory), options);
    }
  }
}
