package io.gridcast.simulator.cluster;

import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedDirectory;

/** The data directory of one endpoint of a slot. */
public final class ReplicaDirectory {
  private final DiskDevice device;
  private SimulatedDirectory files;
  private SimulatedDirectory backup;
  private SealedFiles sealedFiles = new SealedFiles();
  private boolean wasDamaged;
  private boolean exists;
  private boolean existsInBackup;

  ReplicaDirectory(DiskDevice device) {
    this.device = device;
    files = new SimulatedDirectory(device);
    backup = new SimulatedDirectory(device);
  }

  public SimulatedDirectory getFiles() {
    return files;
  }

  /** Returns whether a replica has started here since the last erasure. */
  boolean exists() {
    return exists;
  }

  void installFiles(SimulatedDirectory source) {
    files = source.copySyncedContent(device);
    exists = true;
    saveBackup();
  }

  void createDirectory() {
    exists = true;
  }

  /** Returns whether the directory may hold flipped bits. */
  boolean wasDamaged() {
    return wasDamaged;
  }

  void markDamaged() {
    wasDamaged = true;
  }

  SealedFiles getSealedFiles() {
    return sealedFiles;
  }

  /** Like {@link #damageFiles}, by a replica, whose writes void the host's marks. */
  public void tamperWithFiles(int bitCount, SeededRandom random) {
    damageFiles(bitCount, random);
    sealedFiles.removeMarks();
  }

  /** Erases the directory on the wormhole's order. */
  void wipeFiles() {
    eraseAll();
    wasDamaged = false;
  }

  public void saveBackup() {
    backup = files.copySyncedContent();
    existsInBackup = exists;
  }

  /** Rolls the disk back to the last backup. The replica must not be running. */
  public void restoreBackup() {
    eraseAll();
    files = backup.copySyncedContent();
    exists = existsInBackup;
  }

  /** Loses all files, also for a successor that reads them. The replica must not be running. */
  public void eraseAll() {
    files.loseFiles();
    sealedFiles = new SealedFiles();
    exists = false;
    files = new SimulatedDirectory(device);
  }

  public void damageFiles(int bitCount, SeededRandom random) {
    files.damageFiles(bitCount, random);
    wasDamaged = true;
  }
}
