package io.gridcast.host;

import io.gridcast.monitoring.status.HostAlarms;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.transport.HostAddresses;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.files.BlockDevices;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a host's sandboxed replicas from taking each other's ports, CPU, memory and disk. */
final class Containment implements AutoCloseable {
  /** The sandbox's argument for a control group that does not exist. */
  static final String NO_GROUP_FILE = "/dev/null";

  /** The agent replaces it with {@link ReplicaEndpoint#toString}. */
  static final String ENDPOINT_PLACEHOLDER = "{shard}_{endpoint}";

  private static final Duration MONITOR_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ALARM_DURATION = Duration.ofMinutes(5);
  private static final Duration GOVERNOR_INTERVAL = Duration.ofMillis(250);

  private volatile HostBundle bundle;
  private volatile ResourceLimits limits;
  private final Consumer<String> log;
  private final PortReservations ports = new PortReservations();
  private final List<ControlGroups> createdGroups = new ArrayList<>();
  private final @Nullable CpuGroups cpuGroups;

  private final @Nullable ControlGroups memoryGroups;
  private final @Nullable IoController ioController;
  private volatile List<SandboxProcesses> sandboxes = List.of();

  private interface Factory<T> {
    T create() throws IOException;
  }

  /** Reserves the replicas' ports, and creates the control groups that the kernel allows. */
  Containment(HostBundle bundle, Consumer<String> log) throws IOException {
    this.bundle = bundle;
    this.log = log;
    limits = ResourceLimits.compute(bundle);
    reservePorts();
    cpuGroups =
        createOrWarn(
            "CPU", () -> CpuGroups.create(bundle.host().basePort(), bundle.listEndpoints()));

    memoryGroups = createOrWarn("memory", this::createMemoryGroups);
    ioController = createOrWarn("I/O", this::createIoController);
  }

  /** Returns the files through which the sandbox enters the control groups, in its order. */
  List<String> listGroupFiles() {
    return List.of(
        cpuGroups == null ? NO_GROUP_FILE : cpuGroups.getEntryFile().toString(),
        getEntryFile(memoryGroups),
        getEntryFile(ioController == null ? null : ioController.groups()));
  }

  /** Starts measuring the sandboxes below {@code wrappers}. Call it before the agent starts. */
  void startPolling(
      PeriodicTasks tasks,
      HostAlarms alarms,
      AdminClient adminClient,
      DirectoryReplacer replacer,
      Supplier<List<ProcessHandle>> wrappers)
      throws IOException {
    SandboxProcesses.KillListener onKill =
        (shard, message) -> {
          log.accept(bundle.host().name() + ": " + message);
          alarms.raiseAlarm(CellStatus.AlarmType.RESOURCE_LIMIT, shard, message, ALARM_DURATION);
        };
    // A short timeout, so that a wormhole that hangs does not suspend the measurements.
    AdminClient statusClient = new AdminClient(adminClient.socket(), MONITOR_INTERVAL);
    ResourceMonitor monitor =
        new ResourceMonitor(
            bundle,
            replacer,
            () -> statusClient.getStatus().cell(),
            this::readChargedMemoryBytes,
            onKill);
    DiskThrottler throttler =
        new DiskThrottler(
            bundle, adminClient, ioController, DiskThrottler::measureSyncTime, onKill);
    tasks.repeatTask(
        MONITOR_INTERVAL,
        () -> {
          sandboxes = SandboxProcesses.listSandboxes(wrappers.get());
          monitor.raiseLimits(limits);
          monitor.enforceLimits(sandboxes);
        });
    tasks.repeatTask(GOVERNOR_INTERVAL, () -> throttler.adjustLimits(sandboxes));
    if (cpuGroups != null) {
      CpuShares cpuShares =
          new CpuShares(cpuGroups::setShare, bundle.inventory().recovery().getRebuildDeadline());
      tasks.repeatTask(
          cpuShares::getPollInterval,
          () -> cpuShares.updateShares(bundle, adminClient.getStatus().cell()));
    }
  }

