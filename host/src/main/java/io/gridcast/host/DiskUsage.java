package io.gridcast.host;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Scanner;
import java.util.Set;

/**
 * Sums the space of a replica's files, each inode once, with bounded work for a hostile tree. It
 * runs {@code find}: Java cannot read a file's allocated blocks, and its walk opens a directory by
 * name, which the replica can exchange for a link or a FIFO.
 */
final class DiskUsage {
  /** A correct replica creates no subdirectory. */
  private static final int MAX_DEPTH = 8;

  /** Keeps the sum from overflowing. */
  private static final long MAX_FILE_BYTES = 1L << 46;

  private static final int BLOCK_BYTES = 512;

  /** The type, depth, inode, length and blocks, and the argument under which it was found. */
  private static final String RECORD_FORMAT = "%y %d %D:%i %s %b %H\\0";

  private final Set<String> fileKeys = new HashSet<>();
  private final long maxFileCount;
  private long byteCount;
  private long fileCount;

  /** The measurement stops above {@code maxFileCount}. */
  DiskUsage(long maxFileCount) {
    this.maxFileCount = maxFileCount;
  }

  /** Follows no link in a tree. A tree that is too deep counts as having too many files. */
  static Map<Path, DiskUsage> measureTrees(List<Path> directories, long maxFileCount)
      throws IOException {
    Map<Path, DiskUsage> usages = new HashMap<>();
    directories.forEach(directory -> usages.put(directory, new DiskUsage(maxFileCount)));
    List<Path> remaining = directories;
    while (!remaining.isEmpty()) {
      remaining = addFiles(remaining, MAX_DEPTH, usages);
    }
    return usages;
  }

  long getByteCount() {
    return byteCount;
  }

  long getFileCount() {
    return fileCount;
  }

  /** Adds the targets of procfs {@code links}. */
  void addLinkedFiles(List<Path> links) throws IOException {
    Map<Path, DiskUsage> usages = new HashMap<>();
    links.forEach(link -> usages.put(link, this));
    if (links.size() > maxFileCount) {
      fileCount += links.size();
    } else if (!links.isEmpty()) {
      addFiles(links, 0, usages);
    }
  }

  /** Stops in the first of {@code paths} that has too many files, and returns those after it. */
  private static List<Path> addFiles(List<Path> paths, int maxDepth, Map<Path, DiskUsage> usages)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("find", "-H"));
    paths.forEach(path -> command.add(path.toString()));
    command.addAll(
        List.of("-maxdepth", Integer.toString(maxDepth), "-xdev", "-printf", RECORD_FORMAT));
    Process process =
        ChildProcesses.startProcess(
            new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD));
    try (Scanner records = new Scanner(process.inputReader()).useDelimiter("\0")) {
      while (records.hasNext()) {
        String[] fields = records.next().split(" ", 6);
        Path path = Path.of(fields[5]);
        DiskUsage usage = Objects.requireNonNull(usages.get(path));
        usage.addFile(fields);
        if (usage.fileCount > usage.maxFileCount) {
          return paths.subList(paths.indexOf(path) + 1, paths.size());
        }
      }
      int exitCode = process.onExit().join().exitValue();
      if (exitCode > 1) { // 1 means that a file was deleted meanwhile.
        throw new IllegalStateException("program=find ended with exitCode=" + exitCode);
      }
      return List.of();
    } finally {
      process.destroyForcibly();
    }
  }

  private void addFile(String[] fields) {
    boolean isTooDeep = fields[0].equals("d") && Integer.parseInt(fields[1]) == MAX_DEPTH;
    fileCount += isTooDeep ? maxFileCount + 1 : 1;
    if (fileKeys.add(fields[2])) {
      long bytes = Math.max(Long.parseLong(fields[3]), Long.parseLong(fields[4]) * BLOCK_BYTES);
      byteCount += Math.min(bytes, MAX_FILE_BYTES);
    }
  }
}
