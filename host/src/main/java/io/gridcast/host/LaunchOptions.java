package io.gridcast.host;

import io.gridcast.worker.instrument.Jars;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * How a host's processes are started. Fault injection replaces the main classes.
 *
 * @param extraClassPath jars or directories that follow the product's; the image does not pin them
 * @param extraJvmOptions options for both the wormhole and the replicas
 * @param restartWormhole whether a wormhole that exits is started again
 * @param log receives one line for each notable event
 */
public record LaunchOptions(
    String wormholeMainClass,
    String replicaMainClass,
    List<Path> extraClassPath,
    List<String> extraJvmOptions,
    boolean restartWormhole,
    Consumer<String> log) {
  public static final LaunchOptions DEFAULT =
      new LaunchOptions(
          "io.gridcast.wormhole.process.WormholeMain",
          "io.gridcast.replica.process.ReplicaMain",
          List.of(),
          List.of(),
          true,
          System.err::println);

  public LaunchOptions {
    extraClassPath =
        extraClassPath.stream().map(path -> path.toAbsolutePath().normalize()).toList();
    extraJvmOptions = List.copyOf(extraJvmOptions);
  }

  /** Replaces the main classes, and appends the class path entries that hold {@code classes}. */
  public LaunchOptions withMainClasses(
      String wormholeMain, String replicaMain, Class<?>... classes) {
    List<Path> classPath =
        Arrays.stream(classes).map(type -> Jars.locateClass(type.getName())).distinct().toList();
    return new LaunchOptions(
        wormholeMain, replicaMain, classPath, extraJvmOptions, restartWormhole, log);
  }

  public LaunchOptions withLog(Consumer<String> newLog) {
    return new LaunchOptions(
        wormholeMainClass,
        replicaMainClass,
        extraClassPath,
        extraJvmOptions,
        restartWormhole,
        newLog);
  }
}
