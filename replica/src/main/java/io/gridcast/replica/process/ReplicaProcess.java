package io.gridcast.replica.process;

import io.gridcast.base.BootClock;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.replica.batchlog.WriteQueue;
import io.gridcast.replica.delivery.DivergedStateException;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.io.IoBridge;
import io.gridcast.replica.process.worker.DaemonThreads;
import io.gridcast.replica.process.worker.WorkerPool;
import io.gridcast.replica.rounds.RoundDriver;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.transfer.StateRuntime;
import io.gridcast.wormhole.api.DataFileWatcher;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a replica on real sockets, files and threads. The thread that creates it does
 * the ordering. Accepted links and state transfer have their own threads.
 */
public final class ReplicaProcess {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ReplicaLaunch launch;
  private final ReplicaConfig config;
  private final WormholeConnection connection;
  private final Identity identity;
  private final TlsContext tls;
  private final SecureRandom random = new SecureRandom();
  private final EventLoop orderingLoop = new EventLoop();
  private final CoreHandle orderingHandle = orderingLoop.createHandle();
  private final DataFileWatcher fileWatcher = new DataFileWatcher(ReplicaProcess::logLine);
  private final RoundSchedule roundSchedule = new RoundSchedule();
  private @Nullable ReplicaHandler handler;
  private long nextReportNanos = Long.MAX_VALUE;

  public ReplicaProcess(ReplicaLaunch launch) throws IOException {
    this.launch = launch;
    this.config = launch.readConfig();
    this.connection = WormholeConnection.openConnection(launch.socket());
    this.identity =
        Identity.importKey(connection.key().seed().encode(), connection.key().publicKey());
    this.tls = new TlsContext(identity);
  }

  public ReplicaLaunch getLaunch() {
    return launch;
  }

  public Identity getIdentity() {
    return identity;
  }

  DataFileWatcher getFileWatcher() {
    return fileWatcher;
  }

  /** Returns the handle that polls the {@link ReplicaHandler}, and through it the ordering loop. */
  public CoreHandle getOrderingHandle() {
    return orderingHandle;
  }

  /** Runs the replica until it fails, which includes the wormhole closing its socket. */
  public void run(ReplicaAssembly assembly) throws IOException {
    WriteQueue writeQueue =
        new WriteQueue(loop -> DaemonThreads.startThread("batch-log", loop), orderingHandle::wake);
    WormholeSocket wormhole =
        new WormholeSocket(connection, orderingLoop, writeQueue, this::deliverNotice);
    orderingLoop.endPausesOnInput(connection.selectable());
    WorkerPool workers =
        new WorkerPool(
            orderingHandle,
            config.getShard().groups().size(),
            (location, group) -> reportAbort(group, location, wormhole));
    Applications applications = new ImageApplications(launch.image(), workers);
    Disk disk = FileSystemDisk.openWritable(launch.directory(), fileWatcher);
    DaemonThreads.startThread("data-files", fileWatcher);
    Disk predecessorDisk =
        launch.previousDirectory() == null
            ? null
            : FileSystemDisk.openReadOnly(launch.previousDirectory());
    List<InetSocketAddress> addresses = config.descriptor().listEndpointAddresses();
    StateRuntime state = startStateRuntime(assembly, addresses, disk, predecessorDisk);

    TlsNetwork network = new TlsNetwork(orderingHandle, tls, addresses);
    IoBridge bridge = new IoBridge(BootClock::getNanos);
    IoThreads ioThreads = new IoThreads(orderingHandle, network, bridge);
    ReplicaPorts ports =
        new ReplicaPorts(
            identity.getKey(),
            bridge.wrapNetwork(network),
            wormhole,
            new SegmentedBatchLog(disk, predecessorDisk, writeQueue),
            state.getStore(),
            new Ed25519Verifier(),
            new BackgroundExecutor(),
            BootClock::getNanos,
            CoreWaitMeter.openForThisThread(orderingLoop::getBusyNanos),
            random::nextLong,
            new HostFiles(
                launch.config(),
                launch.directory(),
                placement -> updateAddresses(placement, network, state)));
    ReplicaHandler core =
        TracingHandler.createHandler(
            assembly, config.createSettings(launch.slot()), ports, applications);
    handler = core;
    for (InetSocketAddress address : config.listListenAddresses(launch.slot(), launch.endpoint())) {
      ioThreads.listenAt(address);
    }
    ProcessCounters counters = new ProcessCounters(ioThreads, fileWatcher, wormhole);
    orderingHandle.start(
        nowNanos -> {
          long deadlineNanos = bridge.pollHandler(core);
          long pauseEndNanos =
              roundSchedule.finishRound(
                  !writeQueue.isEmpty() || wormhole.getQueuedCallCount() > 0, nowNanos);
          // A pause would delay each of a worker's reads.
          orderingLoop.pauseUntil(workers.isExecuting() ? nowNanos : pauseEndNanos);
          runPeriodicTasks(counters, nowNanos);
          wormhole.flush(); // Votes are on the critical path, so they go before the links' frames.
          bridge.publishCommands();
          ioThreads.balanceThreads(nowNanos);
          return deadlineNanos; // The core's tick also serves the periodic tasks.
        });
    // The wormhole kills a replica whose socket closes, so the failure is printed first.
    orderingLoop.run(failure -> haltProcess(failure, wormhole));
  }

  private StateRuntime startStateRuntime(
      ReplicaAssembly assembly,
      List<InetSocketAddress> addresses,
      Disk disk,
      @Nullable Disk predecessorDisk)
      throws IOException {
    int addressIndex = Member.getAddressIndex(launch.slot(), launch.endpoint());
    StateRuntime.Settings stateSettings =
        new StateRuntime.Settings(
            addressIndex,
            config.createSettings(launch.slot()).listGroups(),
            addresses,
            tls,
            disk,
            predecessorDisk,
            orderingHandle::wake);
    return StateRuntime.start(stateSettings, assembly);
  }

  private void updateAddresses(Placement placement, TlsNetwork network, StateRuntime state) {
    List<InetSocketAddress> newAddresses =
        config
            .descriptor()
            .withAddresses(placement.listAddresses(config.getShard()))
            .listEndpointAddresses();
    network.setAddresses(newAddresses);
    state.setReplicaAddresses(newAddresses);
  }

  private static void haltProcess(Throwable failure, WormholeSocket wormhole) {
    try {
      if (failure instanceof DivergedStateException) {
        wormhole.flush();
        LockSupport.parkNanos(
            REPORT_INTERVAL_NANOS); // The wormhole drops unread calls at the exit.
      }
    } finally {
      ReplicaMain.halt(failure);
    }
  }

  private static void reportAbort(int group, String location, WormholeSocket wormhole) {
    WormholeCall.FailureReport report = RoundDriver.createFailureReport(group, location);
    logLine("the worker aborted an application call: " + report.location());
    wormhole.send(report);
  }

  private static void logLine(String line) {
    System.err.println("replica: " + line);
  }

  private void deliverNotice(WormholeNotice notice) {
    long nowNanos = BootClock.getNanos();
    if (notice instanceof WormholeNotice.Welcome) {
      nextReportNanos = nowNanos; // No call may precede the core's Hello.
    } else if (notice instanceof LogEntry) {
      roundSchedule.countEntry(nowNanos);
    }

    Objects.requireNonNull(handler).onNotice(notice, nowNanos);
    orderingHandle.wake();
  }

  private void runPeriodicTasks(ProcessCounters counters, long nowNanos) {
    if (nowNanos < nextReportNanos) {
      return;
    }
    nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
    counters.reportChanges(nowNanos);
  }
}
