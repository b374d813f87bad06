package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.replica.process.RosterExporter;
import io.gridcast.upgrade.tree.StateFile;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The state directory of a host of an earlier release, or a copy of one. The upgrade keeps the
 * release's files in subdirectories, so another host's upgrade, or a repeated one, still finds
 * them.
 */
record ReleasedHost(Release release, Path stateDirectory, int slot) {
  static final String WATERMARK_FILE = "watermark";

  private static final String CLOCK_FILE = "clock-v1";
  private static final String IMAGE_FILE = "image";
  private static final String MOVED_PREFIX = "moved";

  /** Tells a staged directory from one of release 0.4.0, which has the same name. */
  private static final String STAGING_MARKER = "upgraded";

  private static final String ROSTER_FILE = "applied.roster";
  private static final String REPLICA_DIRECTORIES = "(group|shard)-\\d+(_1)?|previous";
  private static final String STAGED_FILES =
      "state-[0-9a-z]+-\\p{XDigit}+|applied-\\d+\\.roster|newest\\.placement|" + STAGING_MARKER;

  /** Without its clock file the cell begins an epoch, which expires the pending commands. */
  private static final List<String> LOG_FILES =
      List.of(
          "segment-0",
          "segment-1",
          "snapshot",
          "fork-v1",
          "generation",
          CLOCK_FILE,
          WATERMARK_FILE);

  /** Returns the release's file from the live cell log if that is its latest, else the archived. */
  byte[] readLogFile(String name) throws IOException {
    return readIfExists(hasUnarchivedLog() ? getLiveFile(name) : getLogArchive().resolve(name));
  }

