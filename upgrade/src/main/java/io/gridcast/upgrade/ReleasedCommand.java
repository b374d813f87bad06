package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.HostBundle;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.IntStream;

/**
 * The replicas' command line, which a host of an earlier release stored at each start.
 *
 * @param options the JVM options that follow the class path
 */
record ReleasedCommand(Path javaHome, List<String> options) {
  private static final String JAVA_PROGRAM = "/bin/java";

  /**
   * Returns nothing if the file is absent or incomplete, or if another release has rewritten it.
   */
  static Optional<ReleasedCommand> readCommand(HostBundle bundle, Release release)
      throws IOException {
    Path file = bundle.getRunDirectory().resolve("wormhole.properties");
    Properties properties = new Properties();
    if (Files.exists(file)) {
      try (Reader reader = Files.newBufferedReader(file)) {
        properties.load(reader);
      }
    }
    String image = properties.getProperty("image_digest", "");
    if (!image.matches("[0-9a-f]{64}")
        || !ReleasedImage.isOfRelease(release, bundle.getImageStore(), Digest.parseHex(image))) {
      return Optional.empty();
    }
    return parseWords(
        IntStream.range(0, properties.size())
            .mapToObj(index -> properties.getProperty("replica_command." + index))
            .takeWhile(Objects::nonNull)
            .toList());
  }

  /** {@code words} are {@code ... JAVA PROFILE -cp CLASS_PATH OPTIONS MAIN_CLASS --config ...}. */
  private static Optional<ReleasedCommand> parseWords(List<String> words) {
    int classPathIndex =
        (int) words.stream().takeWhile(word -> !word.contains(":{image}/*")).count();
    int mainClassIndex = words.lastIndexOf("--config") - 1;
    if (mainClassIndex <= classPathIndex) {
      return Optional.empty();
    }
    return words.subList(0, classPathIndex).stream()
        .filter(word -> word.endsWith(JAVA_PROGRAM))
        .reduce((earlier, later) -> later)
        .map(program -> Path.of(program.substring(0, program.length() - JAVA_PROGRAM.length())))
        .map(home -> new ReleasedCommand(home, words.subList(classPathIndex + 1, mainClassIndex)));
  }
}
