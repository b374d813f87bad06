package io.gridcast.simulator.cluster;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.host.agent.AgentCore;
import io.gridcast.host.agent.Supervisor;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.link.AgentFrame;
import io.gridcast.wormhole.link.ImageError;
import io.gridcast.wormhole.tools.AgentCodec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One connection of a host's agent: the production core on simulated processes and directories. */
final class SimulatedAgent implements Supervisor {
  static final long DELAY_NANOS = 20 * Nanos.MICROSECOND;

  private static final long IMAGE_CHECK_NANOS = 20 * Nanos.MILLISECOND;

  private final Environment environment;
  private final Cell cell;
  private final SimulatedHost host;
  private final SimulatedWormhole wormhole;
  private final SimulatedProcess process;
  private final AgentCore core;
  private final Map<ReplicaEndpoint, SimulatedReplica> replicas = new LinkedHashMap<>();

  SimulatedAgent(
      Environment environment, Cell cell, SimulatedHost host, SimulatedWormhole wormhole) {
    this.environment = environment;
    this.cell = cell;
    this.host = host;
    this.wormhole = wormhole;
    process =
        new SimulatedProcess(
            environment.getScheduler(), host.getMachine(), "agent" + host.getIndex());
    List<Integer> shards = environment.getSettings().toCoreSettings(host.getIndex()).shards();
    core = new AgentCore(Cell.ID, shards, this, () -> 0, this::sendFrame);
    process.setPoller(core::poll);
    process.addExitAction(() -> List.copyOf(replicas.keySet()).forEach(this::killReplica));
  }

  SimulatedProcess getProcess() {
    return process;
  }

  void receiveFrame(byte[] frame) {
    AgentFrame answer =
        host.getLinkFaults().handleRequest(AgentCodec.readRequest(new Decoder(frame)));
    if (answer == null) {
      core.onFrame(frame);
    } else {
      sendBytes(AgentCodec.encodeFrame(answer));
    }
  }

  @Override
  public void startReplica(ReplicaLaunch launch, long token, Listener listener) {
    if (host.hasForeignDisk()) {
      throw Invariant.DURABILITY.createViolation("%s joined the cell on a foreign disk", process);
    }
    SimulatedShard shard = cell.getShard(launch.shard());
    if (launch.wipesDirectory()) {
      eraseDirectory(launch.getEndpoint(), () -> {});
    }
    SimulatedReplica replica =
        new SimulatedReplica(
            environment, shard, host, launch, cell.getImages().getImage(launch.image()));
    WormholeSocket socket = new WormholeSocket(environment, shard, wormhole, replica);
    if (replicas.put(launch.getEndpoint(), replica) != null) {
      throw Invariant.OLD_KEY_REJECTED.createViolation(
          "%s was started while its endpoint was in use", replica);
    }
    wormhole.acceptSocket(token, socket);
    environment.getTrace().recordEvent(replica, "starting, " + launch);
    shard.addReplica(replica);
    replica.scheduleStart(socket, cell.getImages().isFaulty(launch.image()));
  }

  /** The replica's socket reports its exit. */
  @Override
  public void watchReplica(ReplicaEndpoint endpoint) {}

  @Override
  public void killReplica(ReplicaEndpoint endpoint) {
    SimulatedReplica replica = replicas.remove(endpoint);
    if (replica != null) {
      replica.kill();
    }
  }

  @Override
  public void eraseDirectory(ReplicaEndpoint endpoint, Runnable onErased) {
    if (replicas.containsKey(endpoint)) {
      throw Invariant.DURABILITY.createViolation(
          "%s erased the directory of a running replica", process);
    }
    getDirectory(endpoint).wipeFiles();
    process.submitEvent(onErased);
  }

  @Override
  public void checkImage(Digest image, Consumer<ImageError> onChecked) {
    process.sendEvent(process, IMAGE_CHECK_NANOS, () -> onChecked.accept(ImageError.NONE));
  }

  @Override
  public boolean hasDirectory(ReplicaEndpoint endpoint) {
    return getDirectory(endpoint).exists();
  }

  @Override
  public long getFreeBytes() {
    return host.getDevice().isFull() ? 0 : Long.MAX_VALUE;
  }

  private ReplicaDirectory getDirectory(ReplicaEndpoint endpoint) {
    return host.getReplicaDirectories(endpoint.shard()).get(endpoint.index());
  }

  private void sendFrame(AgentFrame frame) {
    AgentFrame filtered = host.getLinkFaults().filterFrame(frame);
    if (filtered != null) {
      sendBytes(AgentCodec.encodeFrame(filtered));
    }
  }

  void sendBytes(byte[] bytes) {
    process.sendEvent(wormhole.getProcess(), DELAY_NANOS, () -> wormhole.receiveFrame(this, bytes));
  }
}
