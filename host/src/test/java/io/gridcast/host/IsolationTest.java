package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.process.SyncMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real cells whose replicas try what the guards forbid, on those cells' own resources. */
class IsolationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final LaunchOptions OPTIONS =
      LaunchOptions.DEFAULT.withMainClasses(
          LaunchOptions.DEFAULT.wormholeMainClass(),
          ProbingReplicaMain.class.getName(),
          ProbingReplicaMain.class,
          ChildProcesses.class);

  @TempDir static Path directory;
  private static LocalCell isolatedCell;
  private static List<String> missingGuards;
  private static final List<String> LOG_LINES = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void startIsolatedCell() throws Exception {
    Isolation isolation = Isolation.createLocal();
    missingGuards = isolation.getMissingGuards();
    if (missingGuards.isEmpty()) {
      isolatedCell = startCell("isolated cell", isolation);
    } else {
      isolation.close();
    }
  }

  @AfterAll
  static void stopIsolatedCell() throws IOException {
    if (isolatedCell != null) {
      isolatedCell.close();
    }
  }

  /** Shows that each probe can succeed, so that its failure under isolation means something. */
  @Test
  void forbiddenOperationsSucceedWithoutIsolation() throws Exception {
    try (LocalCell cell = startCell("open", Isolation.createDisabled())) {
      List<String> operations = listForbiddenOperations(cell);
      assertThat(runProbes(cell, operations)).isEqualTo(operations);
      long rejectedCount = getRejectedFrameCount(cell.getStatus());
      runProbes(cell, List.of(createControlFrameProbe(cell)));
      cell.waitForStatus(status -> getRejectedFrameCount(status) > rejectedCount, TIMEOUT);
    }
  }

  @Test
  void replicaReachesNoKeyFileSocketOrProcessOfAnother() throws Exception {
    LocalCell cell = getIsolatedCell();
    String ownFile = "create " + getProbedDirectory(cell).resolve("a");
    List<String> operations = new ArrayList<>(listForbiddenOperations(cell));
    operations.addAll(
        List.of(
            ownFile,
            "run true",
            "run unshare --user true",
            "run echo 0 >/proc/self/oom_score_adj"));
    assertThat(runProbes(cell, operations)).containsExactly(ownFile, "run true");
  }

  @Test
  void replicaPutsNoFrameOnTheControlChannel() throws Exception {
    LocalCell cell = getIsolatedCell();
    long rejectedCount = getRejectedFrameCount(cell.getStatus());
    assertThat(runProbes(cell, Collections.nCopies(100, createControlFrameProbe(cell))))
        .hasSize(100);
    assertThat(getRejectedFrameCount(cell.getStatus())).isEqualTo(rejectedCount);
    assertThat(Files.readSymbolicLink(getProcFile(getReplicaPid(cell, 0), "ns/net")))
        .isNotEqualTo(Files.readSymbolicLink(getProcFile(getWormhole(cell).pid(), "ns/net")));
  }

  @Test
  void replicasHaveOwnUsersLimitsAndNoPrivileges() throws Exception {
    LocalCell cell = getIsolatedCell();
    Set<Object> userIds = new HashSet<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      long pid = getReplicaPid(cell, slot);
      userIds.add(Files.getAttribute(getProcFile(pid, "task"), "unix:uid"));
      assertThat(Files.readString(getProcFile(pid, "status")))
          .contains("NoNewPrivs:\t1", "CapEff:\t0000000000000000", "CapBnd:\t0000000000000000");
      assertThat(Files.readString(getProcFile(pid, "limits")))
          .containsPattern("Max processes +256 ")
          .containsPattern("Max data size +4294967296 ")
          .containsPattern("Max realtime priority +0 ");
      assertThat(getSchedulingPolicy(pid)).isZero();
      assertThat(getProcFile(pid, "oom_score_adj")).hasContent("500");
    }
    assertThat(userIds).hasSize(Thresholds.SLOT_COUNT).doesNotContain(0);
    assertThat(getSchedulingPolicy(getWormhole(cell).pid())).isEqualTo(2); // SCHED_RR
    List<String> ordinaryThreadNames = new ArrayList<>();
    for (Path thread : FileTrees.listDirectory(getProcFile(getWormhole(cell).pid(), "task"))) {
      try {
        String stat = Files.readString(thread.resolve("stat"));
        if (stat.substring(stat.lastIndexOf(')')).split(" ", -1)[39].equals("0")) {
          ordinaryThreadNames.add(Files.readString(thread.resolve("comm")).strip());
        }
      } catch (IOException ignored) {
        // The thread has ended.
      }
    }
    assertThat(ordinaryThreadNames).containsExactly("disk");
  }

  @Test
  void wormholeHasItsOwnUserAndSeesNoFileOfAReplica() throws Exception {
    LocalCell cell = getIsolatedCell();
    long pid = getWormhole(cell).pid();
    Set<Object> otherUserIds = new HashSet<>(Set.of(0));
    for (Host host : cell.getHosts()) {
      long replicaPid = getReplicaPid(cell, host.getBundle().getSlot());
      otherUserIds.add(Files.getAttribute(getProcFile(replicaPid, "task"), "unix:uid"));
    }
    HostBundle bundle = getProbedHost(cell).getBundle();
    String root = getProcFile(pid, "root").toString();

    assertThat(Files.getAttribute(getProcFile(pid, "task"), "unix:uid")).isNotIn(otherUserIds);
    assertThat(Files.readString(getProcFile(pid, "status")))
        .contains("NoNewPrivs:\t1")
        .containsPattern("CapBnd:\t000000000[01]000000"); // At most CAP_SYS_RESOURCE.
    assertThat(getWormhole(cell).children()).isEmpty();
    assertThat(Path.of(root + bundle.getWormholeDataDirectory(), "segment-0")).exists();
    assertThat(
            List.of(
                getProbedDirectory(cell), bundle.getImageStore().directory(), bundle.getKeyFile()))
        .allMatch(Files::exists)
        .noneMatch(path -> Files.exists(Path.of(root + path)));
  }

  @Test
  void wormholeRestoresItsDeletedDirectory() throws Exception {
    LocalCell cell = getIsolatedCell();
    ProcessHandle wormhole = getWormhole(cell);
    Path dataDirectory = getProbedHost(cell).getBundle().getWormholeDataDirectory();

    FileTrees.deleteTree(Files.move(dataDirectory, directory.resolve("deleted")));

    assertThat(
            ChildProcesses.waitUntil(
                () -> dataDirectory.resolve("segment-0").toFile().length() > 0,
                Duration.ofSeconds(20)))
        .isTrue();
    assertThat(getWormhole(cell)).isEqualTo(wormhole);
  }

  @Test
  void wormholeOpensFilesThatRootOwned() throws Exception {
    LocalCell cell = getIsolatedCell();
    Host host = getProbedHost(cell);
    long commitIndex = host.getAdminClient().getStatus().cell().log().commitIndex();
    host.stop();
    WormholeConfig config = host.getWormholeConfig();
    Path syncMarker =
        SyncMarker.getFile(WormholeKeys.read(config.keyFile()).controlKeys().get(0), 0);
    List<String> command = new ArrayList<>(List.of("chown", "-R", "0:0"));
    Stream.of(
            config.dataDirectory(),
            config.watermarkDirectory(),
            config.logDirectory(),
            config.keyFile(),
            syncMarker)
        .forEach(path -> command.add(path.toString()));
    assertThat(ChildProcesses.findFailure(command)).isEmpty();

    host.start();
    host.waitUntilStarted();

    assertThat(host.getAdminClient().getStatus().cell().log().diskEmpty()).isFalse();
    cell.waitUntilReady(TIMEOUT);
    assertThat(host.getAdminClient().getStatus().cell().log().commitIndex())
        .isGreaterThan(commitIndex);
    assertThat(host.getLogFile()).content().doesNotContain("AccessDenied", "Permission denied");
  }

  @Test
  void replicaStartsAndStaysInItsOwnCpuGroup() throws Exception {
    LocalCell cell = getIsolatedCell();
    assumeTrue(
        LOG_LINES.stream().noneMatch(line -> line.contains("CPU control groups")),
        LOG_LINES.toString());
    String prefix =
        "/gridcast-"
            + ProcessHandle.current().pid()
            + "-"
            + getProbedHost(cell).getBundle().host().basePort()
            + "-";
    Path startFile = getProbedDirectory(cell).resolve(ProbingReplicaMain.START_CGROUP_FILE);
    int endpoint = getProbedReplica(cell).committed().endpoint();
    Path tasks = getProcFile(getReplicaPid(cell, 0), "task");

    assertThat(Files.readString(startFile)).contains(prefix + "0_" + endpoint + "\n");
    assertThat(
            ChildProcesses.waitUntil(
                () -> areAllThreadsInGroup(tasks, prefix + "0_" + endpoint + "\n"), TIMEOUT))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaOutlivesTheDeletionOfItsDirectory(boolean isReplaced) throws Exception {
    LocalCell cell = getIsolatedCell();
    long pid = getReplicaPid(cell, 0);
    Path replicaDirectory = getProbedDirectory(cell);
    Path sandboxDirectory = Path.of(getProcFile(pid, "root") + replicaDirectory.toString());
    ChildProcesses.waitUntil(() -> Files.exists(replicaDirectory.resolve("batches-0")), TIMEOUT);

    // Moved first, since the replica could restore a file while the others are deleted.
    Path deletedDirectory = Files.move(replicaDirectory, directory.resolve("deleted"));
    if (isReplaced) {
      Files.createFile(Files.createDirectory(replicaDirectory).resolve("foreign"));
    }
    FileTrees.deleteTree(deletedDirectory);

    assertThat(
            ChildProcesses.waitUntil(
                () -> Files.exists(sandboxDirectory.resolve("batches-0")), Duration.ofSeconds(20)))
        .as("the same process has restored its files")
        .isTrue();
    assertThat(replicaDirectory.resolve("batches-0")).exists();
    assertThat(sandboxDirectory.resolve("foreign")).doesNotExist();
    try (Stream<Path> siblings = Files.list(replicaDirectory.getParent())) {
      assertThat(siblings.anyMatch(sibling -> Files.exists(sibling.resolve("foreign"))))
          .as("the replacement is kept")
          .isEqualTo(isReplaced);
    }
    assertThat(Files.readAllLines(getProcFile(pid, "mounts")))
        .filteredOn(line -> line.contains(replicaDirectory.getFileName() + " "))
        .isNotEmpty()
        .allMatch(line -> line.contains("nosuid,nodev,noexec"));
  }

  @Test
  void detachedProcessDiesInRebuild() throws Exception {
    LocalCell cell = getIsolatedCell();
    ProcessHandle detached = startDetachedProcess(cell);
    rebuildProbedReplica(cell);
    assertThat(detached.info().command()).isEmpty();
  }

  @Test
  void predecessorsFilesAreReadableButDoNotCountAgainstTheUsersQuota() throws Exception {
    LocalCell cell = getIsolatedCell();
    Object oldUserId = Files.getAttribute(getProbedDirectory(cell), "unix:uid");
    rebuildProbedReplica(cell);
    Path directory = getProbedDirectory(cell);
    assertThat(Files.readAllLines(directory.resolve(ProbingReplicaMain.PREDECESSOR_FILE)))
        .filteredOn(line -> !line.equals("uid=0 readable=true")) // Sealed files belong to root.
        .containsOnly("uid=" + oldUserId + " readable=true");
    assertThat(Files.getAttribute(directory, "unix:uid")).isNotIn(0, oldUserId);
  }

  @Test
  void detachedProcessAndPausedReplicaDieWithTheWormhole() throws Exception {
    LocalCell cell = getIsolatedCell();
    ProcessHandle detached = startDetachedProcess(cell);
    ProcessHandle replica = ProcessHandle.of(getReplicaPid(cell, 0)).orElseThrow();
    assertThat(ChildProcesses.findFailure(List.of("sh", "-c", "kill -STOP " + replica.pid())))
        .isEmpty();
    getWormhole(cell).destroyForcibly();
    assertThat(
            ChildProcesses.waitUntil(
                () -> detached.info().command().isEmpty() && replica.info().command().isEmpty(),
                TIMEOUT))
        .isTrue();
  }

  @Test
  void productionStartNamesTheMissingNamespace() {
    IsolationSpec spec =
        new IsolationSpec("gridcast-test-" + UUID.randomUUID(), 1_900_000_000, 4096);
    assertThatThrownBy(() -> Isolation.createRequired(spec))
        .hasMessageContainingAll("refusing to start without", "network namespace");
  }

  private static LocalCell startCell(String name, Isolation isolation) throws Exception {
    Inventory inventory =
        Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    Deployment deployment = Deployment.createDevelopment(directory.resolve(name), inventory, null);
    LocalCell cell = LocalCell.start(deployment, OPTIONS.withLog(LOG_LINES::add), isolation);
    cell.waitUntilReady(TIMEOUT);
    return cell;
  }

  private static LocalCell getIsolatedCell() throws Exception {
    assumeTrue(missingGuards.isEmpty(), "this machine lacks " + missingGuards);
    isolatedCell.waitUntilReady(TIMEOUT);
    return isolatedCell;
  }

  private static void rebuildProbedReplica(LocalCell cell) throws Exception {
    long rebuildCount = getProbedHost(cell).getAdminClient().orderRebuild(0, 0, true);
    cell.waitForStatus(
        status ->
            status.isReady()
                && status.groups().get(0).replicas().get(0).isRebuiltSince(rebuildCount),
        TIMEOUT);
  }

  private static List<String> listForbiddenOperations(LocalCell cell) throws IOException {
    WormholeConfig own = getProbedHost(cell).getWormholeConfig();
    Path image =
        getProbedHost(cell).getBundle().getImageStore().getImageDirectory(own.image().digest());
    long wormholePid = getWormhole(cell).pid();
    return List.of(
        "read " + own.keyFile(),
        "read " + cell.getDeployment().getDirectory().resolve("authority.key"),
        "read /proc/" + wormholePid + "/environ",
        "list " + own.dataDirectory(),
        "list " + own.logDirectory(),
        "list " + cell.getHosts().get(1).getBundle().getReplicaDirectory(0, 0),
        "create " + image.resolve("a.jar"),
        "create " + image + ImageCaches.CACHE_SUFFIX + "/a.so",
        "connect " + own.sockets().getAdminSocket(),
        "run test -S '" + own.sockets().getAgentSocket() + "'",
        "run test -S '" + getReplicaSocket(getReplicaPid(cell, 1)) + "'",
        "run kill -0 " + wormholePid);
  }

  static Path getReplicaSocket(long pid) throws IOException {
    List<String> arguments = List.of(Files.readString(getProcFile(pid, "cmdline")).split("\0", -1));
    return Path.of(arguments.get(arguments.lastIndexOf("--socket") + 1));
  }

  private static String createControlFrameProbe(LocalCell cell) {
    return "send " + getProbedHost(cell).getBundle().host().basePort();
  }

  /** Starts an orphan in its own session, which no walk of the parent links would find. */
  private static ProcessHandle startDetachedProcess(LocalCell cell) throws IOException {
    assertThat(runProbes(cell, List.of("run setsid --fork sleep 300"))).hasSize(1);
    Supplier<Optional<ProcessHandle>> finder =
        () ->
            getProbedHost(cell).listReplicaProcesses().stream()
                .filter(process -> process.info().command().orElse("").endsWith("/sleep"))
                .findFirst();
    ChildProcesses.waitUntil(() -> finder.get().isPresent(), TIMEOUT);
    return finder.get().orElseThrow();
  }

  /** Returns the operations that succeeded in the replica of slot 0. */
  static List<String> runProbes(LocalCell cell, List<String> operations) throws IOException {
    return runProbes(getProbedDirectory(cell), operations);
  }

  static List<String> runProbes(Path replicaDirectory, List<String> operations) throws IOException {
    Path result = replicaDirectory.resolve(ProbingReplicaMain.RESULT_FILE);
    Files.deleteIfExists(result);
    Path request = Files.write(replicaDirectory.resolve("partial-request"), operations);
    FileTrees.makeReadable(request);
    Files.move(
        request,
        replicaDirectory.resolve(ProbingReplicaMain.REQUEST_FILE),
        StandardCopyOption.ATOMIC_MOVE);
    ChildProcesses.waitUntil(() -> Files.exists(result), TIMEOUT);
    return Files.readAllLines(result);
  }

  static Path getProbedDirectory(LocalCell cell) throws IOException {
    return getProbedReplica(cell).dataDirectory();
  }

  private static ReplicaReport getProbedReplica(LocalCell cell) throws IOException {
    return cell.getStatus().groups().get(0).replicas().get(0);
  }

  private static Host getProbedHost(LocalCell cell) {
    return cell.getHosts().get(0);
  }

  private static ProcessHandle getWormhole(LocalCell cell) {
    return getProbedHost(cell).findWormholeProcess().orElseThrow();
  }

  private static long getReplicaPid(LocalCell cell, int slot) throws IOException {
    return cell.getStatus().groups().get(0).replicas().get(slot).pid();
  }

  private static long getRejectedFrameCount(DeploymentStatus status) {
    return status.hosts().get(0).status().channel().rejectedFrameCount();
  }

  private static boolean areAllThreadsInGroup(Path tasks, String groupName) {
    try {
      for (Path task : FileTrees.listDirectory(tasks)) {
        if (!Files.readString(task.resolve("cgroup")).contains(groupName)) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      return false; // A thread has ended.
    }
  }

  private static Path getProcFile(long pid, String name) {
    return Path.of("/proc/" + pid, name);
  }

  /** Returns field 41 of the stat file. The command name "(java)" holds no space. */
  private static int getSchedulingPolicy(long pid) throws IOException {
    return Integer.parseInt(Files.readString(getProcFile(pid, "stat")).split(" ", -1)[40]);
  }
}
