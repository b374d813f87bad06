package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.AgentPorts;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.HostState;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.log.TestLogs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One host of a {@link SimulatedCell}: a core, its ports and its scripted replicas. */
final class SimulatedHost implements WormholePorts, AgentPorts {
  static final Image CONFIGURED_IMAGE =
      new Image(new Digest(1, 1, 1, 1), new ImageManifest(1, List.of(new Digest(1, 0, 0, 0))));

  final int index;
  final Map<Integer, ScriptedReplica> replicas = new TreeMap<>();
  final Map<Integer, ScriptedReplica> successors = new TreeMap<>();
  final List<ReplicaLaunch> launches = new ArrayList<>();
  final List<AuditEvent> auditEvents = new ArrayList<>();
  final Set<ReplicaEndpoint> directories = new HashSet<>();
  MemoryStorage storage;
  WormholeCore core;
  long clockOffsetMicros;
  long machineBootCount;
  long pausedUntilNanos;

  /** A process that was paused handles all queued datagrams before it polls. */
  boolean isPollDeferred;

  long syncNanos = 100_000;
  long sentBytes;
  int erasedCount;
  long freeBytes = Long.MAX_VALUE;
  Image configuredImage = CONFIGURED_IMAGE;
  String imageError = "";
  Consumer<byte[]> onFrameSent = frame -> {};
  Consumer<ScriptedReplica> onReplicaStarted = replica -> {};

  private final SimulatedCell cell;
  private final CoreSettings settings;
  private final Map<Long, Long> syncedMicrosByBoot = new TreeMap<>();
  private long pollAtNanos;

  SimulatedHost(SimulatedCell cell, CoreSettings settings) {
    this.cell = cell;
    this.settings = settings;
    index = settings.host();
    formatDisk();
  }

  void formatDisk() {
    storage = new MemoryStorage();
    TestLogs.writeEmptyLog(storage, cell.cellId, index);
  }

  void start() {
    storage.setBackground(task -> scheduleEvent(syncNanos, task));
    core = new WormholeCore(settings, cell.cellId, this, this, storage);

    pollAtNanos = Long.MAX_VALUE;
    scheduleEvent(0, () -> {});
  }

  void crash() {
    core = null;
    replicas.clear();
    successors.clear();
    storage.crash(cell.random);
  }

  LogStatus getLogStatus() {
    return core.getLog().getStatus();
  }

  CellStatus getStatus() {
    return StatusBuilder.buildStatus(core.exportState());
  }

  /** Runs {@code event} and a poll in the current boot, unless that boot has ended by then. */
  void scheduleEvent(long delayNanos, Runnable event) {
    WormholeCore boot = core;
    cell.scheduleTask(
        delayNanos,
        () -> {
          if (core == null || core != boot) {
            return;
          }
          if (cell.nowNanos < pausedUntilNanos) {
            scheduleEvent(pausedUntilNanos - cell.nowNanos, event);
            return;
          }
          event.run();
          if (!isPollDeferred) {
            pollCore();
          }
        });
  }

  private void pollCore() {
    long deadlineNanos = Math.max(core.poll(), cell.nowNanos + 1000);
    if (deadlineNanos < pollAtNanos
        || (pollAtNanos <= cell.nowNanos && deadlineNanos != Long.MAX_VALUE)) {
      pollAtNanos = deadlineNanos;
      cell.scheduleTask(
          deadlineNanos - cell.nowNanos,
          () -> {
            if (pollAtNanos == deadlineNanos) {
              scheduleEvent(0, () -> {});
            }
          });
    }
  }

  @Override
  public long getNanos() {
    return cell.nowNanos;
  }

  @Override
  public long getMachineBootId() {
    return machineBootCount * 7 + index;
  }

  @Override
  public long getSyncedMicros() {
    return syncedMicrosByBoot.getOrDefault(machineBootCount, 0L);
  }

  @Override
  public void recordSync(long timestampMicros) {
    syncedMicrosByBoot.merge(machineBootCount, timestampMicros, Math::max);
  }

