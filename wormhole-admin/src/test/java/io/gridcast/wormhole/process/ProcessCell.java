package io.gridcast.wormhole.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.BootClock;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.ImageDigest;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.tools.AdminClient;
import io.gridcast.wormhole.tools.ConfigWriter;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Seven wormhole processes on loopback. */
final class ProcessCell implements AutoCloseable {
  final List<WormholeConfig> configs = new ArrayList<>();
  final Process[] processes = new Process[Thresholds.SLOT_COUNT];

  private final Path root;

  ProcessCell(Path root, List<Integer> shards, List<String> replicaCommand) throws IOException {
    this.root = root;
    List<InetSocketAddress> addresses = findFreeAddresses();

    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      Path base = root.resolve("h" + host);
      Digest digest = writeImage(base.resolve("images"), "version 1");
      WormholeConfig config =
          new WormholeConfig(
              CoreSettings.createDefault(host, shards, Duration.ZERO),
              new CellId(1),
              addresses,
              base.resolve("keys"),
              base.resolve("data"),
              base.resolve("replicas"),
              base.resolve("run"),
              base.resolve("log"),
              base.resolve("images"),
              digest,
              replicaCommand);
      ConfigWriter.writeConfig(config, getConfigFile(host));
      DataDirectories.initializeDataDirectory(config);
      configs.add(config);
    }
    ConfigWriter.generateKeyFiles(configs.stream().map(WormholeConfig::keyFile).toList());
  }

  static Digest writeImage(Path imagesDirectory, String code) throws IOException {
    Path image = Files.createDirectories(imagesDirectory.resolve("new"));
    Files.writeString(image.resolve("code"), code);
    new ImageManifest(1, List.of(new Digest(1, 0, 0, 0))).write(image);
    Digest digest = ImageDigest.compute(image);
    Files.move(image, image.resolveSibling(digest.toString()));
    return digest;
  }

  static List<String> getJavaCommand(Class<?> mainClass) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-Xmn8m",
        "-Xmx128m",
        "-cp",
        System.getProperty("java.class.path"),
        mainClass.getName());
  }

  /** Polls {@code condition}. An unreachable wormhole counts as false. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = BootClock.getNanos() + TimeUnit.MINUTES.toNanos(2);
    while (!evaluateCondition(condition)) {
      assertThat(deadlineNanos - BootClock.getNanos())
          .as("time left for the condition")
          .isPositive();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
  }

  Path getConfigFile(int host) {
    return root.resolve("h" + host).resolve("wormhole.properties");
  }

  void startHost(int host, List<String> javaCommand) throws IOException {
    List<String> command = new ArrayList<>(javaCommand);
    command.addAll(List.of("--exit-on-stdin-eof", getConfigFile(host).toString()));
    processes[host] =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(root.resolve("output-" + host).toFile()))
            .start();
  }

  void killHost(int host) {
    if (processes[host] != null) {
      List<ProcessHandle> descendants = processes[host].descendants().toList();
      processes[host].destroyForcibly().onExit().join();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }

  AdminClient getClient(int host) {
    return new AdminClient(configs.get(host).getAdminSocket(), Duration.ofSeconds(10));
  }

  @Override
  public void close() {
    for (int host = 0; host < processes.length; host++) {
      killHost(host);
    }
  }

  private static boolean evaluateCondition(Callable<Boolean> condition) throws Exception {
    try {
      return condition.call();
    } catch (IOException | RefusedException e) {
      return false;
    }
  }

  private static List<InetSocketAddress> findFreeAddresses() throws IOException {
    List<DatagramSocket> sockets = new ArrayList<>();
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      sockets.add(new DatagramSocket(0, InetAddress.getLoopbackAddress()));
    }
    List<InetSocketAddress> addresses =
        sockets.stream().map(socket -> (InetSocketAddress) socket.getLocalSocketAddress()).toList();
    sockets.forEach(DatagramSocket::close);
    return addresses;
  }
}
