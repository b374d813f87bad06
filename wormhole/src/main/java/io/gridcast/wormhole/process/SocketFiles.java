package io.gridcast.wormhole.process;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Creates and deletes Unix sockets, each alone in its directory. */
final class SocketFiles {
  private SocketFiles() {}

  /** Binds a socket file that {@code permissions} and the private run directory protect. */
  static ServerSocketChannel bindSocket(Path path, String permissions) throws IOException {
    Files.createDirectories(path.getParent());
    Files.deleteIfExists(path);
    ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      listener.bind(UnixDomainSocketAddress.of(path));
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
      return listener;
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot bind socket=" + path + ": " + e.getMessage(), e);
    }
  }

  /** Deletes the socket and its directory. The next boot repeats a failed deletion. */
  static void deleteSocket(Path path) {
    path.toFile().delete();
    Objects.requireNonNull(path.getParent()).toFile().delete();
  }

  /** Deletes the sockets that an earlier boot has left in the subdirectories of {@code parent}. */
  static void deleteSockets(Path parent) throws IOException {
    if (Files.isDirectory(parent)) {
      try (DirectoryStream<Path> directories = Files.newDirectoryStream(parent)) {
        directories.forEach(directory -> deleteSocket(directory.resolve("socket")));
      }
    }
  }
}
