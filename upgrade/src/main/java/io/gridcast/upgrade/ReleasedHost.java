package io.gridcast.upgrade;

import io.gridcast.deployment.files.FileTrees;
import io.gridcast.replica.storage.file.NodeFile;
import io.gridcast.wormhole.api.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The state directory of a host of release 0.1.0, or a copy of one. The upgrade moves the release's
 * files to subdirectories, so another host's upgrade, or a repeated one, still finds them.
 */
record ReleasedHost(Path stateDirectory) {
  private static final String ARCHIVE_NAME = "0.1.0";
  private static final String IMAGE_FILE = "image";
  private static final List<String> LOG_FILES =
      List.of("segment-0", "segment-1", "snapshot", "fork-v1");

  Path getLogDirectory() {
    return isArchived() ? getLogArchive() : stateDirectory.resolve("wormhole");
  }

  boolean isArchived() {
    return Files.exists(getLogArchive().resolve(IMAGE_FILE));
  }

  /** Returns the image that the bundle named before the upgrade. */
  Digest readArchivedImage() throws IOException {
    return Digest.parseHex(Files.readString(getLogArchive().resolve(IMAGE_FILE)));
  }

  /**
   * Returns the files of the group's replica and of its predecessor. A replica may have planted
   * links.
   */
  List<Path> listReplicaFiles(int group, String namePrefix) throws IOException {
    Pattern pattern =
        Pattern.compile(
            "(%s/)?(group-%d|previous/group-%<d-\\d+)/%s[^/]*"
                .formatted(ARCHIVE_NAME, group, namePrefix));
    Path root = stateDirectory.resolve("replicas");
    if (!Files.exists(root)) {
      return List.of();
    }
    Path realRoot = root.toRealPath();
    try (Stream<Path> files =
        Files.find(
            realRoot,
            4,
            (file, attributes) ->
                attributes.isRegularFile()
                    && pattern.matcher(realRoot.relativize(file).toString()).matches())) {
      return files.sorted().toList();
    }
  }

  /** Copies the cell log, which from then on is read from the copy. */
  void archiveLog(Digest image) throws IOException {
    if (!isArchived()) {
      FileTrees.createPrivateDirectory(getLogArchive());
      for (String name : LOG_FILES) {
        Path file = getLogArchive().resolveSibling(name);
        if (Files.exists(file)) {
          FileTrees.syncPath(
              Files.copy(file, getLogArchive().resolve(name), StandardCopyOption.REPLACE_EXISTING));
        }
      }
      FileTrees.writePrivateFile(getLogArchive().resolve(IMAGE_FILE), image.toString());
      FileTrees.syncPath(stateDirectory.resolve("wormhole"));
    }
  }

  /** Returns whether the host has a cell log other than the archived one. */
  boolean hasNewerLog() throws IOException {
    for (String name : LOG_FILES.subList(0, 2)) {
      Path file = getLogArchive().resolveSibling(name);
      Path copy = getLogArchive().resolve(name);
      if (Files.exists(file) && (!Files.exists(copy) || Files.mismatch(file, copy) >= 0)) {
        return true;
      }
    }
    return false;
  }

  void deleteLog() throws IOException {
    for (String name : LOG_FILES) {
      Files.deleteIfExists(getLogArchive().resolveSibling(name));
    }
  }

  /** Returns the replica's new directory, which shares {@code state.dat} with the archived one. */
  Path archiveReplica(int group) throws IOException {
    Path archive =
        FileTrees.createPrivateDirectory(stateDirectory.resolve("replicas").resolve(ARCHIVE_NAME));
    String groupName = "group-" + group;
    for (String name : List.of(groupName, "previous")) {
      if (!Files.exists(archive.resolve(name))) {
        Files.move(
            Files.createDirectories(archive.resolveSibling(name)),
            archive.resolve(name),
            StandardCopyOption.ATOMIC_MOVE);
      }
    }
    Path directory = Files.createDirectories(archive.resolveSibling(groupName));
    Path stateFile = archive.resolve(groupName).resolve(NodeFile.FILE_NAME);
    if (Files.isRegularFile(stateFile, LinkOption.NOFOLLOW_LINKS)
        && !Files.exists(directory.resolve(NodeFile.FILE_NAME))) {
      Files.createLink(directory.resolve(NodeFile.FILE_NAME), stateFile);
    }
    FileTrees.syncPath(archive);
    FileTrees.syncPath(stateDirectory.resolve("replicas"));
    return directory;
  }

  private Path getLogArchive() {
    return stateDirectory.resolve("wormhole").resolve(ARCHIVE_NAME);
  }
}
