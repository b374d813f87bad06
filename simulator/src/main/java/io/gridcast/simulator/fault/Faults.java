package io.gridcast.simulator.fault;

import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.ReplicaDirectory;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.runtime.DatagramNetwork;
import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.NetworkConditions;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The primitive faults, for random runs and scripted scenarios alike. They check no fault bound.
 */
public final class Faults {
  public static final List<Integer> ALL_HOSTS =
      IntStream.range(0, Thresholds.SLOT_COUNT).boxed().toList();
  public static final List<Integer> ALL_MACHINES =
      IntStream.range(0, Environment.MACHINE_COUNT).boxed().toList();

  private final Cell cell;
  private final Environment environment;

  public Faults(Cell cell) {
    this.cell = cell;
    environment = cell.getEnvironment();
  }

  /** Returns the elements of {@code machines} that are not in {@code excluded}. */
  public static List<Integer> exclude(List<Integer> machines, List<Integer> excluded) {
    return machines.stream().filter(machine -> !excluded.contains(machine)).toList();
  }

  /** Cuts the ordinary network between {@code side} and all other machines. */
  public Fault partitionLinks(List<Integer> side) {
    return trackDisturbance(side, partitionNetwork(environment.getLinks().getConditions(), side));
  }

  /** Cuts the control channel between {@code side} and the other hosts. */
  public Fault partitionControlChannel(List<Integer> side) {
    return trackDisturbance(
        side, partitionNetwork(environment.getControlChannel().getConditions(), side));
  }

  /** Blocks what {@code sources} send to {@code destinations}, but not the reverse. */
  public static Fault blockTraffic(
      NetworkConditions network, List<Integer> sources, List<Integer> destinations) {
    return applyChange(
        delta ->
            sources.forEach(
                source ->
                    destinations.forEach(
                        destination -> network.changeBlockCount(source, destination, delta))));
  }

  /** Adds a random delay of up to {@code delayNanos} to all traffic of {@code machine}. */
  public static Fault delayTraffic(NetworkConditions network, int machine, long delayNanos) {
    return applyChange(delta -> network.changeExtraDelay(machine, delta * delayNanos));
  }

  public Fault degradeControlChannel(double lossProbability, double duplicationProbability) {
    DatagramNetwork channel = environment.getControlChannel();
    channel.setLossProbability(lossProbability);
    channel.setDuplicationProbability(duplicationProbability);
    return () -> {
      channel.setLossProbability(0);
      channel.setDuplicationProbability(0);
    };
  }

  public Fault failSyncs(int host) {
    return trackDisturbance(
        List.of(host), applyChange(cell.getHost(host).getDevice()::changeSyncFaultCount));
  }

  public Fault fillDisk(int host) {
    return trackDisturbance(
        List.of(host), applyChange(cell.getHost(host).getDevice()::changeSpaceFaultCount));
  }

  /** Also fills the blocks that are reserved for root, so that the wormhole's writes fail too. */
  public Fault fillDiskAndReserve(int host) {
    return Fault.combineFaults(
        List.of(
            fillDisk(host), applyChange(cell.getHost(host).getDevice()::changeReserveFaultCount)));
  }

  /** Like {@link #fillDiskAndReserve}, from the middle of the wormhole's next replacement on. */
  public Fault fillDiskInReplacement(int host) {
    List<Fault> fills = new ArrayList<>();
    DiskDevice device = cell.getHost(host).getDevice();
    device.armReplacementFault(
        () -> {
          environment.addCoverage("REPLACEMENT_FAILED", 1);
          fills.add(fillDiskAndReserve(host));
        });
    return () -> {
      device.armReplacementFault(() -> {});
      fills.forEach(Fault::end);
    };
  }

  public Fault slowDisk(int host, long extraSyncNanos) {
    return applyChange(
        delta -> cell.getHost(host).getDevice().changeExtraSyncDelay(delta * extraSyncNanos));
  }

  /** Suspends all hosts and clients, which takes no simulated time. */
  public void suspendAllMachines(long durationNanos) {
    ALL_MACHINES.forEach(index -> environment.getMachine(index).addSuspension(durationNanos));
  }

  public Fault skewClock(int host, long skewMicros) {
    return applyChange(delta -> environment.getMachine(host).shiftWallClock(delta * skewMicros));
  }

  public static Fault pauseProcess(SimulatedProcess process) {
    process.pause();
    return process::resume;
  }

  public Fault pauseReplica(int shard, int slot) {
    return pauseReplicas(slot, cell.getShard(shard).getReplicas(slot));
  }

  private Fault pauseReplicas(int slot, List<SimulatedReplica> replicas) {
    replicas.forEach(SimulatedReplica::pause);
    return trackDisturbance(List.of(slot), () -> replicas.forEach(SimulatedReplica::resume));
  }

  public Fault pauseWormhole(int host) {
    return cell.getHost(host)
        .getWormhole()
        .map(wormhole -> pauseProcess(wormhole.getProcess()))
        .orElse(Fault.INSTANT);
  }

  public Fault pauseHost(int host) {
    List<Fault> pauses = new ArrayList<>(List.of(pauseWormhole(host)));
    cell.getShards().forEach(shard -> pauses.add(pauseReplica(shard.getId(), host)));
    return Fault.combineFaults(pauses);
  }