  @Override
  public long getWallMicros() {
    return SimulatedCell.EPOCH_MICROS + cell.nowNanos / 1000 + clockOffsetMicros;
  }

  @Override
  public long getRandomLong() {
    return cell.random.nextLong();
  }

  @Override
  public void sendControl(int host, byte[] frame) {
    assertThat(frame.length).isLessThanOrEqualTo(MAX_FRAME_BYTES);
    sentBytes += frame.length;
    onFrameSent.accept(frame);
    cell.transmitFrame(index, host, frame);
  }

  @Override
  public boolean trySendNotice(int shard, int endpoint, WormholeNotice notice) {
    ScriptedReplica replica = findReplica(shard, endpoint);
    if (replica.reading) {
      cell.checkAgreement(shard, notice);
      replica.onNotice(notice);
    }
    return replica.reading;
  }

  @Override
  public void sendCertificate(int endpoint, long incarnation, ViewCertificate unsigned) {
    findReplica(unsigned.shard(), endpoint).certificates.add(unsigned);
  }

  @Override
  public boolean isConnected() {
    return true;
  }

  @Override
  public HostState getHostState() {
    return HostState.INITIAL;
  }

  @Override
  public void recordCall(long nowNanos) {}

  @Override
  public Image getConfiguredImage() {
    return configuredImage;
  }

  @Override
  public void checkImage(Digest image, Consumer<String> onChecked) {
    scheduleEvent(20_000_000, () -> onChecked.accept(imageError));
  }

  @Override
  public void startReplica(ReplicaLaunch launch) {
    ScriptedReplica replica =
        new ScriptedReplica(
            launch,
            call ->
                scheduleEvent(
                    50_000, () -> core.onReplicaCall(launch.shard(), launch.incarnation(), call)));
    assertThat(findReplica(launch.shard(), launch.endpoint())).isNull();
    (replicas.containsKey(launch.shard()) ? successors : replicas).put(launch.shard(), replica);
    launches.add(launch);
    directories.add(new ReplicaEndpoint(launch.shard(), launch.endpoint()));
    onReplicaStarted.accept(replica);
    VerificationKey key = new VerificationKey(new Digest(getRandomLong(), 0, 0, 0));
    scheduleEvent(cell.replicaStartNanos, () -> replica.sendCall(new WormholeCall.Hello(key, 0)));
    scheduleHeartbeat(replica);
  }

  private void scheduleHeartbeat(ScriptedReplica replica) {
    scheduleEvent(
        1_000_000_000,
        () -> {
          if (replica.equals(findReplica(replica.launch.shard(), replica.launch.endpoint()))) {
            replica.sendCall(
                new WormholeCall.Heartbeat(
                    false, cell.getStateBytes.applyAsLong(replica.launch.shard(), index)));
            scheduleHeartbeat(replica);
          }
        });
  }

  @Override
  public void killReplica(int shard, int endpoint) {
    ScriptedReplica successor = successors.remove(shard);
    if (successor == null || successor.launch.endpoint() != endpoint) {
      replicas.compute(shard, (key, killed) -> successor);
    }
  }

  private ScriptedReplica findReplica(int shard, int endpoint) {
    return Stream.of(replicas.get(shard), successors.get(shard))
        .filter(replica -> replica != null && replica.launch.endpoint() == endpoint)
        .findAny()
        .orElse(null);
  }

  @Override
  public void eraseDirectory(int shard, int endpoint) {
    erasedCount++;
    directories.remove(new ReplicaEndpoint(shard, endpoint));
  }

  @Override
  public boolean hasDirectory(int shard, int endpoint) {
    return directories.contains(new ReplicaEndpoint(shard, endpoint));
  }

  @Override
  public void recordAudit(AuditEvent event) {
    auditEvents.add(event);
  }

  @Override
  public long getFreeBytes() {
    return freeBytes;
  }

  @Override
  public boolean isDiskFull() {
    return freeBytes == 0;
  }
}
