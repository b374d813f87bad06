package io.gridcast.simulator.cluster;

import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.Machine;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.log.CellLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One host: its disk, its wormhole, and one slot of each group. */
public final class SimulatedHost {
  private final Environment environment;
  private final Cell cell;
  private final Machine machine;
  private final DiskDevice device;
  private final Signer signer;
  private final List<ReplicaDirectories> replicaDirectories = new ArrayList<>();
  private SimulatedDirectory wormholeDirectory;
  private SimulatedDirectory wormholeBackup;
  private SimulatedProcess process;
  private @Nullable SimulatedWormhole wormhole;
  private boolean isWormholeDiskLost;
  private int outageCount;

  SimulatedHost(Environment environment, Cell cell, int index) {
    this.environment = environment;
    this.cell = cell;
    machine = environment.getMachine(index);
    device =
        new DiskDevice(
            machine, environment.getSettings().syncNanos(), environment.getRandom().split());
    signer = environment.getKeys().createSigner();
    for (int group = 0; group < environment.getSettings().groupCount(); group++) {
      replicaDirectories.add(new ReplicaDirectories(device));
    }
    wormholeDirectory = new SimulatedDirectory(device, false);
    process = new SimulatedProcess(environment.getScheduler(), machine, "installer");
    machine.setRunningProcess(process);
    CellLog.initializeStorage(
        new WormholeStorage(wormholeDirectory, (task, syncCount) -> task.run()),
        Cell.ID,
        index,
        null);
    wormholeBackup = wormholeDirectory.copySyncedContent();
  }

  public int getIndex() {
    return machine.getIndex();
  }

  public Machine getMachine() {
    return machine;
  }

  public DiskDevice getDevice() {
    return device;
  }

  public ReplicaDirectories getReplicaDirectories(int group) {
    return replicaDirectories.get(group);
  }

  /** Returns the running wormhole. */
  public Optional<SimulatedWormhole> getWormhole() {
    return Optional.ofNullable(wormhole);
  }

  /**
   * Returns whether the wormhole's disk was lost or rolled back, and it is not yet a voter again.
   */
  public boolean isWormholeDiskLost() {
    return isWormholeDiskLost;
  }

  /** Kills the wormhole, and with it the replicas. Each call needs one {@link #endOutage}. */
  public void stopWormhole() {
    outageCount++;
    process.kill();
    wormhole = null;
  }

  /**
   * Like {@link #stopWormhole}, but each unsynced write survives only with the given probability.
   */
  public void cutPower(double survivalProbability) {
    machine.powerOff();
    stopWormhole();
    wormholeDirectory.losePower(survivalProbability, environment.getRandom());
    replicaDirectories.forEach(
        directories -> directories.losePower(survivalProbability, environment.getRandom()));
  }

  /** Starts the wormhole, unless another outage is still in effect. */
  public void endOutage() {
    if (--outageCount == 0) {
      startWormhole();
    }
  }

  public void saveWormholeBackup() {
    wormholeBackup = wormholeDirectory.copySyncedContent();
  }

  /** Empties the stopped wormhole's disk, or rolls it back to the last backup. */
  public void loseWormholeDisk(boolean isRolledBack) {
    wormholeDirectory =
        isRolledBack ? wormholeBackup.copySyncedContent() : new SimulatedDirectory(device, false);
    isWormholeDiskLost = true;
  }

  /** Flips bits in the stopped wormhole's files. */
  public void damageWormholeDisk(int bitCount) {
    wormholeDirectory.damageFiles(bitCount, environment.getRandom());
    isWormholeDiskLost = true;
  }

  void startWormhole() {
    machine.powerOn();
    process = new SimulatedProcess(environment.getScheduler(), machine, "wormhole" + getIndex());
    process.setFailureHandler(
        failure -> {
          throw Invariant.NO_CRASH.createViolation(failure, process);
        });
    // Recovery is a step of the process, so a fault can strike in the middle of it.
    process.submitEvent(
        () ->
            wormhole = new SimulatedWormhole(environment, cell, this, process, wormholeDirectory));
  }

  /** Returns whether the wormhole runs and counts in quorums. */
  public boolean isVoter() {
    return wormhole != null && wormhole.sampleStatus().log().voter();
  }

  /** Checks the wormhole's status, and notes when a lost disk has been made up for. */
  void checkWormhole() {
    if (isVoter()) {
      isWormholeDiskLost = false;
    }
  }

  Signer getSigner() {
    return signer;
  }

  long getWormholeDiskBytes() {
    return wormholeDirectory.getTotalBytes();
  }

  @Override
  public String toString() {
    return machine.toString();
  }
}
