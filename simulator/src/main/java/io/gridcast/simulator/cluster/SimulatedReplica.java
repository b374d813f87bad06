package io.gridcast.simulator.cluster;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.replica.GroupCounters;
import io.gridcast.replica.HostPort;
import io.gridcast.replica.ReplicaCore;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.WormholePort;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.replica.delivery.LogUnavailableException;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.execution.verified.Worker;
import io.gridcast.replica.process.worker.SharedWorkers;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.check.ObservedStateMachine;
import io.gridcast.simulator.check.RetainedSize;
import io.gridcast.simulator.runtime.CpuCost;
import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.LinkNetwork;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.transfer.LsmService;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.storage.transfer.TransferHandler;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One incarnation: the production cores on ordering, I/O, transfer and worker threads. */
public final class SimulatedReplica {
  static final int SEGMENT_BYTES = 8192;
  private static final long MIN_START_NANOS = 20 * Nanos.MILLISECOND;
  private static final long MAX_START_NANOS = 150 * Nanos.MILLISECOND;
  private static final long MAX_TASK_DELAY_NANOS = 2 * Nanos.MILLISECOND;

  private final Environment environment;
  private final SimulatedShard shard;
  private final SimulatedHost host;
  private final ReplicaLaunch launch;
  private final Image image;
  private final Signer signer;
  private final SeededRandom random;
  private final SimulatedProcess orderingThread;
  private final SimulatedProcess transferThread;
  private final SimulatedProcess workerThread;
  private final SimulatedIoThreads ioThreads;
  private final SimulatedProcess readerThread;
  private final Map<Integer, ObservedStateMachine> stateMachines = new TreeMap<>();
  private final Map<Integer, SimulatedProcess> applicationWorkers = new TreeMap<>();
  private final List<SimulatedProcess> sharedWorkerProcesses = new ArrayList<>();

  /** By group and version, since a simulated worker reports to one group's checker. */
  private final Map<Map.Entry<Integer, Digest>, SharedWorkers> sharedWorkers = new HashMap<>();

  private @Nullable LsmService stateService;
  private @Nullable SegmentedBatchLog batchLog;
  private @Nullable ReplicaCore core;
  private @Nullable RuntimeException exitCause;
  private @Nullable ReplicaHandler handler;
  private @Nullable WormholePort wormholePort;
  private long notifiedViewNumber;
  private List<GroupCounters> groupCounters = List.of();
  private boolean isHostile;
  private Function<WormholeCall, @Nullable WormholeCall> callFilter = call -> call;

  SimulatedReplica(
      Environment environment,
      SimulatedShard shard,
      SimulatedHost host,
      ReplicaLaunch launch,
      Image image) {
    this.environment = environment;
    this.shard = shard;
    this.host = host;
    this.launch = launch;
    this.image = image;
    signer = environment.getKeys().createSigner();
    random = environment.getRandom().split();
    String name = "s" + shard.getId() + ".r" + host.getIndex() + "." + launch.incarnation();
    orderingThread = createThread(name);
    transferThread = createThread(name + ".transfer");
    workerThread = createThread(name + ".worker");
    ioThreads =
        new SimulatedIoThreads(
            orderingThread, signer.getKey(), environment.hasIoThreads(), this::createThread);
    readerThread = createThread(name + ".reader");
    readerThread.markAsThreadPool();
  }

  private void addStateMachine(SimulatedGroup group) {
    ObservedStateMachine stateMachine =
        group.getHistory().createStateMachine(orderingThread.toString(), () -> !isHostile);
    stateMachine.setOriginSource(
        () -> Objects.requireNonNull(core).getExecutor(group.getId()).getGroupOrigin());
    stateMachine.setCallListener(
        message -> orderingThread.chargeCpu(CpuCost.APPLIED_OPERATION, message.payload().length));
    if (environment.hasVerifiedVersions()) {
      stateMachine.observeDecisions(
          Objects.requireNonNull(core).getExecutor(group.getId()), environment::addCoverage);
    }
    stateMachines.put(group.getId(), stateMachine);
  }

  public int getSlot() {
    return host.getIndex();
  }

  public long getIncarnation() {
    return launch.incarnation();
  }

  public ReplicaLaunch getLaunch() {
    return launch;
  }

  public Image getImage() {
    return image;
  }

  public VerificationKey getKey() {
    return signer.getKey();
  }

  /** Returns the ordering thread. It is alive as long as the process is. */
  public SimulatedProcess getProcess() {
    return orderingThread;
  }

  public SimulatedProcess getTransferThread() {
    return transferThread;
  }

  public ReplicaDirectory getDirectory() {
    return host.getReplicaDirectories(shard.getId()).get(launch.endpoint());
  }

