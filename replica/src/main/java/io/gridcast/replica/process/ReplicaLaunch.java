package io.gridcast.replica.process;

import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The command line of a replica process.
 *
 * @param config a {@link ReplicaConfig} file, or a directory with one for each shard
 * @param endpoint selects the ports on which the replica listens
 * @param socket the Unix socket of the wormhole
 * @param previousDirectory the read-only data directory that a rebuild replaced, if any
 */
public record ReplicaLaunch(
    Path config,
    int shard,
    int slot,
    int endpoint,
    long incarnation,
    Path socket,
    Path directory,
    Path image,
    @Nullable Path previousDirectory) {
  /**
   * Parses pairs of an option and its value. An empty {@code --previous-directory} means none.
   *
   * @throws IllegalArgumentException naming the option that is missing, unknown or out of range
   */
  public static ReplicaLaunch parse(String... arguments) {
    Map<String, String> values = new TreeMap<>();
    for (int index = 0; index < arguments.length; index += 2) {
      if (index + 1 == arguments.length) {
        throw new IllegalArgumentException(arguments[index] + " needs a value");
      }
      if (values.put(arguments[index], arguments[index + 1]) != null) {
        throw new IllegalArgumentException(arguments[index] + " is given twice");
      }
    }
    NamedValues options = new NamedValues(values);
    String previousDirectory = options.takeOptional("--previous-directory");
    ReplicaLaunch launch =
        new ReplicaLaunch(
            options.take("--config", Path::of),
            (int) options.takeNumber("--shard", 0, Integer.MAX_VALUE),
            (int) options.takeNumber("--slot", 0, Thresholds.SLOT_COUNT - 1),
            (int) options.takeNumber("--endpoint", 0, Member.ENDPOINT_COUNT - 1),
            options.takeNumber("--incarnation", 0, Long.MAX_VALUE),
            options.take("--socket", Path::of),
            options.take("--directory", Path::of),
            options.take("--image", Path::of),
            previousDirectory == null ? null : Path.of(previousDirectory));
    options.rejectUnknown();
    return launch;
  }

  /** Reads the configuration of this launch's shard. */
  public ReplicaConfig readConfig() throws IOException {
    Path file =
        Files.isDirectory(config) ? config.resolve(ReplicaConfig.getFileName(shard)) : config;
    ReplicaConfig result = ReplicaConfig.read(file);
    if (result.getShard().id() != shard) {
      throw new IllegalArgumentException(
          file + ": shard=" + result.getShard().id() + ", expected " + shard);
    }
    return result;
  }
}
