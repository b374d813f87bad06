package io.gridcast.deployment.host;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Set;

/** Sums the lengths of a replica's files, each inode once, with bounded work for a hostile tree. */
final class DiskUsage extends SimpleFileVisitor<Path> {
  static final int MAX_FILE_COUNT = 4096;

  /** Keeps every path below PATH_MAX. A correct replica creates no subdirectory. */
  private static final int MAX_DEPTH = 8;

  /** Keeps the sum from overflowing. */
  private static final long MAX_FILE_BYTES = 1L << 46;

  private final Set<Object> fileKeys = new HashSet<>();
  private long byteCount;
  private long fileCount;

  /** Follows no link. A tree that is too deep counts as having too many files. */
  static DiskUsage measureTree(Path directory) throws IOException {
    DiskUsage usage = new DiskUsage();
    Files.walkFileTree(directory, Set.of(), MAX_DEPTH, usage);
    return usage;
  }

  long getByteCount() {
    return byteCount;
  }

  long getFileCount() {
    return fileCount;
  }

  FileVisitResult addFile(BasicFileAttributes attributes) {
    if (fileKeys.add(attributes.fileKey())) {
      byteCount += Math.min(attributes.size(), MAX_FILE_BYTES);
    }
    fileCount++;
    return fileCount > MAX_FILE_COUNT ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
    return addFile(attributes);
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
    fileCount += attributes.isDirectory() ? MAX_FILE_COUNT : 0;
    return addFile(attributes);
  }

  @Override
  public FileVisitResult visitFileFailed(Path file, IOException deletedMeanwhile) {
    return FileVisitResult.CONTINUE;
  }
}