  /** Raises the limits for the groups that the placement of {@code current} has added. */
  void followPlacement(HostBundle current) throws IOException {
    bundle = current;
    limits = limits.raiseTo(ResourceLimits.compute(current));
    if (memoryGroups != null) {
      writeMemoryLimits(memoryGroups);
    }
  }

  /** Call it once the replicas are killed. */
  @Override
  public void close() throws IOException {

    if (cpuGroups != null) {
      cpuGroups.close();
    }
    createdGroups.forEach(ControlGroups::close);
    ports.close();
  }

  private void reservePorts() throws IOException {
    HostSpec host = bundle.host();
    try {
      List<ReplicaEndpoint> endpoints = bundle.listEndpoints();
      List<InetAddress> addresses = HostAddresses.listLocal(host.address());
      List<Placement.Shard> shards = bundle.getShards();
      for (int index = 0; index < endpoints.size(); index++) {
        List<InetSocketAddress> replicaAddresses = new ArrayList<>();
        for (int portOffset : shards.get(index % shards.size()).portOffsets()) {
          for (int port : host.listPortsAtOffset(portOffset, endpoints.get(index).index())) {
            addresses.forEach(
                address -> replicaAddresses.add(new InetSocketAddress(address, port)));
          }
        }
        ports.reservePorts(replicaAddresses, Isolation.getFirstUserId(bundle) + index);
      }
    } catch (IOException e) {
      ports.close();
      throw new IOException(host.name() + " cannot reserve its ports: " + e.getMessage(), e);
    }
  }

  private ControlGroups createGroups(String controller) throws IOException {
    ControlGroups groups =
        ControlGroups.create(controller, bundle.host().basePort(), bundle.listEndpoints());
    createdGroups.add(groups);
    return groups;
  }

  /** The kernel's limit includes cached pages, so it leaves room for the whole state. */
  private ControlGroups createMemoryGroups() throws IOException {
    ControlGroups groups = createGroups("memory");
    writeMemoryLimits(groups);
    return groups;
  }

  private void writeMemoryLimits(ControlGroups groups) throws IOException {
    String fileName = groups.isVersion2() ? "memory.max" : "memory.limit_in_bytes";
    for (ReplicaEndpoint endpoint : bundle.listEndpoints()) {
      groups.writeSetting(endpoint, fileName, limits.memoryBytes() + limits.stateBytes());
    }
  }

  private IoController createIoController() throws IOException {
    String device =
        BlockDevices.findDevice(FileTrees.createPrivateDirectory(bundle.getReplicasDirectory()));
    IoController controller = new IoController(createGroups("io"), device);
    for (ReplicaEndpoint endpoint : bundle.listEndpoints()) {
      // Recent kernels count a disk's operations only once a limit has been written for it.
      controller.setLimit(endpoint, IoMetric.WRITE_BYTES, IoLimit.UNLIMITED);
    }
    return controller;
  }

  /** Unlike procfs, the controller also sees shared memory that no process has mapped. */
  private long readChargedMemoryBytes(ReplicaEndpoint endpoint) {
    if (memoryGroups == null) {
      return 0;
    }
    Path file = memoryGroups.getDirectory(endpoint).resolve("memory.stat");
    return KernelFiles.sumFields(file, memoryGroups.isVersion2() ? "anon " : "rss ", "shmem ");
  }

  private <T> @Nullable T createOrWarn(String resource, Factory<T> factory) {
    try {
      return factory.create();
    } catch (IOException e) {
      log.accept(
          "warning: %s runs without %s control groups: %s"
              .formatted(bundle.host().name(), resource, e.getMessage()));
      return null;
    }
  }

  private static String getEntryFile(@Nullable ControlGroups groups) {
    return groups == null ? NO_GROUP_FILE : groups.getEntryFile(ENDPOINT_PLACEHOLDER).toString();
  }
}
