package io.gridcast.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.process.SyncMarker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Runs a wormhole as a user of its own, which sees the system's files and its own directories, but
 * no replica's and no image. See wormhole.sh.
 */
final class WormholeSandbox {
  /** With the wormhole's own check, a deleted cell log is back within 3 s. */
  static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private static final String SCRIPT_NAME = "wormhole.sh";
  private static final String REMOUNT_SCRIPT =
      "umount --no-mtab --no-canonicalize --lazy \"$2\"; mount --no-mtab --rbind \"$1\" \"$2\"";

  private final HostBundle bundle;
  private final WormholeConfig config;
  private final int userId;

  /** The last is the working directory. */
  private final List<Path> directories;

  WormholeSandbox(HostBundle bundle, WormholeConfig config) throws IOException {
    this.bundle = bundle;
    this.config = config;
    // The replicas have the IDs before it, and the host has more ports than endpoints.
    userId = Isolation.getFirstUserId(bundle) + bundle.listEndpoints().size();
    directories =
        List.of(
                config.dataDirectory(),
                config.watermarkDirectory(),
                Objects.requireNonNull(config.keyFile().getParent()),
                bundle.getWormholeRunDirectory(),
                config.sockets().runDirectory(),
                config.logDirectory())
            .stream()
            .distinct()
            .toList();
    Isolation.installScript(bundle.getRunDirectory(), SCRIPT_NAME);
  }

  /** Gives the wormhole's user its files, which root may have formatted, restored or written. */
  void prepareFiles() throws IOException {
    for (Path directory : directories) {
      prepareDirectory(directory);
    }
    for (byte[] controlKey : WormholeKeys.read(config.keyFile()).controlKeys()) {
      changeOwner(SyncMarker.getFile(controlKey, bundle.getSlot()));
    }
  }

  List<String> createCommand(LaunchOptions options, Path configFile) throws IOException {
    List<String> classPath = JavaCommands.listWormholeClassPath(options);
    List<String> command = new ArrayList<>(List.of("unshare", "--mount", "bash"));
    command.add(bundle.getRunDirectory().resolve(SCRIPT_NAME).toString());
    command.add(Files.createDirectories(bundle.getSandboxRoot()).toString());
    command.add(Integer.toString(userId));
    command.add(JavaCommands.JAVA_HOME.toString());
    command.add(String.join(File.pathSeparator, classPath));
    directories.forEach(directory -> command.add(directory.toString()));
    command.add("--");
    List<String> copies =
        IntStream.range(0, classPath.size()).mapToObj(index -> "/classes/" + index).toList();
    command.addAll(JavaCommands.createWormholeCommand(options, copies, configFile));
    return command;
  }

  /**
   * Mounts each directory again that was deleted or replaced under {@code wormhole}, which can then
   * restore its open files there. They may be the last copy of the cell log.
   */
  void restoreDirectories(ProcessHandle wormhole) throws IOException {
    for (Path directory : directories) {
      Path mountPoint = Path.of("/proc/" + wormhole.pid() + "/root", directory.toString());
      if (Files.exists(mountPoint)
          && !(Files.exists(directory) && Files.isSameFile(directory, mountPoint))) {
        prepareDirectory(directory);
        Optional<String> failure =
            ChildProcesses.findFailure(
                List.of(
                    "nsenter",
                    "--mount",
                    "--target=" + wormhole.pid(),
                    "sh",
                    "-c",
                    REMOUNT_SCRIPT,
                    "remount",
                    directory.toString(),
                    bundle.getSandboxRoot() + directory.toString()));
        if (failure.isPresent() && wormhole.isAlive()) {
          throw new IOException("cannot mount directory=" + directory + ": " + failure.get());
        }
      }
    }
  }

  /** The wormhole cannot sync the parents, which it does not see. */
  private void prepareDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      FileTrees.createPrivateDirectory(bundle.getStateDirectory());
      FileTrees.createPrivateDirectory(directory);
    }
    Path realDirectory = directory.toRealPath();
    changeOwners(realDirectory);
    FileTrees.syncPath(realDirectory.resolve(".."));
    FileTrees.syncPath(bundle.getStateDirectory());
    FileTrees.syncPath(bundle.directory());
  }

  private void changeOwners(Path path) throws IOException {
    if (!String.valueOf(path.getFileName()).startsWith("shard-")) { // A replica's output.
      changeOwner(path);
    }
    if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
      for (Path entry : FileTrees.listDirectory(path)) {
        changeOwners(entry);
      }
    }
  }

  /** A change makes the wormhole take the file for a copy, and so distrust its saved clock. */
  private void changeOwner(Path path) throws IOException {
    try {
      if (!Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS).equals(userId)) {
        Files.setAttribute(path, "unix:uid", userId, NOFOLLOW_LINKS);
      }
    } catch (NoSuchFileException ignored) {
      // The wormhole creates it.
    }
  }
}
