package io.gridcast.monitoring.status;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** The inodes of the file system of {@code directory}, which the JDK cannot count. */
record InodeCounts(long totalCount, long freeCount, String directory) {
  /** A count above 18 digits, which may exceed a {@code long}, means that there is no limit. */
  private static final Pattern LINE =
      Pattern.compile("^(\\d{1,18}) (\\d{1,18}) (.*)$", Pattern.MULTILINE);

  /** Each sample starts a process, and a starting cell's status is polled 10 times a second. */
  private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final Map<List<Path>, Sample> SAMPLES = new ConcurrentHashMap<>();

  private record Sample(List<InodeCounts> counts, long takenNanos) {}

  /** Omits each directory that {@code stat} cannot read, and all if it cannot run. */
  static List<InodeCounts> readCounts(List<Path> directories) {
    Sample sample = SAMPLES.get(directories);
    if (sample == null || System.nanoTime() - sample.takenNanos() >= SAMPLE_LIFETIME_NANOS) {
      sample = new Sample(runStat(directories), System.nanoTime());
      SAMPLES.put(directories, sample);
    }
    return sample.counts();
  }

  private static List<InodeCounts> runStat(List<Path> directories) {
    List<String> command = new ArrayList<>(List.of("stat", "-f", "-c", "%c %d %n", "--"));
    directories.forEach(directory -> command.add(directory.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
    // The JDK closes the other pipe when the process exits.
    try (InputStream output = builder.start().getInputStream()) {
      return LINE.matcher(new String(output.readAllBytes(), StandardCharsets.UTF_8))
          .results()
          .map(
              line ->
                  new InodeCounts(
                      Long.parseLong(line.group(1)), Long.parseLong(line.group(2)), line.group(3)))
          .toList();
    } catch (IOException e) {
      return List.of();
    }
  }
}
