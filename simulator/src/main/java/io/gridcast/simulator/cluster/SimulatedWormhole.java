package io.gridcast.simulator.cluster;

import io.gridcast.base.Digest;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.runtime.CpuCost;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.AgentPorts;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeNotice;
import io.gridcast.wormhole.core.WormholeCore;
import io.gridcast.wormhole.log.StoredPosition;
import io.gridcast.wormhole.tools.Alarms;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One boot of a wormhole: the production core on simulated ports. */
public final class SimulatedWormhole implements WormholePorts, AgentPorts {
  private final Environment environment;
  private final Cell cell;
  private final SimulatedHost host;
  private final SimulatedProcess process;
  private final SeededRandom random;
  private final Map<Integer, WormholeSocket> sockets = new TreeMap<>();
  private final Map<LogStatus.Event, Long> sampledCounts = new EnumMap<>(LogStatus.Event.class);
  private final WormholeCore core;
  private boolean hasRoleChanged;

  SimulatedWormhole(
      Environment environment,
      Cell cell,
      SimulatedHost host,
      SimulatedProcess process,
      SimulatedDirectory directory) {
    this.environment = environment;
    this.cell = cell;
    this.host = host;
    random = environment.getRandom().split();
    this.process = process;
    core =
        new WormholeCore(
            environment.getSettings().toCoreSettings(host.getIndex()),
            Cell.ID,
            this,
            this,
            new WormholeStorage(
                directory,
                (task, syncCount) ->
                    process.sendEvent(process, syncCount * host.drawLogSyncNanos(), task),
                host::setStoredPosition));
    core.getLog().restoreWatermark(StoredPosition.NONE, host.getStoredPosition());
    process.setPoller(nowNanos -> pollCore());

    process.addExitAction(() -> List.copyOf(sockets.keySet()).forEach(this::killReplica));
    environment.getControlChannel().bindReceiver(process, core.getLog()::onFrame);
    environment.getTrace().recordEvent(process, "started");
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public WormholeCore getCore() {
    return core;
  }

  /** Passes an operator's command to the core. A refusal is traced, and is no failure. */
  public void submitCommand(Consumer<WormholeCore> command) {
    process.submitEvent(
        () -> {
          try {
            command.accept(core);
          } catch (RefusedException refusal) {
            environment.getTrace().recordEvent(process, "refused: " + refusal.getMessage());
          }
        });
  }

  /** Returns the status, after checking it for a fork and adding its counts to the coverage. */
  public CellStatus sampleStatus() {
    CellStatus status = core.getStatus();
    if (status.log().halted() && host.mayHalt()) {
      environment.addCoverage("HOST_HALTED", 1);
    } else if (status.log().halted()) {
      throw Invariant.AGREEMENT.createViolation(
          "%s halted on a fork: %s", process, Alarms.listAlarms(status));
    }
    for (Map.Entry<LogStatus.Event, Long> count : status.log().counts().entrySet()) {
      long previous =
          Objects.requireNonNullElse(sampledCounts.put(count.getKey(), count.getValue()), 0L);
      environment.addCoverage(count.getKey().name(), count.getValue() - previous);
    }
    return status;
  }

  @Override
  public long getNanos() {
    return process.getMonotonicNanos();
  }

  @Override
  public long getMachineBootId() {
    return process.getMachine().getBootId();
  }

  @Override
  public long getSyncedMicros() {
    return process.getMachine().getSyncedMicros();
  }

  @Override
  public void recordSync(long timestampMicros) {
    process.getMachine().recordSync(timestampMicros);
  }

  @Override
  public long getWallMicros() {
    return process.getEpochMicros();
  }

  @Override
  public long getRandomLong() {
    return random.nextLong();
  }

  @Override
  public void sendControl(int destination, byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      throw Invariant.BOUNDED_RESOURCES.createViolation(
          "%s sent a control frame of length=%d", process, frame.length);
    }
    environment.getControlChannel().sendDatagram(process, destination, frame);
  }

  @Override
  public boolean trySendNotice(int shard, int endpoint, WormholeNotice notice) {
    WormholeSocket socket = sockets.get(getSocketId(shard, endpoint));
    return socket != null && socket.trySendNotice(notice);
  }

