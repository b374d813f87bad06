package io.gridcast.host;

import io.gridcast.base.BootClock;
import io.gridcast.base.Digest;
import io.gridcast.host.agent.Agent;
import io.gridcast.host.agent.AgentConfig;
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
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs one host's wormhole, and the agent that runs its replicas. No process outlives {@link
 * #close} or this JVM. Stopping is always by SIGKILL, since recovery from a crash is the only
 * recovery. Thread-safe.
 */
public final class Host implements AutoCloseable {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration MIN_RESTART_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ALARM_INTERVAL = Duration.ofSeconds(1);
  private static final long MAX_LOG_BYTES = 8 << 20;

  private final HostBundle bundle;
  private final LaunchOptions options;
  private final Isolation isolation;
  private final DirectoryLock lock;
  private final WormholeConfig config;
  private final AgentConfig agentConfig;
  private final @Nullable WormholeSandbox wormholeSandbox;
  private final GeneratedFiles generatedFiles;
  private final AdminClient adminClient;
  private final RosterCollector rosterCollector;
  private final CapacityMonitor capacityMonitor;
  private final PeriodicTasks tasks;
  private final HostPlacement placement;
  private final @Nullable Containment containment;

  /** Null while the host is stopped. */
  private @Nullable Process wormhole;

  /** Null while the host is stopped. It outlasts a wormhole that exits. */
  private volatile @Nullable Agent agent;

  /** Whether the last wormhole that was started answered or exited within the timeout. */
  private CompletableFuture<Boolean> startup = CompletableFuture.completedFuture(true);

  private boolean closed;

  /** That of the placement to which the generated files and the limits correspond. */
  private volatile long appliedVersion;

  private Host(HostBundle bundle, LaunchOptions options, Isolation isolation, DirectoryLock lock)
      throws IOException {
    this.bundle = bundle;
    this.options = options;
    this.isolation = isolation;
    this.lock = lock;
    this.placement = new HostPlacement(bundle, options.log());
    this.appliedVersion = bundle.getPlacement().version();
    Ports.checkHostPorts(bundle, !isolation.hasControlNamespace());
    syncBundle(bundle);
    ActiveKeys activeKeys =
        new ActiveKeys(bundle, ActiveKeys.selectStartKeys(bundle), options.log());
    this.rosterCollector = new RosterCollector(bundle, options.log());
    rosterCollector.collectUpdates();
    ImageCaches.prepareImages(bundle, options.log());
    this.containment = isolation.createContainment(bundle, options.log());
    this.agentConfig = HostConfigurator.configureAgent(bundle, options, isolation, containment);
    this.config = HostConfigurator.writeWormholeConfig(bundle);
    this.wormholeSandbox = isolation.isSandboxed() ? new WormholeSandbox(bundle, config) : null;
    RosterPublisher rosterPublisher = new RosterPublisher(placement::getBundle);
    rosterPublisher.publishRosters();
    this.generatedFiles = new GeneratedFiles(bundle);
    this.adminClient = bundle.createAdminClient(ADMIN_TIMEOUT);
    this.capacityMonitor = new CapacityMonitor(bundle, options.log());
    this.tasks =
        new PeriodicTasks(
            cause ->
                options
                    .log()
                    .accept(
                        "warning: a measurement failed on " + bundle.host().name() + ": " + cause));
    HostAlarms alarms = new HostAlarms(bundle, BootClock::getNanos);
    tasks.repeatTask(ActiveKeys.POLL_INTERVAL, () -> activeKeys.updateKeys(adminClient));
    tasks.repeatTask(ALARM_INTERVAL, alarms::publishAlarms);
    tasks.repeatTask(CapacityMonitor.POLL_INTERVAL, () -> capacityMonitor.updateRate(adminClient));
    if (containment != null) {
      containment.startPolling(
          tasks, alarms, adminClient, this::replaceDirectory, this::listReplicaWrappers);
    }
    tasks.repeatTask(WormholeSandbox.POLL_INTERVAL, this::restoreWormholeDirectories);
    tasks.repeatTask(HostPlacement.POLL_INTERVAL, this::followPlacement);
    tasks.repeatTask(RosterPublisher.POLL_INTERVAL, rosterPublisher::publishRosters);
    tasks.repeatTask(RosterCollector.POLL_INTERVAL, rosterCollector::pollFiles);
    CounterCollector counterCollector = new CounterCollector(bundle, options.log());
    tasks.repeatTask(CounterCollector.POLL_INTERVAL, counterCollector::publishCounters);
  }

