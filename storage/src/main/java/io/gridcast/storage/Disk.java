package io.gridcast.storage;

import java.util.List;

/**
 * A flat directory of files. A power failure may lose or tear any write since the file's last
 * {@link DiskFile#sync}, and any creation or deletion since the last {@link #syncDirectory}.
 * Methods are thread-safe and throw {@link java.io.UncheckedIOException} on failure.
 */
public interface Disk {
  /** Returns the names of the regular files, sorted. */
  List<String> listFiles();

  /** Opens the file, and creates it empty if it does not exist. */
  DiskFile openFile(String name);

  /** Deletes the file if it exists. */
  void deleteFile(String name);

  /** Blocks until all creations and deletions are durable. */
  void syncDirectory();

  /** Returns whether the wormhole's flush makes a direct overwrite of synced blocks durable. */
  default boolean hasSharedFlush() {
    return false;
  }
}
