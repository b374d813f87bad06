package io.gridcast.host;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the kernel's count of the datagrams that a process's UDP sockets could not receive. */
final class UdpDrops {
  private static final int INODE_COLUMN = 9;
  private static final int DROPS_COLUMN = 12;

  private UdpDrops() {}

  /** Returns 0 if the process has ended. */
  static long readDropCount(long pid) throws IOException {
    Path process = Path.of("/proc", Long.toString(pid));
    Set<String> openFiles = listOpenFiles(process);
    long dropCount = 0;
    for (String table : List.of("net/udp", "net/udp6")) {
      for (String line : readTable(process.resolve(table))) {
        String[] columns = line.strip().split(" +", -1);
        if (columns.length > DROPS_COLUMN
            && openFiles.contains("socket:[" + columns[INODE_COLUMN] + "]")) {
          dropCount += Long.parseLong(columns[DROPS_COLUMN]);
        }
      }
    }
    return dropCount;
  }

  private static List<String> readTable(Path file) throws IOException {
    try {
      return Files.readAllLines(file);
    } catch (NoSuchFileException withoutIpv6OrEnded) {
      return List.of();
    }
  }

  private static Set<String> listOpenFiles(Path process) throws IOException {
    Set<String> targets = new HashSet<>();
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(process.resolve("fd"))) {
      for (Path descriptor : descriptors) {
        try {
          targets.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException ignored) {
          // The process has closed it since the listing.
        }
      }
    } catch (NoSuchFileException ignored) {
      // The process has ended.
    }
    return targets;
  }
}
