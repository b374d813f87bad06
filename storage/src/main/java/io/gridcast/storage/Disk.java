package io.gridcast.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A flat directory of files. A power failure may lose or tear any write since the file's last
 * {@link DiskFile#sync}, and any creation, renaming or deletion since the last {@link
 * #syncDirectory}. Methods are thread-safe and throw {@link java.io.UncheckedIOException} on
 * failure.
 */
public interface Disk {
  /** Returns the names of the regular files, sorted. */
  List<String> listFiles();

  /** Opens the file, and creates it empty if it does not exist. */
  DiskFile openFile(String name);

  /** Opens the file without the means to write it. Returns null unless it is a regular file. */
  @Nullable DiskFile openImmutableFile(String name);

  /** Renames a file, which may be open, and replaces any file that has {@code newName}. */
  void renameFile(String name, String newName);

  /** Deletes the file if it exists. */
  void deleteFile(String name);

  /** Blocks until all creations, renamings and deletions are durable. */
  void syncDirectory();
}