  LsmOptions getLsmOptions() {
    return environment.getLsmOptions();
  }

  DiskDevice getDevice() {
    return host.getDevice();
  }

  public boolean isStarted() {
    return handler != null;
  }

  public boolean isHostile() {
    return isHostile;
  }

  void markHostile() {
    isHostile = true;
  }

  /** Returns whether it has applied the newest message or view that any replica has applied. */
  public boolean isCurrent() {
    return shard.listRoutedGroups().stream()
        .map(stateMachines::get)
        .allMatch(stateMachine -> stateMachine != null && stateMachine.isCurrent());
  }

  /** Returns the estimated heap of the production cores. */
  public long estimateHeapBytes() {
    return core == null || stateService == null
        ? 0
        : RetainedSize.estimateBytes(Arrays.asList(core, stateService, batchLog));
  }

  /** Returns the thread that builds checkpoints and does the disk work of transfers. */
  public SimulatedProcess getWorkerThread() {
    return workerThread;
  }

  public ShardStore.Statistics getStoreStatistics() {
    return Objects.requireNonNull(stateService, "the replica has not started")
        .getStore()
        .getStatistics();
  }

  /** Returns a counter of the production core, or 0 before the start. */
  public long getCounter(ReplicaCounter counter) {
    return core == null ? 0 : core.getCounter(counter);
  }

  List<Integer> listGroups() {
    return shard.createReplicaSettings(getSlot()).listGroups();
  }

  /** Returns what it has last exported to its host. */
  public List<GroupCounters> getGroupCounters() {
    return groupCounters;
  }

  public boolean servesGroup(int group) {
    return core != null
        && stateMachines.containsKey(group)
        && core.getExecutor(group).getOwnership().getState() == Ownership.State.SERVING;
  }

  public long getUnsavedBytes(int group) {
    return Objects.requireNonNull(core).getExecutor(group).getUnsavedBytes();
  }

  public long getMissCount(int group) {
    return Objects.requireNonNull(stateService).getStore().getGroupStore(group).getMissCount();
  }

  public boolean isWriteThrottled() {
    return stateService != null
        && stateService.getStore().listGroups().stream()
            .map(stateService.getStore()::getGroupStore)
            .anyMatch(StateStore::isWriteThrottled);
  }

  public long getTimerSubject(int group) {
    return Objects.requireNonNull(core).getExecutor(group).getTimerSubject();
  }

  public boolean isQueueFull() {
    return core != null
        && core.getExecutor(shard.getFirstGroup().getId()).getRounds().isQueueFull();
  }

  /** Makes a call that the core did not, as code injected into the process can. */
  public void injectCall(WormholeCall call) {
    orderingThread.submitEvent(() -> Objects.requireNonNull(wormholePort).send(call));
  }

  /** Stores a batch that the core has not received. */
  public void injectBatch(byte[] batch) {
    orderingThread.submitEvent(
        () -> {
          Objects.requireNonNull(batchLog).append(Digest.compute(batch), batch);
          batchLog.sync();
        });
  }

  /** Rewrites the core's calls to its wormhole. A null result drops the call. */
  public void setCallFilter(Function<WormholeCall, @Nullable WormholeCall> filter) {
    callFilter = filter;
  }

  /** Delivers a notice that the wormhole has not sent. */
  public void injectNotice(WormholeNotice notice) {
    orderingThread.submitEvent(() -> handleNotice(notice));
  }

  public void wakeThreads() {
    getThreads().forEach(SimulatedProcess::requestPoll);
  }

  public void pause() {
    getThreads().forEach(SimulatedProcess::pause);
  }

  public void resume() {
    getThreads().forEach(SimulatedProcess::resume);
  }

  public void kill() {
    getThreads().forEach(SimulatedProcess::kill);
  }

  /** Kills the processes that run a verified application, if there are any. */
  public void killWorker() {
    environment.addCoverage("WORKER_KILLED", applicationWorkers.size());
    applicationWorkers.values().forEach(SimulatedProcess::kill);
    List.copyOf(sharedWorkerProcesses).forEach(SimulatedProcess::kill);
  }

  /** Returns the number of the newest view that its wormhole has told it. */
  long getNotifiedViewNumber() {
    return notifiedViewNumber;
  }

  void scheduleStart(WormholePort wormhole, boolean isImageFaulty) {
    wormholePort = wormhole;
    orderingThread.sendEvent(
        orderingThread,
        random.nextUniform(MIN_START_NANOS, MAX_START_NANOS),
        isImageFaulty ? this::kill : () -> startCores(wormhole));
  }

