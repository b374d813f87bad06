package io.gridcast.provisioning.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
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
    replaceFile(file, content, false);
  }

  /**
   * Replaces the content of a file that the user has named, atomically and durably. It follows a
   * symbolic link, and keeps the mode and, where permitted, the owner. A new file is private.
   */
  public static void replaceContent(Path file, byte[] content) throws IOException {
    if (Files.isSymbolicLink(file)) { // Creates a missing target, under the kernel's link checks.
      FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE).close();
    }
    boolean exists = Files.exists(file);
    replaceFile(exists ? file.toRealPath() : file, content, exists);
  }

  private static void replaceFile(Path file, byte[] content, boolean keepsAttributes)
      throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path temporary = Files.createTempFile(directory, ".", ".tmp");
    try {
      if (keepsAttributes) {
        Files.copy(
            file,
            temporary,
            StandardCopyOption.REPLACE_EXISTING,
            StandardCopyOption.COPY_ATTRIBUTES);
      }
      Files.write(
          temporary, content, StandardOpenOption.TRUNCATE_EXISTING, LinkOption.NOFOLLOW_LINKS);
      syncPath(temporary);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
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
