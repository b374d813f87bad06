package io.gridcast.bench.result;

import io.gridcast.bench.BenchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Everything that the hosts and generators of one run wrote.
 *
 * @param hosts by host index, the records of all its journals in order
 */
public record RunResults(
    NavigableMap<Integer, List<HostRecord>> hosts, List<GeneratorSummary> generators) {
  /** Reads the result files anywhere under {@code directory}, which must belong to one run. */
  public static RunResults read(Path directory) throws IOException {
    Set<Long> origins = new TreeSet<>();
    NavigableMap<Integer, List<HostRecord>> hosts = new TreeMap<>();
    for (Path file : findFiles(directory, HostJournal.FILE_GLOB)) {
      List<HostRecord> records = HostJournal.read(file);
      if (!records.isEmpty() && records.get(0) instanceof HostRecord.Start start) {
        Json.checkVersion(file, start.version());
        origins.add(start.originEpochMicros());
        hosts.computeIfAbsent(start.host(), unused -> new ArrayList<>()).addAll(records);
      }
    }
    List<GeneratorSummary> generators = new ArrayList<>();
    for (Path file : findFiles(directory, GeneratorSummary.FILE_GLOB)) {
      GeneratorSummary summary = GeneratorSummary.read(file);
      origins.add(summary.originEpochMicros());
      generators.add(summary);
    }
    if (origins.size() != 1) {
      throw new BenchException(
          directory + " holds the results of " + origins.size() + " runs; expected 1");
    }
    return new RunResults(hosts, generators);
  }

  /** Returns the result files anywhere under {@code directory}, which may be absent. */
  public static List<Path> listFiles(Path directory) throws IOException {
    return Files.isDirectory(directory)
        ? findFiles(directory, "{" + HostJournal.FILE_GLOB + "," + GeneratorSummary.FILE_GLOB + "}")
        : List.of();
  }

  /** Returns the records of one type, from all hosts. */
  public <T extends HostRecord> List<T> listRecords(Class<T> type) {
    return hosts.values().stream()
        .flatMap(List::stream)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  public List<GroupSummary> listGroups() {
    return generators.stream()
        .flatMap(generator -> generator.groups().stream())
        .sorted(Comparator.comparingInt(GroupSummary::group))
        .toList();
  }

  /** Returns the final version of every strike. */
  public List<HostRecord.Strike> listStrikes() {
    Map<List<Object>, HostRecord.Strike> strikes = new LinkedHashMap<>();
    Stream.concat(
            listRecords(HostRecord.Strike.class).stream(),
            generators.stream().flatMap(generator -> generator.strikes().stream()))
        .forEach(
            strike ->
                strikes.put(
                    List.of(strike.fault(), strike.target(), strike.startMicros()), strike));
    return List.copyOf(strikes.values());
  }

  private static List<Path> findFiles(Path directory, String glob) throws IOException {
    PathMatcher matcher = directory.getFileSystem().getPathMatcher("glob:" + glob);
    try (Stream<Path> files =
        Files.find(directory, 8, (path, attributes) -> attributes.isRegularFile())) {
      return files
          .filter(path -> matcher.matches(path.getFileName()))
          .sorted(Comparator.comparing(Path::getFileName))
          .toList();
    }
  }
}
