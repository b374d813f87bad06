package io.gridcast.simulator.runtime;

import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A data directory. Unsynced changes survive the death of a process, but not a power failure. */
public final class SimulatedDirectory implements Disk {
  private final DiskDevice device;
  private final Map<String, SimulatedFile> files = new TreeMap<>();
  private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();

  public SimulatedDirectory(DiskDevice device) {
    this.device = device;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public DiskFile openFile(String name) {
    return files.computeIfAbsent(
        name, unused -> new SimulatedFile(device, DiskFile.BLOCK_BYTES, new byte[0]));
  }

  @Override
  public @Nullable DiskFile openImmutableFile(String name) {
    return files.get(name);
  }

  @Override
  public void renameFile(String name, String newName) {
    device.beginOperation();
    files.put(newName, Objects.requireNonNull(files.remove(name), name));
  }

  @Override
  public void deleteFile(String name) {
    device.beginOperation();
    files.remove(name);
  }

  @Override
  public void syncDirectory() {
    device.beginOperation();
    device.blockForSync();
    durableFiles.clear();
    durableFiles.putAll(files);
  }

  /** Removes all files, as a fault does. One that is open stays readable. */
  public void loseFiles() {
    files.clear();
    durableFiles.clear();
  }

  /** Makes the creation of one file durable. */
  public void syncEntry(String name) {
    durableFiles.put(name, Objects.requireNonNull(files.get(name), name));
  }

  /** Makes a file and its entry durable, without blocking the caller. */
  public void completeBackgroundSync(String name) {
    device.beginOperation();
    Objects.requireNonNull(files.get(name), name).persistChanges();
    syncEntry(name);
  }

  /** Replaces a file atomically and durably, without blocking the caller. */
  public void replaceFile(String name, byte[] content) {
    device.beginReplacement();
    device.checkFreeSpace();
    device.checkWriteBack();
    files.put(name, new SimulatedFile(device, DiskFile.BLOCK_BYTES, content));
    syncEntry(name);
  }

  /** Adds a file whose content is durable, but not its entry, as a hard link does. */
  public void linkFile(String name, byte[] content) {
    files.put(name, new SimulatedFile(device, DiskFile.BLOCK_BYTES, content));
  }

  public long getTotalBytes() {
    return files.values().stream().mapToLong(SimulatedFile::getSize).sum();
  }

  /** Returns a directory with only what this one has synced, as a backup would hold it. */
  public SimulatedDirectory copySyncedContent() {
    return copySyncedContent(device);
  }

  /** Like {@link #copySyncedContent()}, onto another device. */
  public SimulatedDirectory copySyncedContent(DiskDevice targetDevice) {
    SimulatedDirectory copy = new SimulatedDirectory(targetDevice);
    durableFiles.forEach(
        (name, file) -> copy.files.put(name, file.copySyncedContent(targetDevice)));
    copy.durableFiles.putAll(copy.files);
    return copy;
  }

  /** Keeps each unsynced change with {@code survivalProbability}, whole or torn. */
  public void losePower(double survivalProbability, SeededRandom random) {
    Set<String> names = new TreeSet<>(files.keySet());
    names.addAll(durableFiles.keySet());
    for (String name : names) {
      if (random.nextBoolean(survivalProbability)) {
        durableFiles.compute(name, (unused, previous) -> files.get(name));
      }
    }
    durableFiles.values().forEach(file -> file.losePower(survivalProbability, random));
    files.clear();
    files.putAll(durableFiles);
  }

  /** Flips {@code bitCount} random bits in each file. */
  public void damageFiles(int bitCount, SeededRandom random) {
    for (SimulatedFile file : files.values()) {
      for (int count = 0; count < bitCount; count++) {
        file.flipBit(random);
      }
    }
  }

  /** Starts or ends read errors in the present files whose names start with {@code namePrefix}. */
  public void setUnreadable(String namePrefix, boolean isUnreadable) {
    files.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(namePrefix))
        .forEach(entry -> entry.getValue().setUnreadable(isUnreadable));
  }

  /** Overwrites one random block of each file. */
  public void damageBlocks(SeededRandom random) {
    files.values().forEach(file -> file.damageBlock(random));
  }

  /** Fills one random block of each file with {@code value}. */
  public void fillBlocks(byte value, SeededRandom random) {
    files.values().forEach(file -> file.fillBlock(value, random));
  }
}
