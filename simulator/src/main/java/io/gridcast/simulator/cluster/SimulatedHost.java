package io.gridcast.simulator.cluster;

import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.Machine;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.simulator.runtime.Trace;
import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.LogFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One host: its disk, its wormhole, and one slot of each shard. */
public final class SimulatedHost {
  private static final int MAX_LOST_WORMHOLE_DISKS = 2;

  private final Environment environment;
  private final Cell cell;
  private final Machine machine;
  private final DiskDevice device;
  private Signer signer;
  private final HostLinkFaults linkFaults = new HostLinkFaults();
  private final List<List<ReplicaDirectory>> replicaDirectories = new ArrayList<>();
  private SimulatedDirectory wormholeDirectory;
  private SimulatedDirectory wormholeBackup;
  private SimulatedProcess process;
  private @Nullable SimulatedWormhole wormhole;

  /** It is on another volume, so it outlasts the loss of the wormhole's directory. */
  private final SimulatedDirectory logCopyDirectory;

  private boolean isWormholeDiskLost;
  private int outageCount;
  private long extraLogSyncNanos;
  private boolean isLogCopyAhead;
  private boolean isStartForced;
  private boolean mayHoldReplacedHistory;
  private boolean backupMayHoldReplacedHistory;

  /** The wormhole's own disk, while a foreign one is attached. */
  private @Nullable SimulatedDirectory detachedDirectory;

