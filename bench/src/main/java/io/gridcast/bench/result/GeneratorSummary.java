package io.gridcast.bench.result;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The result of one load generator.
 *
 * @param timeline by the second in which messages were scheduled, warm-up included
 * @param scheduleLateness from each message's scheduled time to its submission
 * @param sentBytes written by the clients in the measured time
 * @param cpuMillis used by the generator's process in the measured time
 * @param phaseSeconds the duration of each step before and after the traffic
 */
public record GeneratorSummary(
    int version,
    int generator,
    long originEpochMicros,
    List<GroupSummary> groups,
    Map<Long, LatencyHistogram> timeline,
    LatencyHistogram scheduleLateness,
    long sentBytes,
    long cpuMillis,
    FloorSummary floor,
    MachineTime machine,
    Map<String, Double> phaseSeconds,
    List<HostRecord.Strike> strikes,
    List<Violation> violations) {
  static final String FILE_GLOB = "generator-*.json.gz";

  public void write(Path directory) throws IOException {
    Path file = directory.resolve("generator-" + generator + ".json.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      Json.MAPPER.writeValue(output, this);
    }
  }

  static GeneratorSummary read(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      GeneratorSummary summary = Json.MAPPER.readValue(input, GeneratorSummary.class);
      Json.checkVersion(file, summary.version);
      return summary;
    }
  }
}