  @Override
  public void sendCertificate(int endpoint, long incarnation, ViewCertificate unsigned) {
    WormholeSocket socket = sockets.get(getSocketId(unsigned.shard(), endpoint));
    if (socket != null && socket.getReplica().getIncarnation() == incarnation) {
      socket.sendNotice(new WormholeNotice.Certificate(unsigned.signWith(host.getSigner())));
    }
  }

  @Override
  public void flushReplicaDevice(Runnable onFlushed) {
    process.chargeCpu(CpuCost.DISK_REQUEST, 0);
    Runnable finishFlush = host.getDevice().startFlush();
    process.sendEvent(
        process,
        host.drawFlushNanos(),
        () -> {
          finishFlush.run();
          environment.addCoverage("SHARED_FLUSH", 1);
          onFlushed.run();
        });
  }

  @Override
  public Image getConfiguredImage() {
    return cell.getImages().getConfiguredImage();
  }

  @Override
  public void checkImage(Digest image, Consumer<String> onChecked) {
    process.sendEvent(process, 20 * Nanos.MILLISECOND, () -> onChecked.accept(""));
  }

  @Override
  public void startReplica(ReplicaLaunch launch) {
    if (host.hasForeignDisk()) {
      throw Invariant.DURABILITY.createViolation("%s joined the cell on a foreign disk", process);
    }
    SimulatedShard shard = cell.getShard(launch.shard());
    if (launch.wipesDirectory()) {
      eraseDirectory(launch.shard(), launch.endpoint());
    }
    SimulatedReplica replica =
        new SimulatedReplica(
            environment, shard, host, launch, cell.getImages().getImage(launch.image()));
    WormholeSocket socket = new WormholeSocket(environment, shard, this, replica);
    if (sockets.put(getSocketId(launch.shard(), launch.endpoint()), socket) != null) {
      throw Invariant.OLD_KEY_REJECTED.createViolation(
          "%s was started while its endpoint was in use", replica);
    }
    environment.getTrace().recordEvent(replica, "starting, " + launch);
    shard.addReplica(replica);
    replica.scheduleStart(socket, cell.getImages().isFaulty(launch.image()));
  }

  @Override
  public void logMessage(String message) {
    hasRoleChanged = true;
  }

  @Override
  public long getFreeBytes() {
    return isDiskFull() ? 0 : Long.MAX_VALUE;
  }

  @Override
  public boolean isDiskFull() {
    return host.getDevice().isFull();
  }

  @Override
  public void killReplica(int shard, int endpoint) {
    killReplica(getSocketId(shard, endpoint));
  }

  private void killReplica(int socketId) {
    WormholeSocket socket = sockets.remove(socketId);
    if (socket != null) {
      socket.disconnect();
      socket.getReplica().kill();
    }
  }

  @Override
  public void eraseDirectory(int shard, int endpoint) {
    if (sockets.containsKey(getSocketId(shard, endpoint))) {
      throw Invariant.DURABILITY.createViolation(
          "%s erased the directory of a running replica", process);
    }
    host.getReplicaDirectories(shard).get(endpoint).wipeFiles();
  }

  @Override
  public boolean hasDirectory(int shard, int endpoint) {
    return host.getReplicaDirectories(shard).get(endpoint).exists();
  }

  @Override
  public void recordAudit(AuditEvent event) {
    cell.getShard(event.shard()).recordAudit(event);
  }

  /** Forgets a replica that has exited by itself, and tells the core. */
  void handleExit(int shard, WormholeSocket socket) {
    if (sockets.values().remove(socket)) {
      core.onReplicaExited(shard, socket.getReplica().getIncarnation());
    }
  }

  /** Samples a new coordinator's clock, which may be gone when its entries are delivered. */
  private long pollCore() {
    if (hasRoleChanged) {
      hasRoleChanged = false;
      LogStatus log = core.getStatus().log();
      if (log.coordinatorHost() == host.getIndex()) {
        cell.recordCoordinatorClock(getWallMicros() + log.clockOffsetMicros());
      }
    }
    return core.poll();
  }

  private static int getSocketId(int shard, int endpoint) {
    return Member.ENDPOINT_COUNT * shard + endpoint;
  }
}
