package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.base.Digest;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.files.BlockDevices;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.Diagnostics;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a real cell, one of whose replicas exceeds its limits. Its large files are sparse. */
class ContainmentTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> LOG_LINES = new CopyOnWriteArrayList<>();

  @TempDir static Path directory;
  private static LocalCell cell;
  private static boolean hasIoController;

  @BeforeAll
  static void startCell() throws Exception {
    assumeTrue(Sandbox.findFailure().isEmpty(), "this machine lacks the sandbox");
    Inventory local = Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    IsolationSpec spec = new IsolationSpec("unused", IsolationSpec.DEFAULT.firstUserId(), 1024);
    Inventory inventory =
        new Inventory(1, 0, 0, 1, 1, local.recovery().withInterval(0), spec, local.hosts());
    cell =
        LocalCell.start(
            Deployment.createDevelopment(directory.resolve("cell"), inventory, null),
            IsolationTest.OPTIONS.withLog(LOG_LINES::add),
            Isolation.createLocal());
    hasIoController = LOG_LINES.stream().noneMatch(line -> line.contains("I/O control groups"));
  }

  @AfterAll
  static void stopCell() throws IOException {
    if (cell != null) {
      cell.close();
    }
  }

  @BeforeEach
  void waitUntilReady() throws Exception {
    cell.waitUntilReady(TIMEOUT);
    LOG_LINES.clear();
  }

  @Test
  void replicaBindsNoPortOfItsSuccessorOrOfAStoppedNeighbour() throws Exception {
    Host neighbour = cell.getHosts().get(1);
    int endpoint = getReplica(cell.getStatus()).committed().endpoint();
    String ownPort =
        "bind 127.0.0.1 " + getBundle().host().listEndpointPorts(0, endpoint).get(0) + " true true";
    List<String> operations = new ArrayList<>(List.of(ownPort));
    List<Integer> ports = new ArrayList<>(neighbour.getBundle().host().listReplicaPorts(1));
    ports.addAll(getBundle().host().listEndpointPorts(0, 1 - endpoint));
    for (int port : ports) {
      for (String options : List.of("false false", "true false", "false true", "true true")) {

        operations.add("bind 127.0.0.1 " + port + " " + options);
        operations.add("bind 0.0.0.0 " + port + " " + options);
      }
    }
    neighbour.stop();
    try {
      assertThat(IsolationTest.runProbes(cell, operations)).containsExactly(ownPort);
    } finally {
      neighbour.start();
    }
  }

  @Test
  void replicaCreatesNoSystemVObject() throws Exception {
    List<String> operations =
        List.of("run ipcmk -V", "run ipcmk -M 4096", "run ipcmk -Q", "run ipcmk -S 1");
    assertThat(IsolationTest.runProbes(cell, operations)).containsExactly("run ipcmk -V");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          memoryBytes @ for i in 1 2 3; do dd if=/dev/urandom bs=350M count=1 | sleep 99 & done
          diskBytes @ truncate -s 9G excess-1 excess-2
          diskBytes @ exec 7>excess; rm excess; truncate -s 18G /proc/self/fd/7
          mappingCount @ touch excess; /usr/bin/python3 -c "import ctypes, sys, time; map_file = ctypes.CDLL(None).mmap; [map_file(None, 4096, 1, 1, 0, 0) for _ in range(20000)]; time.sleep(99)" <excess
          fileCount @ touch excess-{1..4200}
          fileCount @ mkdir -p excess-1/2/3/4/5/6/7/8/9
          descriptorCount @ for i in {1..900}; do exec {d}</dev/null; done; for i in {1..9}; do sleep 99 & done
          """)
  void replicaAboveALimitIsKilledRebuiltAndErased(String limitName, String script)
      throws Exception {
    long rebuildCount = getReplica(cell.getStatus()).committed().rebuildCount();
    Path replicaDirectory = IsolationTest.getProbedDirectory(cell);
    String command =
        "run cd %s && setsid --fork bash -c 'until [ -e begin ]; do sleep .05; done; %s; sleep 99'"
            .formatted(replicaDirectory, script);
    assertThat(IsolationTest.runProbes(cell, List.of(command))).hasSize(1);
    Files.createFile(replicaDirectory.resolve("begin"));

    cell.waitForStatus(
        status -> status.isReady() && getReplica(status).isRebuiltSince(rebuildCount), TIMEOUT);

    assertThat(LOG_LINES)
        .isNotEmpty()
        .allMatch(line -> line.startsWith("host-0: killed the replica of shard=0: " + limitName));
    cell.waitForStatus(
        status ->
            status.getAlarms().stream()
                .map(DeploymentStatus.CellAlarm::alarm)
                .anyMatch(
                    alarm ->
                        alarm.type() == CellStatus.AlarmType.RESOURCE_LIMIT
                            && alarm.message().contains(limitName)),
        TIMEOUT);
    assertThat(
            ChildProcesses.waitUntil(
                () -> Files.notExists(replicaDirectory.resolve("begin")), TIMEOUT))
        .isTrue();
  }

  @Test
  void erasesOnlyAPredecessorThatGrewPastTheLimit() throws Exception {
    HostBundle bundle = createStoppedBundle("stopped");
    ReplicaEndpoint instance =
        new ReplicaEndpoint(0, getReplica(cell.getStatus()).committed().endpoint());
    AdminClient adminClient = cell.getHosts().get(0).getAdminClient();
    ResourceMonitor.StatusSource statusSource = () -> adminClient.getStatus().cell();
    ResourceMonitor earlierMonitor =
        new ResourceMonitor(
            bundle,
            cell.getHosts().get(0)::replaceDirectory,
            statusSource,
            endpoint -> 0,
            (group, message) -> {});
    Path file = createSparseFile(bundle, instance.getOther().getDirectoryName());
    List<SandboxProcesses> sandboxes =
        List.of(new SandboxProcesses(instance, ProcessHandle.current(), List.of()));

    new ResourceMonitor(
            bundle,
            cell.getHosts().get(0)::replaceDirectory,
            statusSource,
            endpoint -> 0,
            (group, message) -> {})
        .enforceLimits(sandboxes);
    assertThat(file).as("stored before the monitor's start").exists();
    earlierMonitor.enforceLimits(List.of());
    assertThat(file).as("no successor runs").exists();
    earlierMonitor.enforceLimits(sandboxes);
    assertThat(file).doesNotExist();
  }

  @Test
  void keepsAnOversizedPredecessorUntilACheckpointIncludesItsRemoval() throws Exception {
    HostBundle bundle = createStoppedBundle("last-copy");
    CellStatus[] status = {createJoinerStatus(0, false)};
    ResourceMonitor monitor = createMonitor(bundle, () -> status[0]);
    Path file = createSparseFile(bundle, new ReplicaEndpoint(0, 0).getDirectoryName());
    List<SandboxProcesses> sandboxes =
        List.of(
            new SandboxProcesses(new ReplicaEndpoint(0, 1), ProcessHandle.current(), List.of()));

    monitor.enforceLimits(sandboxes);
    assertThat(file).exists();
    status[0] = createJoinerStatus(0, true);
    monitor.enforceLimits(sandboxes);
    assertThat(file).doesNotExist();
  }

  @Test
  void diskLimitFollowsTheLargestStateThatTheGroupHasReported() throws Exception {
    HostBundle bundle = createStoppedBundle("large-state");
    CellStatus[] status = {createJoinerStatus(7L << 30, false)};
    ResourceMonitor monitor = createMonitor(bundle, () -> status[0]);
    ReplicaEndpoint endpoint = new ReplicaEndpoint(0, 1);
    createSparseFile(bundle, endpoint.getDirectoryName());
    Process replica = new ProcessBuilder("cat").start();
    try {
      List<SandboxProcesses> sandboxes =
          List.of(new SandboxProcesses(endpoint, replica.toHandle(), List.of()));
      monitor.enforceLimits(sandboxes);
      status[0] = createJoinerStatus(0, false);
      monitor.enforceLimits(sandboxes);
      assertThat(replica.isAlive()).isTrue();
    } finally {
      replica.destroyForcibly();
    }
  }

  private static HostBundle createStoppedBundle(String name) throws IOException {
    Deployment deployment =
        Deployment.createDevelopment(
            directory.resolve(name), Inventory.createLocal(1, Inventory.DEFAULT_BASE_PORT), null);
    return HostBundle.open(deployment.getDirectory().resolve("hosts/host-0"));
  }

  private static ResourceMonitor createMonitor(
      HostBundle bundle, ResourceMonitor.StatusSource statusSource) throws IOException {
    return new ResourceMonitor(
        bundle,
        cell.getHosts().get(0)::replaceDirectory,
        statusSource,
        endpoint -> 0,
        (group, message) -> {
          throw new AssertionError(message);
        });
  }

  /** Returns a status in which slot 0 of group 0 has a joiner on endpoint 1. */
  private static CellStatus createJoinerStatus(long stateBytes, boolean isViewCheckpointed)
      throws IOException {
    CellStatus actual = cell.getHosts().get(0).getAdminClient().getStatus().cell();
    ShardStatus.Slot slot =
        new ShardStatus.Slot(
            0,
            Member.State.JOINING,
            2,
            0,
            1,
            RebuildKind.ORDERED,
            "",
            false,
            false,
            Digest.ZERO,
            Digest.ZERO,
            Progress.BLOCKED,
            1,
            Optional.empty());
    ShardStatus group =
        new ShardStatus(
            0,
            View.INITIAL,
            0,
            0,
            false,
            false,
            List.of(),
            0,
            0,
            List.of(slot),
            actual.shards().get(0).local(),
            Optional.empty());
    Diagnostics.Shard facts =
        new Diagnostics.Shard(
            stateBytes, isViewCheckpointed, false, "", "", Optional.empty(), List.of());
    return new CellStatus(
        actual.log(),
        0,
        0,
        0,
        actual.rollout(),
        List.of(),
        List.of(group),
        new Diagnostics(0, 0, "", "", Map.of(), "", List.of(), List.of(facts)));
  }

  @Test
  void heavyWriterIsThrottledOnlyUnderCongestionAndKilledIfThatHasNoEffect() throws Exception {
    assumeTrue(hasIoController, "this machine lacks the I/O controller");
    Process heavy = new ProcessBuilder("cat").start();
    Process light = new ProcessBuilder("cat").start();
    // The other endpoint is a joiner's, which has a higher guaranteed rate.
    int endpoint = getReplica(cell.getStatus()).committed().endpoint();
    String heavyName = "0_" + endpoint;
    String lightName = "1_" + endpoint;
    try (ControlGroups groups = ControlGroups.create("io", 1, List.of(heavyName, lightName))) {
      IoController controller = new IoController(groups, BlockDevices.findDevice(directory));
      AtomicReference<Duration> syncTime = new AtomicReference<>(Duration.ofMillis(1));
      DiskThrottler throttler =
          new DiskThrottler(
              getBundle(),
              cell.getHosts().get(0).getAdminClient(),
              controller,
              file -> syncTime.get(),
              (group, message) -> LOG_LINES.add(message));
      String limitFile = groups.isVersion2() ? "io.max" : IoMetric.WRITE_BYTES.version1File;

      simulateWrites(throttler, endpoint, heavy, light);
      assertThat(Files.readString(groups.getDirectory(heavyName).resolve(limitFile))).isEmpty();
      assertThat(LOG_LINES).isEmpty();

      syncTime.set(Duration.ofMillis(200));
      simulateWrites(throttler, endpoint, heavy, light);
      assertThat(Files.readString(groups.getDirectory(heavyName).resolve(limitFile)))
          .contains(Long.toString(IoMetric.WRITE_BYTES.guaranteedRate));
      assertThat(Files.readString(groups.getDirectory(lightName).resolve(limitFile))).isEmpty();
      assertThat(heavy.onExit()).succeedsWithin(TIMEOUT);
      assertThat(light.isAlive()).isTrue();
    } finally {
      heavy.destroyForcibly();
      light.destroyForcibly();
    }
  }

  /** Polls with procfs counters that grow by 1 TiB for group 0, and by one byte for group 1. */
  private static void simulateWrites(DiskThrottler throttler, int endpoint, Process... writers)
      throws IOException {
    for (long poll = 0; poll < 40; poll++) {
      List<SandboxProcesses> sandboxes = new ArrayList<>();
      for (int group = 0; group < writers.length; group++) {
        Path process = Files.createDirectories(directory.resolve("process-" + group));
        Files.writeString(
            process.resolve("io"), "write_bytes: " + (group == 0 ? poll << 40 : poll));
        sandboxes.add(
            new SandboxProcesses(
                new ReplicaEndpoint(group, endpoint), writers[group].toHandle(), List.of(process)));
      }
      throttler.adjustLimits(sandboxes);
    }
  }

  private static Path createSparseFile(HostBundle bundle, String directoryName) throws IOException {
    Path file =
        Files.createDirectories(bundle.getReplicasDirectory().resolve(directoryName))
            .resolve("sparse");
    assertThat(ChildProcesses.findFailure(List.of("truncate", "-s", "20G", file.toString())))
        .isEmpty();
    return file;
  }

  private static HostBundle getBundle() {
    return cell.getHosts().get(0).getBundle();
  }

  private static ReplicaReport getReplica(DeploymentStatus status) {
    return status.groups().get(0).replicas().get(0);
  }
}
