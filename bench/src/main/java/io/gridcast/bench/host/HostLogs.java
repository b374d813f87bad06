package io.gridcast.bench.host;

import io.gridcast.bench.result.HostRecord;
import io.gridcast.host.Host;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.replica.process.CommitTrace;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Saves the ends of a host's process logs, which explain a failed run, in one bounded file. */
public final class HostLogs {
  private static final int MAX_TOTAL_BYTES = 256 * 1024;

  private HostLogs() {}

  public static void saveLogs(Host host, Path outputDirectory) throws IOException {
    List<Path> files = listLogFiles(host);
    Path directory = Files.createDirectories(outputDirectory.resolve("logs"));
    String name =
        (host.getBundle().runsReplicas() ? "host-" : "wormhole-")
            + HostDriver.getHostIndex(host.getBundle())
            + ".log";
    try (Writer output =
        Files.newBufferedWriter(directory.resolve(name), StandardCharsets.ISO_8859_1)) {
      for (Path file : files) {
        String text =
            readLines(file)
                .filter(line -> CommitTrace.parseLine(line).isEmpty())
                .collect(Collectors.joining("\n", "", "\n"));
        output.write("==> " + file.getFileName() + " <==\n");
        output.write(text.substring(Math.max(0, text.length() - MAX_TOTAL_BYTES / files.size())));
      }
    }
  }

  /** Journals the slow commits in each replica's log, whose size the wormhole bounds. */
  static void journalSlowCommits(HostContext context) throws IOException {
    for (Path file : listLogFiles(context.control().getHost())) {
      List<String> lines =
          readLines(file).filter(line -> CommitTrace.parseLine(line).isPresent()).toList();
      if (!lines.isEmpty()) {
        context.journal().append(new HostRecord.SlowCommits(context.index(), lines));
      }
    }
  }

  private static List<Path> listLogFiles(Host host) throws IOException {
    Set<Path> files = new TreeSet<>(FileTrees.listTree(host.getBundle().getLogDirectory()));
    host.findWormholeBundle().ifPresent(unused -> files.add(host.getLogFile()));
    return files.stream()
        .filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
        .filter(file -> !file.endsWith("audit.log"))
        .toList();
  }

  /** A replica may have written any bytes, and this encoding keeps them as they are. */
  private static Stream<String> readLines(Path file) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1).lines();
  }
}
