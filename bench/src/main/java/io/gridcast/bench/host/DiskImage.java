package io.gridcast.bench.host;

import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The content that a disk fault leaves in some directories: nothing, or an earlier copy. */
final class DiskImage {
  private final Path scratchDirectory;

  /** {@code scratchDirectory} must be on the file system of the directories, for renaming. */
  DiskImage(Path scratchDirectory) {
    this.scratchDirectory = scratchDirectory;
  }

  /** Copies a directory that is in use, so a file may vanish meanwhile; cp then omits it. */
  void saveCopy(Path directory) throws IOException, InterruptedException {
    Path copy = Files.createDirectories(getPath("copy", directory));
    new ProcessBuilder("cp", "-a", directory + "/.", copy.toString())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }

  /**
   * Replaces the entries of {@code directory} with those that were saved, if any, by renaming.
   *
   * @param expectsCopy whether an empty result means that the fault failed
   * @return a description, or nothing if there was nothing to remove or to restore
   */
  Optional<String> replaceContent(Path directory, boolean expectsCopy) throws IOException {
    int removedCount =
        moveEntries(directory, Files.createDirectories(getPath("removed", directory)));
    int restoredCount = moveEntries(getPath("copy", directory), directory);
    return (expectsCopy ? restoredCount : removedCount) == 0
        ? Optional.empty()
        : Optional.of(
            "removed "
                + removedCount
                + " and restored "
                + restoredCount
                + " entries of "
                + directory.getFileName());
  }

  void deleteScratch() throws IOException {
    FileTrees.deleteTree(scratchDirectory);
  }

  /** Both endpoints of a shard share a copy, since a rebuild may precede the fault. */
  private Path getPath(String purpose, Path directory) {
    return scratchDirectory
        .resolve(purpose)
        .resolve(directory.getFileName().toString().replaceFirst("_1$", ""));
  }

  private static int moveEntries(Path source, Path target) throws IOException {
    List<Path> entries = FileTrees.listDirectory(source);
    for (Path entry : entries) {
      Files.move(entry, target.resolve(entry.getFileName()));
    }
    return entries.size();
  }
}
