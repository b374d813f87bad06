package io.gridcast.bench.host;

import io.gridcast.deployment.files.FileTrees;
import io.gridcast.deployment.host.Host;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Saves the ends of a host's process logs, which explain a failed run, in one bounded file. */
public final class HostLogs {
  private static final int MAX_TOTAL_BYTES = 256 * 1024;

  private HostLogs() {}

  public static void saveLogs(Host host, Path outputDirectory) throws IOException {
    Path auditLog = host.getWormholeConfig().getAuditFile();
    List<Path> files =
        FileTrees.listTree(host.getBundle().getLogDirectory()).stream()
            .filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
            .filter(file -> !file.equals(auditLog))
            .toList();
    Path directory = Files.createDirectories(outputDirectory.resolve("logs"));
    String name = "host-" + HostDriver.getHostIndex(host.getBundle()) + ".log";
    try (Writer output = Files.newBufferedWriter(directory.resolve(name))) {
      for (Path file : files) {
        output.write("==> " + file.getFileName() + " <==\n");
        output.write(readTail(file, MAX_TOTAL_BYTES / files.size()));
      }
    }
  }

  private static String readTail(Path file, int maxBytes) throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      long length = input.length();
      byte[] bytes = new byte[(int) Math.min(maxBytes, length)];
      input.seek(length - bytes.length);
      input.readFully(bytes);
      return new String(bytes, StandardCharsets.UTF_8);
    }
  }
}
