package io.gridcast.provisioning.files;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Gives a directory a name that is short enough for the Unix sockets in it. */
public final class SocketDirectories {
  /** A socket's path is limited to about 100 bytes, of which its relative path takes some. */
  private static final int MAX_DIRECTORY_BYTES = 64;

  private static final Map<Path, Path> LINKS = new HashMap<>();

  private SocketDirectories() {}

  /**
   * Returns {@code directory}, or a path to it through a private link that lasts until the JVM
   * exits.
   */
  public static synchronized Path getShortPath(Path directory) throws IOException {
    if (directory.toString().getBytes(StandardCharsets.UTF_8).length <= MAX_DIRECTORY_BYTES) {
      return directory;
    }
    Path link = LINKS.get(directory);
    if (link == null) {
      // java.io.tmpdir can itself be long.
      Path parent = Files.createTempDirectory(Path.of("/tmp"), "gridcast-");
      link = Files.createSymbolicLink(parent.resolve("link"), directory.getParent());
      parent.toFile().deleteOnExit();
      link.toFile().deleteOnExit();
      LINKS.put(directory, link);
    }
    return link.resolve(directory.getFileName());
  }
}
