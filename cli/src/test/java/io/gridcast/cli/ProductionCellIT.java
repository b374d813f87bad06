package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.api.StateMachine;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.Result;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.Ports;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.config.RecoverySpec;
import io.gridcast.provisioning.config.Waiver;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.jar.JarOutputStream;
import java.util.zip.ZipEntry;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/tasks/deployment.md and docs/tasks/runbooks.md on 7 hosts on this machine. */
class ProductionCellIT {
  private final String namespace = "gridcast-test-" + UUID.randomUUID();
  private final Map<Integer, Run> runs = new HashMap<>();

  @TempDir Path scratch;
  private Installation gridcast;
  private Path administration;
  private boolean namespaceCreated;

  @BeforeEach
  void createBundles() throws Exception {
    gridcast = Installation.unpackHostArchive(scratch);
    administration = scratch.resolve("administration");
    List<String> reimageCommand =
        List.of("touch", scratch.resolve("reimaged-{shard}-{slot}-{endpoint}").toString());
    Inventory local = Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    Inventory inventory =
        new Inventory(
            1,
            1,
            1,
            1,
            1,
            new RecoverySpec(0, 0, 32, 600, 10_000, 4, reimageCommand, List.of()),
            new IsolationSpec(
                namespace, IsolationSpec.DEFAULT.firstUserId(), 4096, Waiver.values()),
            local.hosts());
    Path file =
        Files.writeString(scratch.resolve("inventory.toml"), InventoryFile.format(inventory));
    gridcast.getOutput(
        "init", file, "--dir", administration, "--application", writeApplicationJar("1"));
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      installBundle(host);
    }
  }

  @AfterEach
  void stopHosts() throws Exception {
    runs.values().forEach(Run::close);
    if (namespaceCreated) {
      gridcast.runProgram("ip", "netns", "delete", namespace);
    }
  }

  @Test
  void refusesToStartWithoutIsolation() throws Exception {
    Outcome outcome = gridcast.runCommand("start", "--dir", getMachine(0));
    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.errors()).hasLineCount(1).contains("refusing to start without", namespace);
  }

  @Test
  void keepsDataThroughReplacementRolloutAndForcedColdStart() throws Exception {
    createControlNamespace();
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      Host.formatHost(HostBundle.open(getMachine(host)));
    }
    assertThat(gridcast.runCommand("format", "--dir", getMachine(0)).errors())
        .contains("is not empty");
    startHosts(0, 1, 2, 3, 4, 5, 6);
    waitUntilReady();
    sendMessage(client -> client.update(new byte[] {42}));

    checkRootProcess(0);
    checkWaivers();
    replaceHost(6);
    rollOutImage();
    forceColdStart();
    assertThat(sendMessage(client -> client.query(new byte[] {0}))).containsExactly(42);
  }

  /** It serves no HTTP, and can load no class of the tools, which include hostile code. */
  private void checkRootProcess(int host) throws IOException {
    Run run = runs.get(host);
    MonitoringIT.checkServerIsUnprivileged(
        run, HostBundle.open(getMachine(host)).host().basePort());
    List<String> arguments = List.of(run.process().info().arguments().orElseThrow());
    Path library = scratch.resolve("lib/gridcast/current/lib").toRealPath();
    assertThat(arguments.get(arguments.indexOf("-cp") + 1)).isEqualTo(library + "/*");
    String tools = "glob:**/gridcast-{bench,hostile,simulator}*.jar";
    assertThat(library.resolve("tools")).doesNotExist();
    assertThat(library).isDirectoryNotContaining(tools);
  }

  /** The hosts report their own waivers, which this inventory lacks. */
  private void checkWaivers() throws Exception {
    Path inventory = scratch.resolve("inventory.toml");
    Files.writeString(inventory, Files.readString(inventory).replace(" = true", " = false"));
    assertThat(gridcast.runCommand("status", "--inventory", inventory).output())
        .contains("assume_durable_syncs", "allow_shared_log_disk", "assume_firewall");
  }

  private void replaceHost(int host) throws Exception {
    runs.remove(host).close();
    FileTrees.deleteTree(getMachine(host));
    installBundle(host);
    startHosts(host);
    waitUntilReady();
    assertThat(Files.readString(runs.get(host).errorFile())).contains("joins as a replacement");
  }

  private void rollOutImage() throws Exception {
    String image =
        gridcast.getOutput(
            "image", "build", "--dir", administration, "--application", writeApplicationJar("2"));
    Path relativePath = Path.of("images", image);
    FileTrees.copyTree(
        getOriginalBundle(0).resolve(relativePath), getMachine(0).resolve(relativePath));
    gridcast.getOutput("image", "pin", "--dir", getMachine(1), image);
    assertThat(scratch.resolve("reimaged-0-1-1")).doesNotExist();
    gridcast.getOutput("rebuild", "--dir", getMachine(0), "--group", 0, "--slot", 1);
    assertThat(scratch.resolve("reimaged-0-1-1")).exists();

    List<HostBundle> hosts = Deployment.openHostBundles(getMachine(1));
    long pid = StatusCollector.collectStatus(hosts).groups().get(0).replicas().get(1).pid();
    assertThat(Files.readString(Path.of("/proc/" + pid + "/cmdline"))).contains(image);
  }

  private void forceColdStart() throws Exception {
    runs.values().forEach(run -> run.process().destroyForcibly());
    runs.values().forEach(Run::close);
    runs.clear();
    startHosts(0, 1, 2, 3);
    List<HostBundle> hosts = Deployment.openHostBundles(getMachine(0));
    Installation.waitUntil(
        "4 reachable hosts",
        () ->
            StatusCollector.collectStatus(hosts).cells().values().stream()
                .anyMatch(cell -> cell.log().reachableHosts().size() == 4));
    assertThat(gridcast.runCommand("status", "--dir", getMachine(0)).exitCode()).isEqualTo(3);
    assertThat(gridcast.runCommand("cold-start", "--dir", getMachine(0)).errors())
        .contains("may be lost", "--accept-data-loss");
    gridcast.getOutput("cold-start", "--dir", getMachine(0), "--accept-data-loss");
    waitUntilReady();
  }

  private void createControlNamespace() throws Exception {
    try (Isolation isolation = Isolation.createLocal()) {
      assumeTrue(
          isolation.getMissingGuards().isEmpty(),
          "this machine lacks " + isolation.getMissingGuards());
    }
    gridcast.runProgram("ip", "netns", "add", namespace);
    namespaceCreated = true;
    gridcast.runProgram("ip", "-n", namespace, "link", "set", "lo", "up");
  }

  private byte[] sendMessage(Function<GroupClient, CompletableFuture<Result>> sender)
      throws Exception {
    ClientBundle bundle = ClientBundle.read(administration.resolve("clients/substation-0.bundle"));
    try (ClientRuntime runtime = ClientRuntime.start()) {
      return sender.apply(runtime.connect(bundle, 0)).get().value();
    }
  }

  private void startHosts(int... hosts) throws IOException {
    for (int host : hosts) {
      runs.put(host, gridcast.startCommand("start", "--dir", getMachine(host)));
    }
  }

  private void waitUntilReady() throws Exception {
    for (Run run : runs.values()) {
      run.waitUntilReady();
    }
  }

  private void installBundle(int host) throws IOException {
    FileTrees.copyTree(getOriginalBundle(host), getMachine(host));
    if (host > 0) { // Training one start-up cache instead of 7 shortens the test.
      FileTrees.deleteTree(getMachine(host).resolve("images"));
      Files.createSymbolicLink(getMachine(host).resolve("images"), getMachine(0).resolve("images"));
    }
  }

  private Path getOriginalBundle(int host) {
    return administration.resolve("hosts/host-" + host);
  }

  private Path getMachine(int host) {
    return scratch.resolve("machine-" + host);
  }

  private Path writeApplicationJar(String version) throws IOException {
    Path jar = scratch.resolve("register-" + version + ".jar");
    String className = RegisterApplication.class.getName();
    String classFile = className.replace('.', '/') + ".class";
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar));
        InputStream input = RegisterApplication.class.getResourceAsStream("/" + classFile)) {
      output.putNextEntry(new ZipEntry("version-" + version));
      output.putNextEntry(new ZipEntry(classFile));
      input.transferTo(output);
      output.putNextEntry(new ZipEntry("META-INF/services/" + StateMachine.class.getName()));
      output.write(className.getBytes(StandardCharsets.UTF_8));
    }
    return jar;
  }
}
