package io.gridcast.wormhole.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.BootClock;
import io.gridcast.base.Digest;
import io.gridcast.host.agent.Agent;
import io.gridcast.host.agent.AgentConfig;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.config.SocketPaths;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.tools.AdminClient;
import io.gridcast.wormhole.tools.ConfigWriter;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import io.gridcast.wormhole.tools.ImageDigest;
import java.io.IOException;
import java.io.InputStream;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Seven wormhole processes on loopback, whose agents run in this JVM. */
public final class ProcessCell implements AutoCloseable {
  public final List<WormholeConfig> configs = new ArrayList<>();
  public final List<AgentConfig> agentConfigs = new ArrayList<>();
  final Agent[] agents = new Agent[Thresholds.SLOT_COUNT];
  final Process[] processes = new Process[Thresholds.SLOT_COUNT];

  private final Map<Integer, CompletableFuture<Void>> auditCopies = new HashMap<>();
  private final Path root;

  public ProcessCell(Path root, List<Integer> shards, List<String> replicaCommand)
      throws IOException {
    this.root = root;
    List<InetSocketAddress> addresses = findFreeAddresses();

    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      Path base = root.resolve("h" + host);
      Image image = writeImage(base.resolve("images"), "version 1");
      WormholeConfig config =
          new WormholeConfig(
              CoreSettingsRules.createDefault(host, shards, Duration.ZERO),
              new CellId(1),
              addresses,
              base.resolve("keys"),
              base.resolve("data"),
              base.resolve("replicas/wormhole"),
              new SocketPaths(base.resolve("run"), null),
              Files.createDirectories(base.resolve("log")),
              image,
              1L << 30);
      agentConfigs.add(
          new AgentConfig(
              config.cellId(),
              host,
              shards,
              config.sockets(),
              base.resolve("replicas"),
              config.logDirectory(),
              base.resolve("images"),
              replicaCommand));
      ConfigWriter.writeConfig(config, getConfigFile(host));
      DataDirectories.initializeDataDirectory(config);
      configs.add(config);
    }
    ConfigWriter.generateKeyFiles(configs.stream().map(WormholeConfig::keyFile).toList());
  }

  public static Image writeImage(Path imagesDirectory, String code) throws IOException {
    Path image = Files.createDirectories(imagesDirectory.resolve("new"));
    Files.writeString(image.resolve("code"), code);
    ImageManifest manifest = new ImageManifest(1, List.of(new Digest(1, 0, 0, 0)));
    manifest.write(image);
    Digest digest = ImageDigest.compute(image);
    Files.move(image, image.resolveSibling(digest.toString()));
    return new Image(digest, manifest);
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
  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = BootClock.getNanos() + TimeUnit.MINUTES.toNanos(2);
    while (!evaluateCondition(condition)) {
      assertThat(deadlineNanos - BootClock.getNanos())
          .as("time left for the condition")
          .isPositive();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
  }

  Path getConfigFile(int host) {
    return root.resolve("h" + host).resolve("wormhole.config");
  }

  Path getOutputFile(int host) {
    return root.resolve("output-" + host);
  }

  void startHost(int host, List<String> javaCommand) throws IOException {
    List<String> command = new ArrayList<>(javaCommand);
    command.addAll(List.of("--exit-on-stdin-eof", getConfigFile(host).toString()));
    processes[host] =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(getOutputFile(host).toFile()))
            .start();
    InputStream output = processes[host].getInputStream();
    Path logDirectory = configs.get(host).logDirectory();
    auditCopies.put(
        host,
        CompletableFuture.runAsync(
            () -> AuditLog.copyEvents(output, logDirectory, System.err::println),
            task -> new Thread(task).start()));
    if (agents[host] == null) {
      agents[host] = Agent.start(agentConfigs.get(host), () -> 0, System.err::println);
    }
  }

  void killHost(int host) {
    if (processes[host] != null) {
      processes[host].toHandle().destroyForcibly(); // It leaves the pipe open.
      processes[host].onExit().join();
      auditCopies.get(host).join();
    }
    if (agents[host] != null) {
      agents[host].close();
      agents[host] = null;
    }
  }

  /** Returns the directory of the host's first replica. */
  Path getReplicaDirectory(int host) throws IOException {
    WormholeExport.ReplicaProcess replica = getClient(host).getStatus().replicas().get(0);
    return agentConfigs
        .get(host)
        .getReplicaDirectory(new ReplicaEndpoint(replica.shard(), replica.endpoint()));
  }

  AdminClient getClient(int host) {
    return new AdminClient(configs.get(host).sockets().getAdminSocket(), Duration.ofSeconds(10));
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
