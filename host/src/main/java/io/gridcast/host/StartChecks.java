package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Waiver;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The guards that an operator sets up, and that {@code start} can only check. */
public final class StartChecks {
  private StartChecks() {}

  /** Throws {@link ConfigurationException} with each failed check that the inventory requires. */
  public static void checkHost(HostBundle bundle, Isolation isolation) throws IOException {
    List<String> failures = new ArrayList<>();
    for (Waiver waiver : Waiver.values()) {
      if (bundle.inventory().isolation().waivers().contains(waiver)) {
        continue;
      }
      Optional<String> failure =
          switch (waiver) {
            case ASSUME_DURABLE_SYNCS -> SyncDurability.findHostFailure(bundle);
            case ALLOW_SHARED_LOG_DISK -> findSharedLogDisk(bundle);
            case ASSUME_FIREWALL -> FirewallCheck.findFailure(bundle, isolation);
          };
      failure.ifPresent(
          cause ->
              failures.add(
                  "%s, or set %s = true in the inventory's [isolation]"
                      .formatted(cause, waiver.getKey())));
    }
    if (!failures.isEmpty()) {
      throw new ConfigurationException("refusing to start: " + String.join("; also ", failures));
    }
  }

  /** Returns {@code roots}, and the replicas' directories, each of which may be a mount point. */
  static List<Path> listDirectories(HostBundle bundle, List<Path> roots) throws IOException {
    List<Path> directories = new ArrayList<>(roots);
    directories.addAll(FileTrees.listDirectory(bundle.getReplicasDirectory()));
    return directories;
  }

  /** Returns {@code directory}, or the ancestor on whose file system it will be created. */
  static Path getExistingDirectory(Path directory) {
    Path existing = directory.toAbsolutePath();
    while (!Files.isDirectory(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    return existing;
  }

  private static Optional<String> findSharedLogDisk(HostBundle bundle) throws IOException {
    if (!bundle.runsWormhole() || !bundle.runsReplicas()) {
      return Optional.empty();
    }
    Path logDirectory = bundle.getWormholeDataDirectory();
    Object logVolume = identifyVolume(logDirectory);
    for (Path directory : listDirectories(bundle, List.of(bundle.getReplicasDirectory()))) {
      if (identifyVolume(directory).equals(logVolume)) {
        return Optional.of(
            ("a replica can fill the cell log's file system, since directory=%s shares it with"
                    + " directory=%s. Mount another file system on the first")
                .formatted(logDirectory, directory));
      }
    }
    return Optional.empty();
  }

  /** Btrfs subvolumes and ZFS datasets share their free space, but not their device numbers. */
  private static Object identifyVolume(Path directory) throws IOException {
    Path existing = getExistingDirectory(directory);
    String source = Files.getFileStore(existing).name();
    return switch (Files.getFileStore(existing).type()) {
      case "btrfs" -> source;
      case "zfs" -> source.split("/", -1)[0];
      default -> Files.getAttribute(existing, "unix:dev");
    };
  }
}
