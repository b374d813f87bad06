package io.gridcast.host;

import io.gridcast.base.BootClock;
import io.gridcast.base.Digest;
import io.gridcast.host.agent.Agent;
import io.gridcast.host.agent.ProcessTree;
import io.gridcast.host.capacity.CapacityMonitor;
import io.gridcast.monitoring.status.HostAlarms;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.RecoveryPlan;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.log.CellLog;
import io.gridcast.wormhole.process.DataDirectories;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs what a bundle's machine has of one host: its wormhole, the agent that runs its replicas, or
 * both. No process outlives {@link #close} or this JVM. Stopping is always by SIGKILL, since
 * recovery from a crash is the only recovery. Thread-safe.
 */
public final class Host implements AutoCloseable {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration ALARM_INTERVAL = Duration.ofSeconds(1);

  private final HostBundle bundle;
  private final DirectoryLock lock;
  private final AdminClient adminClient;
  private final PeriodicTasks tasks;
  private final HostPlacement placement;
  private final @Nullable WormholeLauncher wormhole;
  private final @Nullable ReplicaLauncher replicas;
  private final @Nullable LinkServer linkServer;
  private final @Nullable Reimager reimager;

  /** The separate wormhole's bundle, if this machine runs that too. */
  private final @Nullable Host wormholeHost;

  private boolean closed;

  private Host(
      HostBundle bundle,
      LaunchOptions options,
      Isolation isolation,
      DirectoryLock lock,
      @Nullable Host wormholeHost)
      throws IOException {
    this.bundle = bundle;
    this.lock = lock;
    this.wormholeHost = wormholeHost;
    placement = new HostPlacement(bundle, options.log());
    Ports.checkHostPorts(bundle, isolation.getWormholePrefix(bundle).isEmpty());
    syncBundle(bundle);
    HostAlarms alarms = new HostAlarms(bundle, BootClock::getNanos);
    adminClient = bundle.createAdminClient(ADMIN_TIMEOUT);
    WormholeLauncher ownWormhole =
        bundle.runsWormhole()
            ? new WormholeLauncher(bundle, options, isolation, adminClient)
            : null;
    wormhole = wormholeHost == null ? ownWormhole : wormholeHost.wormhole;
    replicas =
        bundle.runsReplicas()
            ? new ReplicaLauncher(placement, options, isolation, alarms, adminClient)
            : null;
    GeneratedFiles generatedFiles = new GeneratedFiles(bundle);
    CounterCollector counters = new CounterCollector(bundle, options.log());
    linkServer =
        bundle.isWormholeBundle() ? LinkServer.start(placement, counters, options.log()) : null;
    String warning = "warning: a measurement failed on " + bundle.host().name() + ": ";
    tasks = new PeriodicTasks(cause -> options.log().accept(warning + cause));
    tasks.repeatTask(ALARM_INTERVAL, alarms::publishAlarms);
    tasks.repeatTask(CounterCollector.POLL_INTERVAL, counters::publishCounters);
    tasks.repeatTask(HostPlacement.POLL_INTERVAL, this::followPlacement);
    boolean canReimage = !bundle.inventory().isolation().reimage().fenceCommand().isEmpty();
    reimager =
        bundle.isWormholeBundle() && canReimage
            ? new Reimager(bundle, adminClient, alarms, options.log())
            : null;
    if (reimager != null) {
      tasks.repeatTask(Reimager.POLL_INTERVAL, reimager::poll);
    }
    if (ownWormhole != null) {
      ownWormhole.startTasks(tasks);
    }
    if (replicas != null) {
      replicas.startTasks(tasks, this::isClosed);
    }
    startDaemonThread(() -> generatedFiles.restoreFiles(this::isClosed, options.log()));
  }

  /** Checks the bundle and the ports, and locks and configures the host. It starts nothing. */
  public static Host open(HostBundle bundle, LaunchOptions options, Isolation isolation)
      throws IOException {
    return open(bundle, options, isolation, null);
  }

  /** The same for a host and its wormhole, which both run here even if they have two bundles. */
  public static Host open(
      HostBundle bundle, HostBundle wormholeBundle, LaunchOptions options, Isolation isolation)
      throws IOException {
    if (bundle.runsWormhole()) {
      return open(bundle, options, isolation);
    }
    Host wormholeHost = open(wormholeBundle, options, isolation);
    try {
      return open(bundle, options, isolation, wormholeHost);
    } catch (IOException | RuntimeException e) {
      wormholeHost.close();
      throw e;
    }
  }

  private static Host open(
      HostBundle bundle, LaunchOptions options, Isolation isolation, @Nullable Host wormholeHost)
      throws IOException {
    RecoveryPlan.compute(bundle.inventory(), bundle.host().cell()).checkFeasible();
    DirectoryLock lock = lockHost(bundle);
    try {
      return new Host(
          HostPlacement.selectPlacement(bundle), options, isolation, lock, wormholeHost);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Marks the host as a founder of a new cell. Never call it for a host that lost its disk. */
  public void initialize() throws IOException {
    DataDirectories.initializeDataDirectory(getWormholeConfig());
  }

  /** Like {@link #initialize}, for a host that is not open. */
  public static void formatHost(HostBundle bundle) throws IOException {
    formatHost(bundle, bundle.image());
  }

  /** The same, for a cell that starts with {@code image}, which the bundle names from then on. */
  @SuppressWarnings("try") // The lock is only held.
  public static void formatHost(HostBundle bundle, Digest image) throws IOException {
    bundle.requireWormhole();
    try (DirectoryLock lock = lockHost(bundle)) {
      if (hasCellLog(bundle)) {
        throw new ConfigurationException(
            "directory=" + bundle.getWormholeDataDirectory() + " is not empty");
      }
      for (ReplicaEndpoint endpoint : bundle.listEndpoints()) {
        if (!FileTrees.listDirectory(bundle.getReplicaDirectory(endpoint)).isEmpty()) {
          throw new ConfigurationException(
              "directory="
                  + bundle.getReplicaDirectory(endpoint)
                  + " is not empty, and a new cell would erase it; move it away first");
        }
      }
      if (bundle.runsReplicas()) {
        CapacityMonitor.checkDisk(bundle);
      }
      HostPlacement.selectPlacement(bundle);
      // Before the cell log exists, so that no interruption leaves it with another image.
      HostBundle configured = bundle.writeImage(image);
      configured.checkHooks();
      DataDirectories.initializeDataDirectory(HostConfigurator.writeWormholeConfig(configured));
      syncBundle(bundle);
    }
  }

  /** Other files may be those of a new file system, or of a format that a crash interrupted. */
  public static boolean hasCellLog(HostBundle bundle) {
    return CellLog.FILE_NAMES.stream()
        .anyMatch(name -> bundle.getWormholeDataDirectory().resolve(name).toFile().length() > 0);
  }

  /** Starts the wormhole and the agent unless they are running, and returns at once. */
  public synchronized void start() throws IOException {
    if (closed) {
      throw new IllegalStateException(bundle.host().name() + " is closed");
    }
    if (wormhole != null) {
      wormhole.start();
    }
    if (replicas != null) {
      replicas.start();
    }
  }

  /** Waits until a local wormhole answers, or throws with its last line of output if it exits. */
  public void waitUntilStarted() throws IOException {
    if (wormhole != null) {
      wormhole.waitUntilStarted();
    }
  }

  /** Kills the wormhole and its replicas, which stay down until {@link #start}. */
  public void stop() {
    stopHosts(List.of(this));
  }

  /** Stops the hosts together, so that none sees the others fail. */
  public static void stopHosts(List<Host> hosts) {
    List<ProcessHandle> processes = new ArrayList<>();
    List<Agent> agents = new ArrayList<>();
    hosts.forEach(host -> host.detachProcesses(processes, agents));
    ChildProcesses.killTrees(processes);
    agents.forEach(Agent::close);
    hosts.stream()
        .flatMap(host -> Stream.ofNullable(host.wormhole))
        .forEach(WormholeLauncher::waitForAuditLog);
  }

  /** Returns each replica's outermost wrapper, followed by its descendants. */
  public List<ProcessHandle> listReplicaProcesses() {
    return listReplicaWrappers().stream()
        .flatMap(wrapper -> ProcessTree.listTree(wrapper).stream())
        .toList();
  }

  /** Returns the wormhole that runs here, which has no child. */
  public Optional<ProcessHandle> findWormholeProcess() {
    return Optional.ofNullable(wormhole).flatMap(WormholeLauncher::findProcess);
  }

  public HostBundle getBundle() {
    return bundle;
  }

  /** Returns the bundle with the wormhole's files, or nothing if that is on another machine. */
  public Optional<HostBundle> findWormholeBundle() {
    return Optional.ofNullable(wormhole).map(WormholeLauncher::getBundle);
  }

  /** Returns the configuration, which names the data directories and the audit log. */
  public WormholeConfig getWormholeConfig() {
    return getWormhole().getConfig();
  }

  public AdminClient getAdminClient() {
    return wormhole == null ? adminClient : wormhole.getAdminClient();
  }

  public Path getLogFile() {
    return getWormhole().getLogFile();
  }

  @Override
  public void close() throws IOException {
    synchronized (this) {
      closed = true;
    }
    stop();
    tasks.close();
    if (replicas != null) {
      replicas.close();
    }
    if (reimager != null) {
      reimager.close();
    }
    if (linkServer != null) {
      linkServer.close();
    }
    if (wormholeHost != null) {
      wormholeHost.close();
    }
    lock.close();
  }

  private WormholeLauncher getWormhole() {
    return Objects.requireNonNull(wormhole, "the wormhole is on another machine");
  }

  private void followPlacement() throws IOException {
    if (replicas != null) {
      replicas.followPlacement();
    }
    placement.pollFiles();
  }

  private static DirectoryLock lockHost(HostBundle bundle) throws IOException {
    if (bundle.runsWormhole()) {
      ActiveKeys.selectStartKeys(bundle);
    } else {
      ActiveKeys.checkAbsent(bundle);
    }
    bundle.checkRelease();
    bundle.getPlacement();
    FileTrees.createPrivateDirectory(bundle.directory());
    return DirectoryLock.acquire(FileTrees.createPrivateDirectory(bundle.getStateDirectory()));
  }

  /** A bundle that was just copied here must survive a power failure before the host votes. */
  private static void syncBundle(HostBundle bundle) throws IOException {
    Path directory = bundle.directory().toRealPath();
    for (Path file : FileTrees.listDirectory(directory)) {
      if (Files.isRegularFile(file)) {
        FileTrees.syncPath(file);
      }
    }
    FileTrees.syncPath(directory);
    FileTrees.syncPath(directory.resolve(".."));
  }

  void replaceDirectory(ReplicaEndpoint endpoint) throws IOException {
    Objects.requireNonNull(replicas).replaceDirectory(endpoint);
  }

  private List<ProcessHandle> listReplicaWrappers() {
    return replicas == null ? List.of() : replicas.listWrappers();
  }

  private synchronized void detachProcesses(List<ProcessHandle> processes, List<Agent> agents) {
    if (wormhole != null) {
      wormhole.detachProcess().ifPresent(process -> processes.add(0, process));
    }
    processes.addAll(listReplicaWrappers());
    if (replicas != null) {
      replicas.detachAgent().ifPresent(agents::add);
    }
  }

  static void startDaemonThread(Runnable task) {
    Thread thread = new Thread(task, "gridcast-host");
    thread.setDaemon(true);
    thread.start();
  }

  private synchronized boolean isClosed() {
    return closed;
  }
}
