package io.gridcast.host;

import io.gridcast.host.agent.Agent;
import io.gridcast.host.agent.AgentConfig;
import io.gridcast.host.capacity.CapacityMonitor;
import io.gridcast.monitoring.status.HostAlarms;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a host's agent, and enforces the limits of its replicas. Thread-safe. */
final class ReplicaLauncher implements AutoCloseable {
  private static final Duration ROLLBACK_ALARM_DURATION = Duration.ofSeconds(5);

  private final HostBundle bundle;
  private final LaunchOptions options;
  private final HostPlacement placement;
  private final HostAlarms alarms;
  private final AdminClient adminClient;
  private final RollbackGuard rollbackGuard;
  private final RosterCollector rosterCollector;
  private final RosterPublisher rosterPublisher;
  private final @Nullable Containment containment;
  private final AgentConfig agentConfig;
  private final CapacityMonitor capacityMonitor;

  /** Null while the host is stopped. It outlasts a wormhole that exits. */
  private volatile @Nullable Agent agent;

  /** That of the placement to which the generated files and the limits correspond. */
  private volatile long appliedVersion;

  ReplicaLauncher(
      HostPlacement placement,
      LaunchOptions options,
      Isolation isolation,
      HostAlarms alarms,
      AdminClient adminClient)
      throws IOException {
    this.placement = placement;
    this.options = options;
    this.alarms = alarms;
    this.adminClient = adminClient;
    bundle = placement.getBundle();
    rollbackGuard =
        new RollbackGuard(bundle, () -> adminClient.exportState().core(), this::reportRollback);
    appliedVersion = bundle.getPlacement().version();
    rosterCollector = new RosterCollector(bundle, options.log());
    rosterCollector.collectUpdates();
    ImageCaches.prepareImages(bundle, options.log());
    containment = isolation.createContainment(bundle, options.log());
    agentConfig = HostConfigurator.configureAgent(bundle, options, isolation, containment);
    rosterPublisher = new RosterPublisher(placement::getBundle);
    rosterPublisher.publishRosters();
    capacityMonitor = new CapacityMonitor(bundle, options.log());
  }

  void startTasks(PeriodicTasks tasks, BooleanSupplier isClosed) throws IOException {
    tasks.repeatTask(CapacityMonitor.POLL_INTERVAL, () -> capacityMonitor.updateRate(adminClient));
    if (containment != null) {
      containment.startPolling(
          tasks, alarms, adminClient, this::replaceDirectory, this::listWrappers);
    }
    tasks.repeatTask(RosterPublisher.POLL_INTERVAL, rosterPublisher::publishRosters);
    tasks.repeatTask(RosterCollector.POLL_INTERVAL, rosterCollector::pollFiles);
    if (!bundle.runsWormhole()) {
      new LinkClient(placement, this::dropConnection, options.log()).startTasks(tasks);
      tasks.repeatTask(RollbackGuard.POLL_INTERVAL, rollbackGuard::recordPositions);
    }
    Host.startDaemonThread(
        () ->
            DirectoryRepair.repairDirectories(
                bundle, adminClient, this::replaceDirectory, isClosed, options.log()));
    Host.startDaemonThread(() -> ImageCaches.repairCaches(bundle, isClosed, options.log()));
  }

  synchronized void start() {
    if (agent == null) {
      agent =
          Agent.start(
              agentConfig,
              capacityMonitor::getTransferRate,
              () -> bundle.runsWormhole() || rollbackGuard.mayConnect(),
              line -> options.log().accept(bundle.host().name() + ": " + line));
    }
  }

  /** Returns the agent that the caller must close. */
  synchronized Optional<Agent> detachAgent() {
    Optional<Agent> running = Optional.ofNullable(agent);
    agent = null;
    return running;
  }

  void followPlacement() throws IOException {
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
  }

  void replaceDirectory(ReplicaEndpoint endpoint) throws IOException {
    Agent current = agent;
    if (current == null) {
      throw new IOException(bundle.host().name() + " is stopped");
    }
    current.replaceDirectory(endpoint);
  }

  List<ProcessHandle> listWrappers() {
    Agent current = agent;
    return current == null ? List.of() : current.listProcesses();
  }

  @Override
  public void close() throws IOException {
    capacityMonitor.close();
    rosterCollector.close();
    if (containment != null) {
      containment.close();
    }
  }

  private void reportRollback(String message) {
    alarms.raiseAlarm(CellStatus.AlarmType.FORK, -1, message, ROLLBACK_ALARM_DURATION);
  }

  private void dropConnection() {
    Optional.ofNullable(agent).ifPresent(Agent::dropConnection);
  }
}
