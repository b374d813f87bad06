package io.gridcast.host;

import io.gridcast.base.Digest;
import io.gridcast.replica.process.JvmProfile;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.config.WormholeConfig;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import java.util.stream.Stream;

/** The JVM command lines of a wormhole and a replica, on the JDK that runs this process. */
final class JavaCommands {
  static final Path JAVA_HOME = Path.of(System.getProperty("java.home"));
  static final String JAVA_PROGRAM = JAVA_HOME.resolve("bin").resolve("java").toString();

  private JavaCommands() {}

  static List<String> listWormholeClassPath(LaunchOptions options) {
    return Stream.concat(
            Stream.of(WormholeConfig.class, WormholeCall.class, Digest.class)
                .map(type -> Jars.locateClass(type.getName())),
            options.extraClassPath().stream())
        .map(Path::toString)
        .toList();
  }

  static List<String> createWormholeCommand(
      LaunchOptions options, List<String> classPath, Path configFile) {
    List<String> command = createCommand(options);
    command.addAll(JvmProfile.getWormholeFlags());
    command.addAll(List.of("-cp", String.join(File.pathSeparator, classPath)));
    command.addAll(
        List.of(options.wormholeMainClass(), "--exit-on-stdin-eof", configFile.toString()));
    return command;
  }

  /** Returns a command with the agent's placeholder for the image. */
  static List<String> createReplicaCommand(
      LaunchOptions options, List<String> sizingFlags, Path configDirectory) {
    List<String> command = createCommand(options);
    command.addAll(
        JvmProfile.getReplicaArguments(
            "{image}" + ImageCaches.CACHE_SUFFIX,
            appendExtraClassPath(getClassPath("{image}"), options)));
    command.addAll(sizingFlags);
    StringTokenizer extraFlags =
        new StringTokenizer(System.getenv().getOrDefault("GRIDCAST_REPLICA_JAVA_OPTIONS", ""));
    while (extraFlags.hasMoreTokens()) {
      command.add(extraFlags.nextToken());
    }
    command.addAll(List.of(options.replicaMainClass(), "--config", configDirectory.toString()));
    return command;
  }

  static String getClassPath(String imageDirectory) {
    return imageDirectory + "/*";
  }

  private static List<String> createCommand(LaunchOptions options) {
    List<String> command = new ArrayList<>(List.of(JAVA_PROGRAM));
    command.addAll(options.extraJvmOptions());
    return command;
  }

  private static String appendExtraClassPath(String productClassPath, LaunchOptions options) {
    StringBuilder classPath = new StringBuilder(productClassPath);
    options.extraClassPath().forEach(path -> classPath.append(File.pathSeparator).append(path));
    return classPath.toString();
  }
}