  SimulatedHost(Environment environment, Cell cell, int index) {
    this.environment = environment;
    this.cell = cell;
    machine = environment.getMachine(index);
    device =
        new DiskDevice(
            machine, environment.getSettings().syncNanos(), environment.getRandom().split());
    signer = environment.getKeys().createSigner();
    for (int shard = 0; shard < environment.getSettings().getShardCount(); shard++) {
      replicaDirectories.add(List.of(new ReplicaDirectory(device), new ReplicaDirectory(device)));
    }
    wormholeDirectory = formatDirectory(Cell.ID, index);
    logCopyDirectory = new SimulatedDirectory(device);
    process = new SimulatedProcess(environment.getScheduler(), machine, "installer");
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

  public HostLinkFaults getLinkFaults() {
    return linkFaults;
  }

  /** Returns the directory of each endpoint. */
  public List<ReplicaDirectory> getReplicaDirectories(int shard) {
    return replicaDirectories.get(shard);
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
    logCopyDirectory.losePower(isLogCopyAhead ? 1 : survivalProbability, environment.getRandom());
    replicaDirectories.stream()
        .flatMap(List::stream)
        .forEach(
            directory ->
                directory.getFiles().losePower(survivalProbability, environment.getRandom()));
  }

  /** Starts the wormhole, unless another outage is still in effect. */
  public void endOutage() {
    if (--outageCount == 0) {
      startWormhole();
    }
  }

  public void saveWormholeBackup() {
    backupMayHoldReplacedHistory = mayHoldReplacedHistory;
    wormholeBackup =
        Objects.requireNonNullElse(detachedDirectory, wormholeDirectory).copySyncedContent();
  }

  /** Empties the stopped wormhole's disk, or rolls it back to the last backup. */
  public void loseWormholeDisk(boolean isRolledBack) {
    mayHoldReplacedHistory |= isRolledBack && backupMayHoldReplacedHistory;
    wormholeDirectory =
        isRolledBack ? wormholeBackup.copySyncedContent() : new SimulatedDirectory(device);
    isWormholeDiskLost = true;
  }

  /** Flips bits in the stopped wormhole's files. */
  public void damageWormholeDisk(int bitCount) {
    wormholeDirectory.damageFiles(bitCount, environment.getRandom());
    isWormholeDiskLost = true;
  }

  /** Overwrites blocks inside the stopped wormhole's files. */
  public void damageLogBlocks() {
    wormholeDirectory.damageBlocks(environment.getRandom());
    isWormholeDiskLost = true;
  }

  /** Makes one block of each of the stopped wormhole's files unreadable. */
  public void makeLogBlocksUnreadable() {
    wormholeDirectory.fillBlocks(Storage.UNREADABLE_BYTE, environment.getRandom());
    isWormholeDiskLost = true;
  }

  /** Returns whether a cold start would still need no operator after that loss. */
  public boolean canLoseWormholeDisk() {
    return !hasForeignDisk()
        && cell.getHosts().stream().filter(host -> equals(host) || host.isWormholeDiskLost).count()
            <= MAX_LOST_WORMHOLE_DISKS;
  }

  /** Gives the stopped wormhole the disk of another host, of another cell or of another history. */
  public void attachForeignDisk(SeededRandom random) {
    detachedDirectory = wormholeDirectory;
    isWormholeDiskLost = true;
    wormholeDirectory =
        switch (random.nextInt(3)) {
          case 0 -> formatDirectory(Cell.ID, (getIndex() + 1) % Thresholds.SLOT_COUNT);
          case 1 -> formatDirectory(new CellId(random.nextLong()), getIndex());
          default -> createOtherHistory(random);
        };
  }

  /** Restarts the wormhole on its own disk. */
  public void detachForeignDisk() {
    stopWormhole();
    wormholeDirectory = Objects.requireNonNull(detachedDirectory);
    detachedDirectory = null;
    endOutage();
  }

  /**
   * Until it votes after {@link #endForcedStart}, this host may halt for records that it cannot
   * know to be uncommitted.
   */
  public void beginForcedStart() {
    isStartForced = true;
    mayHoldReplacedHistory = true;
    backupMayHoldReplacedHistory = true;
  }

  public void endForcedStart() {
    isStartForced = false;
  }

  /** Makes each power failure keep the log copy's unsynced write, whole or torn. */
  public void keepUnsyncedLogCopy() {
    isLogCopyAhead = true;
  }

  public void delayLogSyncs(long extraNanos) {
    extraLogSyncNanos = extraNanos;
  }

  SimulatedDirectory getLogCopyDirectory() {
    return logCopyDirectory;
  }

  long drawLogSyncNanos() {
    return device.drawSyncNanos() + extraLogSyncNanos;
  }

  boolean hasForeignDisk() {
    return detachedDirectory != null;
  }

  boolean mayHalt() {
    return hasForeignDisk() || mayHoldReplacedHistory;
  }

  void startWormhole() {
    machine.powerOn();
    process = new SimulatedProcess(environment.getScheduler(), machine, "wormhole" + getIndex());
    process.raisePriority();
    device.setRootProcess(process);
    process.setFailureHandler(
        failure -> {
          if (!(failure instanceof DiskDevice.InjectedIoException)) {
            throw Invariant.NO_CRASH.createViolation(failure, process);
          }
          stopWormhole();
          environment.getScheduler().scheduleAfter(Nanos.SECOND, this::endOutage);
        });
    // Recovery is a step of the process, so a fault can strike in the middle of it.
    process.submitEvent(
        () ->
            wormhole = new SimulatedWormhole(environment, cell, this, process, wormholeDirectory));
  }

  /** Returns whether the wormhole runs and counts in quorums. */
  public boolean isVoter() {
    return wormhole != null && wormhole.sampleLogStatus().voter();
  }

  /** Notes when a lost disk has been made up for, and empties a halted one as an operator would. */
  void checkWormhole() {
    if (isVoter()) {
      isWormholeDiskLost = false;
      mayHoldReplacedHistory = isStartForced;
    } else if (wormhole != null && wormhole.sampleLogStatus().halted() && canLoseWormholeDisk()) {
      stopWormhole();
      loseWormholeDisk(false);
      endOutage();
    }
  }

  public void setSigner(Signer signer) {
    this.signer = signer;
  }

  Signer getSigner() {
    return signer;
  }

  long getWormholeDiskBytes() {
    return wormholeDirectory.getTotalBytes();
  }

  /** Returns this host's disk from a separate run of the same cell. */
  private SimulatedDirectory createOtherHistory(SeededRandom random) {
    Cell other =
        new Cell(
            new Environment(
                environment.getSettings(), random.split(), Trace.Level.NONE, line -> {}));
    other.runFor(3 * Nanos.SECOND);
    return other.getHost(getIndex()).wormholeDirectory.copySyncedContent(device);
  }

  /** Formats on another machine, which no fault strikes. */
  private SimulatedDirectory formatDirectory(CellId cellId, int host) {
    SimulatedDirectory directory = new SimulatedDirectory(DiskDevice.createFaultless());
    LogFormatter.initializeStorage(
        new WormholeStorage(directory, directory, (task, syncCount) -> task.run()),
        cellId,
        host,
        cell.findGenesis());
    return directory.copySyncedContent(device);
  }

  @Override
  public String toString() {
    return machine.toString();
  }
}
