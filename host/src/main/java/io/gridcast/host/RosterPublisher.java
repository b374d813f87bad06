package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.RosterStore;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.replica.process.RosterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Gives the host's replicas the rosters of its bundle, to which an operator can add at any time.
 */
final class RosterPublisher {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private record FileVersion(Path file, FileTime modifiedTime, long size) {}

  /** {@code target} changes if {@link GeneratedFiles} restores the content of the host's start. */
  private record Publication(List<FileVersion> sources, FileVersion target) {}

  private final Supplier<HostBundle> bundleSource;
  private final Map<Integer, Publication> publications = new HashMap<>();

  RosterPublisher(Supplier<HostBundle> bundleSource) {
    this.bundleSource = bundleSource;
  }

  /** Writes the file of each group whose roster has changed. */
  void publishRosters() throws IOException {
    HostBundle bundle = bundleSource.get();
    IOException failure = null;
    for (int group : bundle.getGroups()) {
      try {
        publishRoster(bundle, group);
      } catch (IOException e) {
        failure = e; // One group's unreadable file must not hold back the others' revocations.
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void publishRoster(HostBundle bundle, int group) throws IOException {
    RosterStore store = RosterStore.open(bundle, group);
    Path target =
        HostConfigurator.getReplicaConfigDirectory(bundle).resolve(RosterFile.getFileName(group));
    List<FileVersion> sources = new ArrayList<>();
    for (Path file : store.listFiles()) {
      sources.add(readVersion(file));
    }
    if (Files.notExists(target)
        || !new Publication(sources, readVersion(target)).equals(publications.get(group))) {
      Path temporary =
          Files.write(Path.of(target + ".tmp"), RosterFile.encodeUpdates(store.readUpdates()));
      FileTrees.makeReadable(temporary);
      Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
      publications.put(group, new Publication(sources, readVersion(target)));
    }
  }

  private static FileVersion readVersion(Path file) throws IOException {
    return new FileVersion(file, Files.getLastModifiedTime(file), Files.size(file));
  }
}
