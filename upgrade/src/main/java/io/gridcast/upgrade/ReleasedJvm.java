package io.gridcast.upgrade;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The JVM in which a host ran its replicas under an earlier release, from the files that it left.
 *
 * @param options what the host added to the replicas' profile, with its placeholders
 * @param doubts each way in which the replicas' JVM may have differed, with its remedy
 */
record ReleasedJvm(Path javaHome, List<String> options, List<String> doubts) {
  static final String OPTIONS_VARIABLE = "GRIDCAST_REPLICA_JAVA_OPTIONS";
  static final String JAVA_HOME_VARIABLE = "GRIDCAST_JAVA_HOME";
  static final Path RUNNING_JAVA_HOME = Path.of(System.getProperty("java.home"));

  /** A line of the stamp of an image's start-up cache: the JDK, and the size of its classes. */
  private static final Pattern STAMPED_JDK = Pattern.compile("(?m)^(.*)/lib/modules (\\d{1,18}) ");

  /**
   * The variables are those of the host's service, so {@code environment} counts only where the
   * release's own record is gone.
   */
  static ReleasedJvm readJvm(
      HostBundle bundle, ReleasedImage image, Map<String, String> environment) throws IOException {
    Optional<ReleasedCommand> command = ReleasedCommand.readCommand(bundle, image.release());
    List<String> doubts = new ArrayList<>();
    Path javaHome =
        selectJavaHome(image, command.map(ReleasedCommand::javaHome), environment, doubts);
    List<String> options = List.of();
    if (command.isPresent()) {
      options = command.get().options();
      // U+FFFD marks bytes that the service could not decode, so its replicas lacked them too.
      options.forEach(option -> checkEncodable(option.replace('\uFFFD', '?')));
    } else if (image.release() != Release.V0_1_0) { // That release did not read the variable.
      String variable = environment.get(OPTIONS_VARIABLE);
      if (variable == null) {
        doubts.add(
            "state/run has no record of the replicas' options (set %s as the service had it, or to \"\")"
                .formatted(OPTIONS_VARIABLE));
      } else {
        checkEncodable(variable);
        options = Stream.of(variable.split("\\s+", -1)).filter(word -> !word.isEmpty()).toList();
      }
    }
    if (!bundle.inventory().recovery().replicaWrapper().isEmpty()) {
      doubts.add("the replicas took their JDK, locale and time zone from replica_wrapper");
    }
    return new ReleasedJvm(javaHome, options, doubts);
  }

  private static Path selectJavaHome(
      ReleasedImage image,
      Optional<Path> commandHome,
      Map<String, String> environment,
      List<String> doubts)
      throws IOException {
    Path stampFile = Path.of(image.getDirectory() + ".cache", "stamp");
    Matcher stamp = STAMPED_JDK.matcher(Files.exists(stampFile) ? Files.readString(stampFile) : "");
    Optional<Path> stampHome =
        stamp.find() ? Optional.of(Path.of(stamp.group(1))) : Optional.empty();
    Optional<Path> recordedHome = commandHome.or(() -> stampHome);
    if (recordedHome.isEmpty()) {
      if (environment.getOrDefault(JAVA_HOME_VARIABLE, "").isEmpty()) {
        doubts.add("no file names the replicas' JDK (set %s to it)".formatted(JAVA_HOME_VARIABLE));
      }
      return RUNNING_JAVA_HOME;
    }
    Stream<Path> candidates =
        recordedHome.equals(stampHome)
            ? Stream.of(recordedHome.get(), RUNNING_JAVA_HOME)
                .filter(home -> getModulesSize(home) == Long.parseLong(stamp.group(2)))
            : recordedHome.stream().filter(home -> getModulesSize(home) > 0);
    Optional<Path> javaHome = candidates.findFirst();
    if (javaHome.isEmpty()) {
      doubts.add(
          "the replicas' JDK in directory=%s was replaced or removed (install that build, and set %s to it)"
              .formatted(recordedHome.get(), JAVA_HOME_VARIABLE));
    }
    return javaHome.orElse(RUNNING_JAVA_HOME);
  }

  private static long getModulesSize(Path javaHome) {
    return javaHome.resolve("lib/modules").toFile().length();
  }

  /** {@link ProcessBuilder} substitutes '?' silently. Its charset depends on the JDK version. */
  private static void checkEncodable(String option) {
    Charset nativeCharset = Charset.forName(System.getProperty("sun.jnu.encoding"));
    for (Charset charset : List.of(nativeCharset, Charset.defaultCharset())) {
      if (!charset.newEncoder().canEncode(option)) {
        throw new ConfigurationException(
            "charset=%s cannot encode option=%s of %s; run upgrade in the service's locale, such as LC_ALL=C.UTF-8"
                .formatted(charset, option, OPTIONS_VARIABLE));
      }
    }
  }
}