  void handleNotice(WormholeNotice notice) {
    if (notice instanceof WormholeNotice.Welcome welcome) {
      notifiedViewNumber = welcome.view().number();
    } else if (notice instanceof LogEntry.ViewCommitted committed) {
      notifiedViewNumber = Math.max(notifiedViewNumber, committed.view().number());
    }
    if (notice instanceof WormholeNotice.Welcome welcome) {
      shard.setHistoryId(welcome.historyId());
      shard.getCompactions().recordWelcome(welcome);
    }
    environment.addCoverage("WRITE_THROTTLED", isWriteThrottled() ? 1 : 0);
    long restoreIndex = Objects.requireNonNull(core).getRestoreIndex();
    Objects.requireNonNull(handler, "a notice preceded the replica's Hello")
        .onNotice(notice, orderingThread.getMonotonicNanos());
    if (restoreIndex >= 0 && core.getRestoreIndex() != restoreIndex) {
      environment.addCoverage("RESTORE_MOVED", 1);
    }
  }

  /** Returns the exception that has ended the incarnation, if any. */
  public @Nullable RuntimeException findExitCause() {
    return exitCause;
  }

  /** An exception ends the incarnation. It is a violation unless a fault explains it. */
  void handleFailure(RuntimeException failure) {
    boolean isDamage = failure instanceof DamagedStateException && getDirectory().wasDamaged();
    boolean isCutOff =
        failure instanceof LogUnavailableException
            && shard.wasDisturbedSinceCommit(
                getSlot(), Objects.requireNonNull(core).getAppliedIndex() + 1);
    if (!isHostile
        && !isDamage
        && !isCutOff
        && !(failure instanceof DiskDevice.InjectedIoException)) {
      throw Invariant.NO_CRASH.createViolation(failure, this);
    }
    exitCause = failure;
    environment.addCoverage("DAMAGE_DETECTED", isDamage ? 1 : 0);
    environment.getTrace().recordEvent(this, "exits: " + failure);
    shard.getMembership().recordDisturbance(getSlot(), 0);
    kill();
  }

  private void startCores(WormholePort wormhole) {
    ReplicaWrapper wrapper = shard.createWrapper(this);
    Disk disk = getDirectory().getFiles();
    getDirectory().createDirectory();
    ReplicaDirectory kept = host.getReplicaDirectories(shard.getId()).get(1 - launch.endpoint());
    Disk keptDisk = launch.readsKeptDirectory() && kept.exists() ? kept.getFiles() : null;
    Set<String> hashedNames = environment.sealFiles(getDirectory(), keptDisk == null ? null : kept);
    int addressIndex = Member.getAddressIndex(getSlot(), launch.endpoint());
    StatePorts statePorts =
        new StatePorts(
            disk,
            keptDisk,
            environment
                .getLinks()
                .createNetwork(transferThread, getKey(), shard::getTransferAddress),
            task -> submitTask(workerThread, 0, task),
            task -> submitTask(readerThread, getDevice().getReadNanos(), task),
            () -> wakeThread(orderingThread),
            this::wakeTransferThread,
            random.nextLong());
    TransferHandler transfer =
        wrapper.createTransfer(
            statePorts,
            ports ->
                stateService =
                    LsmService.createService(
                            addressIndex,
                            listGroups(),
                            StoreOptions.TINY,
                            environment.getLsmOptions(),
                            ports)
                        .enableDeferredVerification(hashedNames));
    ReplicaSettings settings = shard.createReplicaSettings(getSlot());
    batchLog = new SegmentedBatchLog(disk, keptDisk, environment.getBatchSegmentBytes());
    ReplicaPorts replicaPorts =
        new ReplicaPorts(
            getKey(),
            ioThreads.createCores(
                environment.getLinks().createNetwork(orderingThread, getKey(), shard::getAddress)),
            call -> Optional.ofNullable(callFilter.apply(call)).ifPresent(wormhole::send),
            shard.getCompactions().observeBatchLog(batchLog, orderingThread),
            Objects.requireNonNull(stateService).getStore(),
            this::verifySignature,
            Runnable::run,
            orderingThread::getMonotonicNanos,
            orderingThread,
            random::nextLong,
            createHostPort());
    handler =
        wrapper.createCore(settings, replicaPorts, ports -> createCore(settings, ports, wrapper));
    environment.getLinks().listenAndRoute(shard.getAddress(addressIndex), ioThreads::getEndpoint);
    environment
        .getLinks()
        .listenAt(
            shard.getTransferAddress(addressIndex),
            new LinkNetwork.Endpoint(transferThread, getKey(), transfer));
    orderingThread.setPoller(nowNanos -> ioThreads.pollHandler(Objects.requireNonNull(handler)));
    transferThread.setPoller(transfer::poll);
  }