  /** Returns whether the live segments, if there are any, have the release's format. */
  boolean hasLiveLog() throws IOException {
    for (String name : LOG_FILES.subList(0, 2)) {
      if (Files.exists(getLiveFile(name))
          && ReleasedSegments.hasFormat(getLiveFile(name), release)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a later release has written a cell log here, or has applied records. Call it
   * only without {@link #hasLiveLog}.
   */
  boolean isSuperseded() throws IOException {
    return getLiveFile("segment-0").toFile().length() > 0
        || getLiveFile("segment-1").toFile().length() > 0
        || (isArchived() && hasLaterRecord());
  }

  boolean isArchived() {
    return Files.exists(getLogArchive().resolve(IMAGE_FILE));
  }

  /** Returns the image that the bundle named before the upgrade. */
  Digest readArchivedImage() throws IOException {
    return Digest.parseHex(Files.readString(getLogArchive().resolve(IMAGE_FILE)));
  }

  /**
   * Returns the files of the replicas of a group or, from release 0.4.0, of a shard, and of their
   * predecessors. A replica may have planted links.
   */
  List<Path> listReplicaFiles(int group, String namePrefix) throws IOException {
    Pattern pattern =
        Pattern.compile(
            "(%s/(%s\\d+/)?)?(%s-%d(_1)?|previous/group-%<d-\\d+)/%s[^/]*"
                .formatted(
                    release,
                    MOVED_PREFIX,
                    release.hasShards() ? "shard" : "group",
                    group,
                    namePrefix));
    if (!Files.exists(getReplicasDirectory())) {
      return List.of();
    }
    Path realRoot = getReplicasDirectory().toRealPath();
    try (Stream<Path> files =
        Files.find(
            realRoot,
            5,
            (file, attributes) ->
                attributes.isRegularFile()
                    && pattern.matcher(realRoot.relativize(file).toString()).matches())) {
      return files.sorted().toList();
    }
  }

  static List<Path> listStateFiles(List<ReleasedHost> hosts, int group) throws IOException {
    List<Path> files = new ArrayList<>();
    for (ReleasedHost host : hosts) {
      files.addAll(host.listReplicaFiles(group, StateFile.FILE_NAME));
    }
    return files.stream().filter(file -> file.endsWith(StateFile.FILE_NAME)).toList();
  }

  /** Returns a path on the replicas' disk for the group's temporary files. */
  Path prepareScratchPath(int group) throws IOException {
    FileTrees.createPrivateDirectory(getReplicasDirectory());
    return getStagingDirectory().resolve("scratch-" + group);
  }

  /** Copies the cell log. It replaces an earlier copy if the release has served since. */
  void archiveLog(Digest image) throws IOException {
    if (hasUnarchivedLog() || !isArchived()) {
      Files.deleteIfExists(getLogArchive().resolve(IMAGE_FILE));
      FileTrees.syncPath(FileTrees.createPrivateDirectory(getLogArchive()));
      for (String name : LOG_FILES) {
        Files.deleteIfExists(getLogArchive().resolve(name));
        if (Files.exists(getLiveFile(name))) {
          FileTrees.syncPath(Files.copy(getLiveFile(name), getLogArchive().resolve(name)));
        }
      }
      FileTrees.syncPath(getLogArchive());
      FileTrees.writePrivateFile(getLogArchive().resolve(IMAGE_FILE), image.toString());
      FileTrees.syncPath(stateDirectory.resolve("wormhole"));
    }
  }

  /**
   * Returns a new directory for the shard, with each group's roster from this host's most complete
   * replica. The release's own directories stay as they are, so it can still start.
   */
  Path stageReplica(Placement.Shard shard) throws IOException {
    Path directory = Files.createDirectories(getStagedDirectory(shard));
    for (int group : shard.groups()) {
      Optional<Path> roster =
          listStateFiles(List.of(this), group).stream()
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .map(file -> file.resolveSibling(ROSTER_FILE))
              .filter(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS));
      if (roster.isPresent()) {
        Files.createLink(directory.resolve(RosterExporter.getFileName(group)), roster.get());
      }
    }
    FileTrees.syncPath(directory);
    return directory;
  }

  /**
   * Returns a new directory for a shard of release 0.4.0, with links to this host's files of it.
   * They are immutable, so the release can still start.
   */
  Path stageShard(Placement.Shard shard) throws IOException {
    Path directory = Files.createDirectories(getStagedDirectory(shard));
    Files.createFile(directory.resolve(STAGING_MARKER));
    List<Path> files = new ArrayList<>(listReplicaFiles(shard.id(), ""));
    files.sort(Comparator.comparingLong(file -> -file.toFile().lastModified()));
    for (Path file : files) {
      Path link = directory.resolve(file.getFileName());
      if (file.getFileName().toString().matches(STAGED_FILES) && !Files.exists(link)) {
        Files.createLink(link, file);
      }
    }
    FileTrees.syncPath(directory);
    return directory;
  }

  /** Also frees the space of those that an interrupted upgrade has installed. */
  void deleteStagedReplicas() throws IOException {
    FileTrees.deleteTree(getStagingDirectory());
    if (isArchived() && !hasLiveLog()) {
      for (Path path : FileTrees.listDirectory(getReplicasDirectory())) {
        if (isStagedReplica(path)) {
          FileTrees.deleteTree(path);
        }
      }
    }
  }

  /** Deletes the live cell log, and replaces all replicas' directories with the staged ones. */
  void installReplicas(List<Placement.Shard> shards) throws IOException {
    deleteLiveLog();
    Path archive = FileTrees.createPrivateDirectory(getReplicaArchive());
    Path moved = Files.createTempDirectory(archive, MOVED_PREFIX);
    for (Path path : FileTrees.listDirectory(getReplicasDirectory())) {
      if (path.getFileName().toString().matches(REPLICA_DIRECTORIES)) {
        Files.move(path, moved.resolve(path.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    for (Placement.Shard shard : shards) {
      Path path = getStagedDirectory(shard);
      Files.move(
          path, getReplicasDirectory().resolve(path.getFileName()), StandardCopyOption.ATOMIC_MOVE);
    }
    FileTrees.deleteTree(getStagingDirectory());
    for (Path directory : List.of(moved, archive, getReplicasDirectory())) {
      FileTrees.syncPath(directory);
    }
  }

  /** Returns whether an upgrade has begun, and neither release has stored a record since. */
  boolean canUndoUpgrade() throws IOException {
    return isArchived()
        && !hasUnarchivedLog()
        && !hasLaterRecord()
        && !differsFromArchive(CLOCK_FILE);
  }

  /** Reverses {@link #installReplicas}. It can be repeated after a crash. */
  void undoUpgrade() throws IOException {
    deleteLiveLog();
    deleteStagedReplicas();
    List<Path> archives = new ArrayList<>(FileTrees.listDirectory(getReplicaArchive()));
    archives.sort(Comparator.comparingLong(archive -> -archive.toFile().lastModified()));
    for (Path archive : archives) {
      for (Path path : FileTrees.listDirectory(archive)) {
        Path target = getReplicasDirectory().resolve(path.getFileName());
        if (!isStagedReplica(path) && !Files.exists(target)) {
          Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
        }
      }
    }
    FileTrees.syncPath(FileTrees.createPrivateDirectory(getReplicasDirectory()));
    for (int index = LOG_FILES.size() - 1; index >= 0; index--) { // The segments come last.
      Path copy = getLogArchive().resolve(LOG_FILES.get(index));
      if (Files.exists(copy)) {
        FileTrees.writePrivateFile(getLiveFile(LOG_FILES.get(index)), Files.readAllBytes(copy));
      }
    }
  }

  /** A replica that has run has further files. */
  private boolean isStagedReplica(Path directory) throws IOException {
    return directory.getFileName().toString().startsWith("shard-")
        && (!release.hasShards() || Files.exists(directory.resolve(STAGING_MARKER)))
        && FileTrees.listDirectory(directory).stream()
            .allMatch(file -> file.getFileName().toString().matches(STAGED_FILES));
  }

  private void deleteLiveLog() throws IOException {
    for (Path file : FileTrees.listDirectory(getWatermarkDirectory())) {
      Files.delete(file);
      FileTrees.syncPath(getWatermarkDirectory());
    }
    for (String name : LOG_FILES) {
      Files.deleteIfExists(getLiveFile(name));
    }
    FileTrees.syncPath(stateDirectory.resolve("wormhole"));
  }

  /** A live log that only lacks files of its archive is one that an upgrade had begun to delete. */
  private boolean hasUnarchivedLog() throws IOException {
    return hasLiveLog()
        && (!isArchived() || differsFromArchive("segment-0") || differsFromArchive("segment-1"));
  }

  /** Returns whether the replicas' disk shows a record that the archived log lacks. */
  private boolean hasLaterRecord() throws IOException {
    return differsFromArchive(WATERMARK_FILE)
        || !FileTrees.listDirectory(getWatermarkDirectory()).isEmpty();
  }

  /** Where the running release keeps what replaces the watermark. */
  private Path getWatermarkDirectory() {
    return getReplicasDirectory().resolve("wormhole");
  }

  private boolean differsFromArchive(String name) throws IOException {
    Path copy = getLogArchive().resolve(name);
    return Files.exists(getLiveFile(name))
        && (!Files.exists(copy) || Files.mismatch(getLiveFile(name), copy) >= 0);
  }

  private Path getLiveFile(String name) {
    return stateDirectory
        .resolve(name.equals(WATERMARK_FILE) ? "replicas" : "wormhole")
        .resolve(name);
  }

  private Path getReplicasDirectory() {
    return stateDirectory.resolve("replicas");
  }

  private Path getLogArchive() {
    return stateDirectory.resolve("wormhole").resolve(release.toString());
  }

  private Path getReplicaArchive() {
    return getReplicasDirectory().resolve(release.toString());
  }

  private Path getStagingDirectory() {
    return getReplicaArchive().resolve("staging");
  }

  private Path getStagedDirectory(Placement.Shard shard) {
    return getStagingDirectory().resolve(new ReplicaEndpoint(shard.id(), 0).getDirectoryName());
  }

  private static byte[] readIfExists(Path file) throws IOException {
    return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
  }
}
