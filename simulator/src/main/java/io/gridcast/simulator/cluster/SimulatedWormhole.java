package io.gridcast.simulator.cluster;

import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeNotice;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.core.StatusBuilder;
import io.gridcast.wormhole.core.WormholeCore;
import io.gridcast.wormhole.link.AgentRequest;
import io.gridcast.wormhole.link.HostLink;
import io.gridcast.wormhole.link.LinkTransport;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One boot of a wormhole: the production core on simulated ports. */
public final class SimulatedWormhole implements WormholePorts, LinkTransport {
  public static final long MAX_TRANSFER_BYTES_PER_SECOND = 1_000_000_000;

  private static final long RECONNECT_DELAY_NANOS = 500 * Nanos.MILLISECOND;

  private final Environment environment;
  private final Cell cell;
  private final SimulatedHost host;
  private final SimulatedProcess process;
  private final SeededRandom random;
  private final Map<ReplicaEndpoint, WormholeSocket> sockets = new HashMap<>();

  /** The token of each socket that no replica has connected to yet. */
  private final Map<ReplicaEndpoint, Long> listenerTokens = new HashMap<>();

  private final Map<LogStatus.Event, Long> sampledCounts = new EnumMap<>(LogStatus.Event.class);
  private final HostLink link;
  private final WormholeCore core;
  private @Nullable SimulatedAgent agent;
  private long tokenCount;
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
    CoreSettings settings = environment.getSettings().toCoreSettings(host.getIndex());
    link =
        new HostLink(
            settings,
            Cell.ID,
            cell.getImages().getConfiguredImage(),
            MAX_TRANSFER_BYTES_PER_SECOND,
            this::getNanos,
            this);
    core =
        new WormholeCore(
            settings,
            Cell.ID,
            this,
            link,
            new WormholeStorage(
                directory,
                host.getLogCopyDirectory(),
                (task, syncCount) ->
                    process.sendEvent(process, syncCount * host.drawLogSyncNanos(), task)));
    link.setCore(core);
    link.setFenced(host.getLinkFaults().isFenced());
    process.setPoller(nowNanos -> pollCore());

    process.addExitAction(
        () -> {
          sockets.values().forEach(WormholeSocket::disconnect);
          stopAgent();
        });
    connectAgent();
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

  /**
   * Ends the agent and its replicas. If {@code isSilent}, the wormhole is told of none of those
   * exits, as when a separate host loses power.
   */
  public void killAgent(boolean isSilent) {
    SimulatedAgent killed = agent;
    if (isSilent) {
      sockets.values().forEach(WormholeSocket::disconnect);
      sockets.clear();
    }
    stopAgent();
    process.submitEvent(
        () -> {
          if (!isSilent && killed != null && killed.equals(agent)) {
            link.closeConnection("the agent closed its socket");
          }
        });
  }

  /** Sends {@code frame} on the agent's connection, if there is one, as root on the host can. */
  public void injectFrame(byte[] frame) {
    Optional.ofNullable(agent).ifPresent(sender -> sender.sendBytes(frame));
  }

  public void setFenced(boolean isFenced) {
    host.getLinkFaults().setFenced(isFenced);
    process.submitEvent(() -> link.setFenced(isFenced));
  }

  /** Returns the status, after checking it for a fork and adding its counts to the coverage. */
  public CellStatus sampleStatus() {
    sampleLogStatus();
    return StatusBuilder.buildStatus(core.exportState());
  }

  /** The same for the log alone, which costs far less. */
  LogStatus sampleLogStatus() {
    LogStatus status = core.getLog().getStatus();
    if (status.halted() && host.mayHalt()) {
      environment.addCoverage("HOST_HALTED", 1);
    } else if (status.halted()) {
      throw Invariant.AGREEMENT.createViolation(
          "%s halted on a fork: %s", process, core.getLog().getForkEvidence());
    }
    for (Map.Entry<LogStatus.Event, Long> count : status.counts().entrySet()) {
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
    WormholeSocket socket = sockets.get(new ReplicaEndpoint(shard, endpoint));
    return socket != null && socket.trySendNotice(notice);
  }

  @Override
  public void sendCertificate(int endpoint, long incarnation, ViewCertificate unsigned) {
    WormholeSocket socket = sockets.get(new ReplicaEndpoint(unsigned.shard(), endpoint));
    if (socket != null && socket.getReplica().getIncarnation() == incarnation) {
      socket.sendNotice(new WormholeNotice.Certificate(unsigned.signWith(host.getSigner())));
    }
  }

  @Override
  public void logMessage(String message) {
    hasRoleChanged = true;
  }

  @Override
  public void recordAudit(AuditEvent event) {
    cell.getShard(event.shard()).recordAudit(event);
  }

  @Override
  public void sendStart(ReplicaLaunch launch) {
    listenerTokens.put(launch.getEndpoint(), ++tokenCount);
    sendRequest(new AgentRequest.Start(launch, tokenCount));
  }

  @Override
  public void sendRequest(AgentRequest request) {
    SimulatedAgent receiver = Objects.requireNonNull(agent, "a request without a connection");
    byte[] frame = request.encodeFrame();
    process.sendEvent(
        receiver.getProcess(), SimulatedAgent.DELAY_NANOS, () -> receiver.receiveFrame(frame));
  }

  @Override
  public void closeReplicaSocket(ReplicaEndpoint endpoint) {
    listenerTokens.remove(endpoint);
    Optional.ofNullable(sockets.remove(endpoint)).ifPresent(WormholeSocket::disconnect);
  }

  @Override
  public void closeConnection(String reason) {
    environment.getTrace().recordEvent(process, "the host link ended: " + reason);
    environment.addCoverage("HOST_LINK_ENDED", 1);
    stopAgent();
    agent = null;
    process.sendEvent(process, RECONNECT_DELAY_NANOS, this::connectAgent);
  }

  void receiveFrame(SimulatedAgent sender, byte[] frame) {
    if (sender.equals(agent)) {
      link.onFrame(frame);
    }
  }

  /** Connects {@code socket}, unless the listener with that token has been closed. */
  void acceptSocket(long token, WormholeSocket socket) {
    ReplicaEndpoint endpoint = socket.getReplica().getLaunch().getEndpoint();
    if (listenerTokens.remove(endpoint, token)) {
      sockets.put(endpoint, socket);
    } else {
      socket.disconnect();
    }
  }

  /** Tells the link of a replica that has exited by itself. */
  void handleExit(int shard, WormholeSocket socket) {
    if (sockets.values().remove(socket)) {
      link.onReplicaSocketClosed(shard, socket.getReplica().getIncarnation());
    }
  }

  private void connectAgent() {
    if (!host.getLinkFaults().isDown() && link.tryAcceptConnection()) {
      agent = new SimulatedAgent(environment, cell, host, this);
    } else {
      process.sendEvent(process, RECONNECT_DELAY_NANOS, this::connectAgent);
    }
  }

  private void stopAgent() {
    if (agent != null) {
      agent.getProcess().kill();
    }
  }

  /** Samples a new coordinator's clock, which may be gone when its entries are delivered. */
  private long pollCore() {
    if (hasRoleChanged) {
      hasRoleChanged = false;
      LogStatus log = core.getLog().getStatus();
      if (log.coordinatorHost() == host.getIndex()) {
        cell.recordCoordinatorClock(getWallMicros() + log.clockOffsetMicros());
      }
    }
    long linkDeadlineNanos = link.poll();
    return Math.min(linkDeadlineNanos, core.poll());
  }
}
