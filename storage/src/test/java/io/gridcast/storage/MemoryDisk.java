package io.gridcast.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;

/** A single-threaded {@link Disk} that can lose power, and counts its writes and syncs. */
public final class MemoryDisk implements Disk {
  private static final int SECTOR_BYTES = 64;

  private final Map<String, MemoryFile> files = new TreeMap<>();
  private Map<String, MemoryFile> durableFiles = new TreeMap<>();
  private long writtenBytes;
  private int syncCount;
  private int yieldCount;
  private int directorySyncCount;
  private long readBytes;
  private long changeCount;
  private long maxChangeCount = Long.MAX_VALUE;

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public DiskFile openFile(String name) {
    return files.computeIfAbsent(name, unused -> new MemoryFile());
  }

  @Override
  public DiskFile openImmutableFile(String name) {
    return files.containsKey(name) ? new ReadOnlyFile(files.get(name)) : null;
  }

  @Override
  public void renameFile(String name, String newName) {
    beginChange();
    files.put(newName, Objects.requireNonNull(files.remove(name), name));
  }

  @Override
  public void deleteFile(String name) {
    beginChange();
    files.remove(name);
  }

  @Override
  public void syncDirectory() {
    beginChange();
    directorySyncCount++;
    durableFiles = new TreeMap<>(files);
  }

  /** Lets {@code count} more writes, syncs, renamings and deletions succeed, and fails the rest. */
  public void failAfterChanges(int count) {
    maxChangeCount = changeCount + count;
  }

  public void stopFailing() {
    maxChangeCount = Long.MAX_VALUE;
  }

  public long getChangeCount() {
    return changeCount;
  }

  public long getReadBytes() {
    return readBytes;
  }

  public int getDirectorySyncCount() {
    return directorySyncCount;
  }

  /** Adds the files of {@code other} as hard links. */
  public void linkFilesOf(MemoryDisk other) {
    files.putAll(other.files);
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  public int getSyncCount() {
    return syncCount;
  }

  public int getYieldCount() {
    return yieldCount;
  }

  public long getTotalBytes() {
    return files.values().stream().mapToLong(MemoryFile::getSize).sum();
  }

  /** Reverts the directory, and a random subset of the sectors, to their last sync. */
  public void losePower(Random random) {
    files.clear();
    files.putAll(durableFiles);
    double lossProbability = random.nextBoolean() ? 1 : random.nextDouble();
    for (MemoryFile file : files.values()) {
      byte[] durable = Arrays.copyOf(file.durableBytes, file.bytes.length);
      for (int offset = 0; offset < durable.length; offset += SECTOR_BYTES) {
        if (random.nextDouble() < lossProbability) {
          int length = Math.min(SECTOR_BYTES, durable.length - offset);
          System.arraycopy(durable, offset, file.bytes, offset, length);
        }
      }
      file.durableBytes = file.bytes.clone();
    }
  }

  /** Inverts the byte at {@code position} of a synced file. */
  public void corruptByte(String name, long position) {
    MemoryFile file = files.get(name);
    file.bytes[(int) position] = (byte) ~file.bytes[(int) position];
    file.durableBytes[(int) position] = file.bytes[(int) position];
  }

  /** Makes every read fail that includes the byte at {@code position}, or none for -1. */
  public void failReads(String name, long position) {
    files.get(name).unreadablePosition = position;
  }

  private void beginChange() {
    if (changeCount >= maxChangeCount) {
      throw new UncheckedIOException(new IOException("No space left on device"));
    }
    changeCount++;
  }

  private final class MemoryFile implements DiskFile {
    private byte[] bytes = new byte[0];
    private byte[] durableBytes = new byte[0];
    private long size;
    private long unreadablePosition = -1;

    @Override
    public long getSize() {
      return size;
    }

    @Override
    public int read(long position, byte[] target, int offset, int length) {
      if (position <= unreadablePosition && unreadablePosition < position + length) {
        throw new UncheckedIOException(new IOException("Input/output error"));
      }
      int count = (int) Math.max(0, Math.min(length, size - position));
      System.arraycopy(bytes, (int) Math.min(position, bytes.length), target, offset, count);
      readBytes += count;
      return count;
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      beginChange();
      if (position + length > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (int) position + length);
      }
      size = Math.max(size, position + length);
      System.arraycopy(source, offset, bytes, (int) position, length);
      writtenBytes += length;
    }

    @Override
    public void truncate(long maxSize) {
      size = Math.min(size, maxSize);
      bytes = Arrays.copyOf(bytes, (int) size);
    }

    @Override
    public void sync() {
      beginChange();
      durableBytes = bytes.clone();
      syncCount++;
    }

    @Override
    public long syncAndYield(long maxPauseNanos) {
      sync();
      yieldCount += maxPauseNanos > 0 ? 1 : 0;
      return 0;
    }

    @Override
    public void close() {}
  }
}
