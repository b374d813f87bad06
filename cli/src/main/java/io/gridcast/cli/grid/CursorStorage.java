package io.gridcast.cli.grid;

import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file operations of both kinds of cursor file. */
final class CursorStorage {
  private CursorStorage() {}

  /** Returns whether {@code file} is absent or empty. Its directory must exist. */
  static boolean isEmpty(Path file) throws IOException {
    if (!Files.isDirectory(file.toAbsolutePath().resolveSibling("."))) {
      throw new IOException("cursor file " + file + ": its directory does not exist");
    }
    return !Files.exists(file) || (Files.isRegularFile(file) && Files.size(file) == 0);
  }

  /** Fails before any event is printed, since each restart would otherwise print it again. */
  static void checkReplaceable(Path file) throws IOException {
    if (Files.exists(file)) {
      replaceContent(file, Files.readAllBytes(file));
    } else if (Files.isSymbolicLink(file)) {
      replaceContent(file, new byte[0]);
    } else if (!Files.isWritable(file.toAbsolutePath().resolveSibling("."))) {
      throw new IOException("cursor file " + file + ": its directory is not writable");
    }
  }

  static void replaceContent(Path file, byte[] content) throws IOException {
    try {
      FileTrees.replaceContent(file, content);
    } catch (IOException e) {
      throw new IOException(
          "cannot replace cursor file "
              + file
              + ", which needs a writable directory with free space, and must not be a mount point: "
              + e.getMessage(),
          e);
    }
  }
}
