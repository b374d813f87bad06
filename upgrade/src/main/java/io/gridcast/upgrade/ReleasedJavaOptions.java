package io.gridcast.upgrade;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The JVM options that a host added to its replicas' profile under an earlier release. */
final class ReleasedJavaOptions {
  static final String VARIABLE = "GRIDCAST_REPLICA_JAVA_OPTIONS";

  private ReleasedJavaOptions() {}

  /**
   * Returns the options of the host's last start, with their placeholders. The variable is that of
   * the service, so {@code environment} counts only if the release's command line is gone.
   */
  static List<String> readOptions(
      HostBundle bundle,
      Release release,
      Map<String, String> environment,
      Consumer<String> progress)
      throws IOException {
    if (release == Release.V0_1_0) {
      return List.of(); // It did not read the variable.
    }
    Path file = bundle.getRunDirectory().resolve("wormhole.properties");
    if (Files.exists(file)) {
      List<String> recordedOptions = readRecordedOptions(file);
      // U+FFFD marks bytes that the service could not decode, so its replicas lacked them too.
      recordedOptions.forEach(option -> checkEncodable(option.replace('\uFFFD', '?')));
      return recordedOptions;
    }
    String options = environment.getOrDefault(VARIABLE, "");
    checkEncodable(options);
    progress.accept(
        "file=%s is absent, so the replicas are taken to have had %s=\"%s\""
            .formatted(file, VARIABLE, options));
    return Stream.of(options.split("\\s+", -1)).filter(option -> !option.isEmpty()).toList();
  }

  /** {@link ProcessBuilder} substitutes '?' silently. Its charset depends on the JDK version. */
  private static void checkEncodable(String option) {
    Charset nativeCharset = Charset.forName(System.getProperty("sun.jnu.encoding"));
    for (Charset charset : List.of(nativeCharset, Charset.defaultCharset())) {
      if (!charset.newEncoder().canEncode(option)) {
        throw new ConfigurationException(
            "charset=%s cannot encode option=%s of %s; run upgrade in the service's locale, such as LC_ALL=C.UTF-8"
                .formatted(charset, option, VARIABLE));
      }
    }
  }

  /** The command has the form {@code ... -cp CLASS_PATH OPTIONS MAIN_CLASS --config ...}. */
  private static List<String> readRecordedOptions(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    List<String> arguments =
        IntStream.range(0, properties.size())
            .mapToObj(index -> properties.getProperty("replica_command." + index))
            .takeWhile(Objects::nonNull)
            .dropWhile(argument -> !argument.contains(":{image}/*"))
            .toList();
    int mainClassIndex = arguments.lastIndexOf("--config") - 1;
    if (mainClassIndex < 1) {
      throw new ConfigurationException(
          "file=%s has no replica_command; delete it, and set %s as the host's service had it"
              .formatted(file, VARIABLE));
    }
    return arguments.subList(1, mainClassIndex);
  }
}
