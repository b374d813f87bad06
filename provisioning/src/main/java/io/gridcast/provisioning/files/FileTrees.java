package io.gridcast.provisioning.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Operations on files and directory trees. None follows a symbolic link inside a tree. */
public final class FileTrees {
  private FileTrees() {}

  /** Creates {@code directory} if it is absent, and restricts it to its owner. */
  public static Path createPrivateDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) { // JDK 17's createDirectories refuses a link to one.
      Files.createDirectories(directory);
    }
    return setPermissions(directory, "rwx------");
  }

  /** Lets a replica's user read the tree, whatever the umask was. */
  public static void makeReadable(Path root) throws IOException {
    for (Path path : listTree(root)) {
      setPermissions(path, Files.isDirectory(path) ? "rwxr-xr-x" : "rw-r--r--");
    }
  }

  /** Replaces {@code file} atomically and durably with text that only its owner can read. */
  public static void writePrivateFile(Path file, String text) throws IOException {
    writePrivateFile(file, text.getBytes(StandardCharsets.UTF_8));
  }

  public static void writePrivateFile(Path file, byte[] content) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path temporary = Files.write(Files.createTempFile(directory, ".", ".tmp"), content);
    syncPath(temporary);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(directory);
  }

  /** Returns whether this process creates files as root. */
  public static boolean isRoot() throws IOException {
    return Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0);
  }

  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  public static void syncTree(Path root) throws IOException {
    for (Path path : listTree(root)) {
      syncPath(path);
    }
  }

  public static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)), LinkOption.NOFOLLOW_LINKS);
    }
  }

  /** Deletes {@code root} and all below it, if it exists. */
  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      List<Path> paths = listTree(root);
      for (int index = paths.size() - 1; index >= 0; index--) {
        Files.deleteIfExists(paths.get(index));
      }
    }
  }

  /** Returns {@code root} and all below it, each directory before its entries. */
  public static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted().toList();
    }
  }

  /** Returns the sorted entries of {@code directory}, or none if it is absent. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }

  private static Path setPermissions(Path path, String permissions) throws IOException {
    return Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
  }
}
