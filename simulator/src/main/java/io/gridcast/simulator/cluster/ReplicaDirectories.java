package io.gridcast.simulator.cluster;

import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import org.jspecify.annotations.Nullable;

/** The data directory of one slot, and the one that its last rebuild moved aside. */
public final class ReplicaDirectories {
  private final DiskDevice device;
  private SimulatedDirectory current;
  private @Nullable SimulatedDirectory previous;
  private SimulatedDirectory backup;
  private long previousWipeId;
  private boolean wasDamaged;

  ReplicaDirectories(DiskDevice device) {
    this.device = device;
    current = new SimulatedDirectory(device);
    backup = new SimulatedDirectory(device);
  }

  public SimulatedDirectory getCurrent() {
    return current;
  }

  @Nullable SimulatedDirectory getPrevious() {
    return previous;
  }

  /** Returns whether the current directory may hold flipped bits. */
  boolean wasDamaged() {
    return wasDamaged;
  }

  /** Follows the contract of {@link ReplicaLaunch#wipesDirectory}. */
  void prepareLaunch(long wipeId) {
    if (wipeId != 0) {
      if (previous == null || previousWipeId != wipeId) {
        previous = current;
        previousWipeId = wipeId;
      }
      current = new SimulatedDirectory(device);
      wasDamaged = false;
    }
  }

  void erasePrevious() {
    previous = null;
  }

  void losePower(double survivalProbability, SeededRandom random) {
    current.losePower(survivalProbability, random);
    if (previous != null) {
      previous.losePower(survivalProbability, random);
    }
  }

  public void saveBackup() {
    backup = current.copySyncedContent();
  }

  /** Rolls the disk back to the last backup. The replica must not be running. */
  public void restoreBackup() {
    current = backup.copySyncedContent();
    previous = null;
  }

  /** Loses both directories. The replica must not be running. */
  public void eraseAll() {
    current = new SimulatedDirectory(device);
    previous = null;
  }

  public void damageFiles(int bitCount, SeededRandom random) {
    current.damageFiles(bitCount, random);
    wasDamaged = true;
  }
}