  /** Checks the bundle and the ports, and locks and configures the host. It starts nothing. */
  public static Host open(HostBundle bundle, LaunchOptions options, Isolation isolation)
      throws IOException {
    RecoveryPlan.compute(bundle.inventory(), bundle.host().cell()).checkFeasible();
    DirectoryLock lock = lockHost(bundle);
    try {
      Host host = new Host(HostPlacement.selectPlacement(bundle), options, isolation, lock);
      startDaemonThread(
          () ->
              DirectoryRepair.repairDirectories(
                  bundle, host.adminClient, host::replaceDirectory, host::isClosed, options.log()));
      startDaemonThread(() -> ImageCaches.repairCaches(bundle, host::isClosed, options.log()));
      startDaemonThread(() -> host.generatedFiles.restoreFiles(host::isClosed, options.log()));
      return host;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Marks the host as a founder of a new cell. Never call it for a host that lost its disk. */
  public void initialize() throws IOException {
    DataDirectories.initializeDataDirectory(config);
  }

  /** Like {@link #initialize}, for a host that is not open. */
  public static void formatHost(HostBundle bundle) throws IOException {
    formatHost(bundle, bundle.image());
  }

  /** The same, for a cell that starts with {@code image}, which the bundle names from then on. */
  @SuppressWarnings("try") // The lock is only held.
  public static void formatHost(HostBundle bundle, Digest image) throws IOException {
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
      CapacityMonitor.checkDisk(bundle);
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

  /** Starts the wormhole unless it is running, and returns at once. */
  public synchronized void start() throws IOException {
    if (closed) {
      throw new IllegalStateException(bundle.host().name() + " is closed");
    }
    if (wormhole != null && wormhole.isAlive()) {
      return;
    }
    Path logFile = getLogFile();
    if (Files.exists(logFile) && Files.size(logFile) > MAX_LOG_BYTES) {
      Files.move(logFile, Path.of(logFile + ".1"), StandardCopyOption.REPLACE_EXISTING);
    }
    List<String> command = new ArrayList<>(isolation.getWormholePrefix());
    Path configFile = HostConfigurator.getConfigFile(bundle);
    if (wormholeSandbox == null) {
      command.addAll(
          JavaCommands.createWormholeCommand(
              options, JavaCommands.listWormholeClassPath(options), configFile));
    } else {
      wormholeSandbox.prepareFiles();
      command.addAll(wormholeSandbox.createCommand(options, configFile));
    }
    Process process =
        ChildProcesses.startProcess(
            new ProcessBuilder(command)
                .directory(bundle.getLogDirectory().toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile())));
    wormhole = process;
    if (agent == null) {
      agent =
          Agent.start(
              agentConfig,
              capacityMonitor::getTransferRate,
              line -> options.log().accept(bundle.host().name() + ": " + line));
    }
    startup = CompletableFuture.supplyAsync(() -> finishStartup(process), Host::startDaemonThread);
    if (options.restartWormhole()) {
      scheduleRestart(process);
    }
    Files.writeString(bundle.getPidFile(), Long.toString(process.pid()));
  }

  /** Waits until the wormhole answers, or throws with its last line of output if it exits. */
  public void waitUntilStarted() throws IOException {
    Process process;
    CompletableFuture<Boolean> pendingStartup;
    synchronized (this) {
      process = Objects.requireNonNull(wormhole, "the host is stopped");
      pendingStartup = startup;
    }
    if (!pendingStartup.join()) {
      throw new IOException(
          "%s: the wormhole did not answer in %s s; see %s"
              .formatted(bundle.host().name(), START_TIMEOUT.toSeconds(), getLogFile()));
    }
    if (!process.isAlive()) {
      String lastLine = "";
      try (var lines = Files.lines(getLogFile(), StandardCharsets.ISO_8859_1)) {
        lastLine = lines.filter(line -> !line.startsWith("\t")).reduce(lastLine, (a, b) -> b);
      }
      throw new IOException(describeExit(process) + ": " + lastLine);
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
  }

  /** Returns each replica's outermost wrapper, followed by its descendants. */
  public List<ProcessHandle> listReplicaProcesses() {
    return listReplicaWrappers().stream()
        .flatMap(wrapper -> ProcessTree.listTree(wrapper).stream())
        .toList();
  }

  /** Returns the running wormhole, which has no child. */
  public synchronized Optional<ProcessHandle> findWormholeProcess() {
    return Optional.ofNullable(wormhole).filter(Process::isAlive).map(Process::toHandle);
  }

  public HostBundle getBundle() {
    return bundle;
  }

  /** Returns the configuration, which names the data directories and the audit log. */
  public WormholeConfig getWormholeConfig() {
    return config;
  }

  public AdminClient getAdminClient() {
    return adminClient;
  }

  public Path getLogFile() {
    return bundle.getLogDirectory().resolve("wormhole.log");
  }

  @Override
  public void close() throws IOException {
    synchronized (this) {
      closed = true;
    }
    stop();
    tasks.close();
    capacityMonitor.close();
    rosterCollector.close();
    if (containment != null) {
      containment.close();
    }
    lock.close();
  }

  private void followPlacement() throws IOException {
    HostBundle current = placement.getBundle();
    long version = current.findPlacement().orElseThrow().version();
    if (version != appliedVersion) {
      if (containment != null) {
        containment.followPlacement(current);
      }
      HostConfigurator.writeReplicaConfigs(current);
      rosterCollector.addGroups(current);
      appliedVersion = version;
    }
    placement.pollFiles();
  }

  private void restoreWormholeDirectories() throws IOException {
    Optional<ProcessHandle> process = findWormholeProcess();
    if (wormholeSandbox != null && process.isPresent()) {
      wormholeSandbox.restoreDirectories(process.get());
    }
  }

  private static DirectoryLock lockHost(HostBundle bundle) throws IOException {
    ActiveKeys.selectStartKeys(bundle);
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
    Agent current = agent;
    if (current == null) {
      throw new IOException(bundle.host().name() + " is stopped");
    }
    current.replaceDirectory(endpoint);
  }

  private List<ProcessHandle> listReplicaWrappers() {
    Agent current = agent;
    return current == null ? List.of() : current.listProcesses();
  }

  private synchronized void detachProcesses(List<ProcessHandle> processes, List<Agent> agents) {
    findWormholeProcess().ifPresent(process -> processes.add(0, process));
    processes.addAll(listReplicaWrappers());
    Optional.ofNullable(agent).ifPresent(agents::add);
    wormhole = null;
    agent = null;
  }

  /**
   * Raises the priority only now: at real-time priority, the JVM's start would starve the kernel
   * thread that completes disk requests, for all that share the machine.
   */
  private boolean finishStartup(Process process) {
    boolean isInTime =
        ChildProcesses.waitUntil(() -> !process.isAlive() || isAnswering(), START_TIMEOUT);
    Optional<String> failure;
    try {
      failure = process.isAlive() ? isolation.raisePriority(process.pid()) : Optional.empty();
    } catch (IOException e) {
      failure = Optional.of(e.toString());
    }
    if (failure.isPresent() && process.isAlive()) {
      options
          .log()
          .accept(
              "warning: "
                  + bundle.host().name()
                  + " runs without real-time priority: "
                  + failure.get());
    }
    return isInTime;
  }

  static void startDaemonThread(Runnable task) {
    Thread thread = new Thread(task, "gridcast-host");
    thread.setDaemon(true);
    thread.start();
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  private boolean isAnswering() {
    try {
      adminClient.getStatus();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // restartWormhole reports its own failures.
  private void scheduleRestart(Process process) {
    CompletableFuture<Void> earliestRestart =
        new CompletableFuture<Void>()
            .completeOnTimeout(null, MIN_RESTART_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    process.onExit().runAfterBothAsync(earliestRestart, () -> restartWormhole(process));
  }

  @SuppressWarnings("ReferenceEquality") // A stop or a start in the meantime cancels the restart.
  private synchronized void restartWormhole(Process exited) {
    if (wormhole != exited) {
      return;
    }
    options.log().accept(describeExit(exited) + "; restarting it (output: " + getLogFile() + ")");
    try {
      start();
    } catch (IOException e) {
      options.log().accept(bundle.host().name() + ": the restart failed: " + e.getMessage());
      scheduleRestart(exited);
    }
  }

  private String describeExit(Process process) {
    return bundle.host().name() + ": the wormhole exited with code=" + process.exitValue();
  }
}