  private HostPort createHostPort() {
    return new HostPort() {
      @Override
      public @Nullable Placement readPlacement() {
        return environment
            .findSharedPlacement()
            .map(shared -> shared.getHostPlacement(getSlot()))
            .orElse(null);
      }

      @Override
      public void exportPlacement(Placement placement) {
        environment.findSharedPlacement().orElseThrow().offerToHost(getSlot(), placement);
      }

      @Override
      public void exportCounters(List<GroupCounters> counters) {
        groupCounters = counters;
      }
    };
  }

  private ReplicaCore createCore(
      ReplicaSettings settings, ReplicaPorts ports, ReplicaWrapper wrapper) {
    Applications applications =
        new Applications() {
          @Override
          public @Nullable StateMachine findDirectApplication(int group, Digest version) {
            StateMachine application =
                wrapper.createApplication(version, getApplication(group, version));
            if (hasDirectPart(version)) {
              getSharedWorkers(group, version).startProcesses();
            }
            return isVerified(version) && !isExtended(version) ? null : application;
          }

          @Override
          public boolean isExtended(Digest version) {
            return hasDirectPart(version);
          }

          @Override
          public Worker startWorker(int group, Digest version, Worker.Listener listener) {
            return hasDirectPart(version)
                ? getSharedWorkers(group, version).acquireWorker(group, listener)
                : createWorker(
                    group, version, listener, process -> applicationWorkers.put(group, process));
          }
        };
    ReplicaCore created = new ReplicaCore(settings, ports, applications);
    core = created;
    settings.listGroups().forEach(group -> addStateMachine(shard.getGroup(group)));
    return created;
  }

  private SharedWorkers getSharedWorkers(int group, Digest version) {
    return sharedWorkers.computeIfAbsent(
        Map.entry(group, version),
        unused ->
            new SharedWorkers(
                2,
                (listener, abortListener) ->
                    createWorker(group, version, listener, sharedWorkerProcesses::add),
                (location, abortedGroup) -> {},
                task -> orderingThread.sendEvent(orderingThread, 0, task)));
  }

  private Worker createWorker(
      int group, Digest version, Worker.Listener listener, Consumer<SimulatedProcess> registry) {
    SimulatedProcess process = createThread(orderingThread + ".application" + group);
    registry.accept(process);
    return new SimulatedWorker(
        environment,
        shard.getGroup(group).getHistory(),
        orderingThread,
        process,
        version,
        listener);
  }

  private boolean isVerified(Digest version) {
    return environment.hasVerifiedVersions()
        && !version.equals(SimulatedImages.getVersion(SimulatedImages.DIRECT_VERSION_NUMBER));
  }

  private boolean hasDirectPart(Digest version) {
    return environment.hasExtendedVersions() && isVerified(version);
  }

  private StateMachine getApplication(int group, Digest version) {
    if (!image.hasApplication(version)) {
      throw Invariant.AGREEMENT.createViolation("%s lacks application version=%s", this, version);
    }
    if (!stateMachines.containsKey(group)) {
      addStateMachine(shard.getGroup(group));
    }
    ObservedStateMachine stateMachine = Objects.requireNonNull(stateMachines.get(group));
    stateMachine.setVersion(version, hasDirectPart(version));
    return stateMachine;
  }

  private boolean verifySignature(VerificationKey key, byte[] message, byte[] signature) {
    orderingThread.chargeCpu(CpuCost.SIGNATURE_CHECK, message.length);
    return environment.getKeys().verify(key, message, signature);
  }

  private void submitTask(SimulatedProcess thread, long readNanos, Runnable task) {
    host.getMachine()
        .getRunningProcess()
        .sendEvent(
            thread,
            random.nextLogUniform(Nanos.MICROSECOND, MAX_TASK_DELAY_NANOS) + readNanos,
            task);
  }

  private void wakeTransferThread() {
    wakeThread(transferThread);
    if (environment.hasPreemptiveTransfers()
        && host.getMachine().getRunningProcess().equals(orderingThread)) {
      transferThread.runNestedRound();
    }
  }

  private void wakeThread(SimulatedProcess thread) {
    host.getMachine().getRunningProcess().sendEvent(thread, 0, () -> {});
  }

  private SimulatedProcess createThread(String name) {
    SimulatedProcess thread =
        new SimulatedProcess(environment.getScheduler(), host.getMachine(), name);
    thread.setFailureHandler(this::handleFailure);
    return thread;
  }

  private List<SimulatedProcess> getThreads() {
    return Stream.of(
            List.of(orderingThread, transferThread, workerThread, readerThread),
            ioThreads.getThreads(),
            applicationWorkers.values(),
            sharedWorkerProcesses)
        .flatMap(Collection::stream)
        .toList();
  }

  @Override
  public String toString() {
    return orderingThread.toString();
  }
}