  /** Freezes every incarnation of the slot as soon as a view names it as a joiner. */
  public Fault stallJoiners(int shard, int slot) {
    List<Fault> pauses = new ArrayList<>();
    Consumer<LogEntry> listener =
        entry -> {
          if (entry instanceof LogEntry.ViewCommitted committed) {
            for (SimulatedReplica replica : cell.getShard(shard).getReplicas(slot)) {
              if (committed.view().listJoiners().stream()
                  .anyMatch(joiner -> joiner.hasKey(replica.getKey()))) {
                pauses.add(pauseReplicas(slot, List.of(replica)));
              }
            }
          }
        };
    cell.getShard(shard).addCommitListener(listener);
    return () -> {
      cell.getShard(shard).removeCommitListener(listener);
      pauses.forEach(Fault::end);
    };
  }

  public void killReplica(int shard, int slot) {
    cell.getShard(shard).getReplica(slot).ifPresent(SimulatedReplica::kill);
  }

  public Fault killWormhole(int host) {
    cell.getHost(host).stopWormhole();
    return trackDisturbance(List.of(host), cell.getHost(host)::endOutage);
  }

  /** Ends the host's agent and replicas, while its wormhole runs on. */
  public Fault cutHostLink(int host, boolean isSilent) {
    Fault outage = applyChange(cell.getHost(host).getLinkFaults()::changeOutageCount);
    cell.getHost(host).getWormhole().ifPresent(wormhole -> wormhole.killAgent(isSilent));
    return trackDisturbance(List.of(host), outage);
  }

  /** Ends every host's link for {@code durationNanos}, half of them without a word. */
  public void cutAllHostLinks(long durationNanos) {
    List<Fault> outages = ALL_HOSTS.stream().map(host -> cutHostLink(host, host % 2 == 0)).toList();
    cell.runFor(durationNanos);
    outages.forEach(Fault::end);
  }

  /** Cuts a host's power. Each unsynced write survives with {@code survivalProbability}. */
  public Fault cutPower(int host, double survivalProbability) {
    cell.getHost(host).cutPower(survivalProbability);
    return trackDisturbance(List.of(host), cell.getHost(host)::endOutage);
  }

  /** Kills the replicas, and empties their directories or rolls them back to the last backup. */
  public void loseReplicaDisk(int shard, int slot, boolean isRolledBack) {
    cell.getShard(shard).getReplicas(slot).forEach(SimulatedReplica::kill);
    cell.getShard(shard).getMembership().recordDiskLoss(slot);
    cell.getHost(slot)
        .getReplicaDirectories(shard)
        .forEach(isRolledBack ? ReplicaDirectory::restoreBackup : ReplicaDirectory::eraseAll);
  }

  /** Flips bits in the replica's files while it runs. */
  public void damageReplicaDisk(int shard, int slot, int bitCount) {
    cell.getShard(shard).getMembership().recordDiskLoss(slot);
    cell.getHost(slot)
        .getReplicaDirectories(shard)
        .forEach(directory -> directory.damageFiles(bitCount, environment.getRandom()));
  }

  /** Empties or rolls back every directory of a host that has no power. */
  public void loseHostDisk(int host, boolean isRolledBack) {
    cell.getHost(host).loseWormholeDisk(isRolledBack);
    cell.getShards().forEach(shard -> loseReplicaDisk(shard.getId(), host, isRolledBack));
  }

  /** Saves the state to which a stale disk of {@code host} is rolled back. */
  public void saveBackup(int host) {
    cell.getHost(host).saveWormholeBackup();
    cell.getShards()
        .forEach(
            shard ->
                cell.getHost(host)
                    .getReplicaDirectories(shard.getId())
                    .forEach(ReplicaDirectory::saveBackup));
  }

  /** Orders a rebuild through the wormhole of {@code viaHost}. It is queued until it is safe. */
  public void pinImage(int viaHost, Image image) {
    cell.getHost(viaHost)
        .getWormhole()
        .ifPresent(
            wormhole -> wormhole.submitCommand(core -> core.getOrders().pinImage(image, false)));
  }

  public void orderRebuild(int viaHost, int shard, int slot) {
    cell.getHost(viaHost)
        .getWormhole()
        .ifPresent(
            wormhole ->
                wormhole.submitCommand(core -> core.getOrders().orderRebuild(shard, slot, true)));
  }

  public void forceColdStart(int viaHost) {
    cell.getHost(viaHost)
        .getWormhole()
        .ifPresent(wormhole -> wormhole.submitCommand(core -> core.getLog().forceColdStart()));
  }

  /** Orders the next step of a recovery that accepts data loss, and passes on the answer. */
  public void recoverShard(int viaHost, int shard, Consumer<ShardRecovery> listener) {
    Consumer<ShardRecovery> recorder = cell.getShard(shard)::recordRecoveryOrder;
    cell.getHost(viaHost)
        .getWormhole()
        .ifPresent(
            wormhole ->
                wormhole.submitCommand(
                    core ->
                        recorder
                            .andThen(listener)
                            .accept(core.getOrders().recoverShard(shard, true))));
  }

  /** Makes it no violation to accuse, or to be accused by, the hosts among {@code machines}. */
  Fault trackDisturbance(List<Integer> machines, Fault fault) {
    IntConsumer recorder =
        delta ->
            ALL_HOSTS.stream()
                .filter(machines::contains)
                .forEach(
                    host ->
                        cell.getShards()
                            .forEach(
                                shard -> shard.getMembership().recordDisturbance(host, delta)));
    if (fault == Fault.INSTANT) {
      recorder.accept(0);
      return fault;
    }
    return Fault.combineFaults(List.of(fault, applyChange(recorder)));
  }

  private static Fault partitionNetwork(NetworkConditions network, List<Integer> side) {
    List<Integer> others = exclude(ALL_MACHINES, side);
    return Fault.combineFaults(
        List.of(blockTraffic(network, side, others), blockTraffic(network, others, side)));
  }

  private static Fault applyChange(IntConsumer change) {
    change.accept(1);
    return () -> change.accept(-1);
  }
}
