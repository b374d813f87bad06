package io.gridcast.wormhole.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** File operations that the wormhole's parts share. */
final class PrivateFiles {
  private PrivateFiles() {}

  /** Creates {@code directory} if needed, and closes it to all users but its owner. */
  static Path createDirectory(Path directory) throws IOException {
    return Files.setPosixFilePermissions(
        Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
  }
}
