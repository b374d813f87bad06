package io.gridcast.provisioning.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/**
 * Creates files that get their directory's owner if root creates them, so that the owner is not
 * locked out. That user can replace any entry at any time, so ownership changes only through
 * directory descriptors, never by path.
 */
public final class InheritedOwnership {
  private static final Set<PosixFilePermission> DIRECTORY_MODE =
      PosixFilePermissions.fromString("rwx------");
  private static final Set<PosixFilePermission> FILE_MODE =
      PosixFilePermissions.fromString("rw-------");

  private InheritedOwnership() {}

  /** Returns whether this process is root and {@code path} belongs to another user. */
  public static boolean needsOwnerChange(Path path) throws IOException {
    return FileTrees.isRoot() && !Files.getAttribute(path, "unix:uid").equals(0);
  }

  /** Like {@link FileTrees#writePrivateFile}, for text that the directory's owner may read. */
  public static void writeFile(Path file, String text) throws IOException {
    writeFile(file, text.getBytes(StandardCharsets.UTF_8));
  }

  public static void writeFile(Path file, byte[] content) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    if (!needsOwnerChange(directory)) {
      FileTrees.writePrivateFile(file, content);
      return;
    }
    Path name = file.getFileName();
    Path stagingName =
        Files.createTempDirectory(
                directory, ".", PosixFilePermissions.asFileAttribute(DIRECTORY_MODE))
            .getFileName();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
      SecureDirectoryStream<Path> parent = (SecureDirectoryStream<Path>) stream;
      try (SecureDirectoryStream<Path> staging =
          parent.newDirectoryStream(stagingName, NOFOLLOW_LINKS)) {
        try (OutputStream output =
            Channels.newOutputStream(
                staging.newByteChannel(
                    name,
                    Set.of(CREATE_NEW, WRITE, SYNC),
                    PosixFilePermissions.asFileAttribute(FILE_MODE)))) {
          try {
            output.write(content);
            if (isPrivateToRoot(staging)) { // Otherwise the entry could be another file by now.
              copyOwner(
                  parent,
                  staging.getFileAttributeView(name, PosixFileAttributeView.class, NOFOLLOW_LINKS));
            }
            staging.move(name, parent, name);
          } catch (IOException e) {
            staging.deleteFile(name);
            throw e;
          }
        }
      } finally {
        parent.deleteDirectory(stagingName);
      }
    }
    FileTrees.syncPath(directory);
  }

  /** Creates {@code directory} and its parents where they are absent. */
  public static void createDirectories(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return;
    }
    Path parentPath = Objects.requireNonNull(directory.toAbsolutePath().getParent());
    createDirectories(parentPath);
    Files.createDirectories(directory);
    if (needsOwnerChange(parentPath)) {
      try (DirectoryStream<Path> stream = Files.newDirectoryStream(parentPath)) {
        SecureDirectoryStream<Path> parent = (SecureDirectoryStream<Path>) stream;
        try (SecureDirectoryStream<Path> child =
            parent.newDirectoryStream(directory.getFileName(), NOFOLLOW_LINKS)) {
          if (!child.iterator().hasNext()) { // One with entries may have been renamed to this path.
            copyOwner(parent, child.getFileAttributeView(PosixFileAttributeView.class));
          }
        }
      }
    }
  }

  private static boolean isPrivateToRoot(SecureDirectoryStream<Path> directory) throws IOException {
    PosixFileAttributes attributes =
        directory.getFileAttributeView(PosixFileAttributeView.class).readAttributes();
    return attributes.owner().equals(Files.getOwner(Path.of("/proc/self")))
        && attributes.permissions().equals(DIRECTORY_MODE);
  }

  private static void copyOwner(SecureDirectoryStream<Path> source, PosixFileAttributeView target)
      throws IOException {
    try {
      target.setOwner(source.getFileAttributeView(PosixFileAttributeView.class).getOwner());
    } catch (FileSystemException e) {
      // Without CAP_CHOWN, or on a file system without owners, the write must still succeed.
    }
  }
}
