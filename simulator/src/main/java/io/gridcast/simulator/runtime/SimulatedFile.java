package io.gridcast.simulator.runtime;

import io.gridcast.replica.storage.DiskFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file with a page cache. A power failure keeps, drops or tears each unsynced write. */
final class SimulatedFile implements DiskFile {
  private static final int SECTOR_BYTES = 64;

  private final DiskDevice device;
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private final Content durable = new Content();
  private Content cached;

  /** A write, or a truncation to {@code position} if {@code data} is null. */
  private record Change(int position, byte @Nullable [] data) {}

  private static final class Content {
    private byte[] bytes = new byte[0];
    private int size;

    void applyChange(Change change) {
      byte[] data = change.data;
      if (data != null) {
        int end = change.position + data.length;
        if (end > bytes.length) {
          bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        }
        System.arraycopy(data, 0, bytes, change.position, data.length);
        size = Math.max(size, end);
      } else if (change.position < size) {
        Arrays.fill(bytes, change.position, size, (byte) 0);
        size = change.position;
      }
    }

    Content createCopy() {
      Content copy = new Content();
      copy.bytes = Arrays.copyOf(bytes, size);
      copy.size = size;
      return copy;
    }
  }

  SimulatedFile(DiskDevice device, byte[] syncedContent) {
    this.device = device;
    durable.applyChange(new Change(0, syncedContent));
    cached = durable.createCopy();
  }

  @Override
  public long getSize() {
    return cached.size;
  }

  @Override
  public int read(long position, byte[] target, int offset, int length) {
    int count = (int) Math.max(0, Math.min(length, cached.size - position));
    if (count > 0) {
      System.arraycopy(cached.bytes, (int) position, target, offset, count);
    }
    return count;
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    addChange(
        new Change(Math.toIntExact(position), Arrays.copyOfRange(source, offset, offset + length)));
  }

  @Override
  public void truncate(long size) {
    addChange(new Change(Math.toIntExact(size), null));
  }

  @Override
  public void sync() {
    device.beginOperation();
    device.blockForSync();
    persistChanges();
  }

  void persistChanges() {
    unsyncedChanges.forEach(durable::applyChange);
    unsyncedChanges.clear();
  }

  @Override
  public void close() {
    // Closing makes nothing durable.
  }

  /** Returns a file that holds what this one has synced. */
  SimulatedFile copySyncedContent(DiskDevice targetDevice) {
    return new SimulatedFile(targetDevice, Arrays.copyOf(durable.bytes, durable.size));
  }

  void losePower(double survivalProbability, SeededRandom random) {
    for (Change change : unsyncedChanges) {
      byte[] data = change.data;
      if (!random.nextBoolean(survivalProbability)) {
        continue;
      }
      durable.applyChange(
          data == null || random.nextBoolean(0.5)
              ? change
              : new Change(change.position, tearWrite(data, random)));
    }
    unsyncedChanges.clear();
    cached = durable.createCopy();
  }

  /** Flips one bit, in the cache and on the disk. */
  void flipBit(SeededRandom random) {
    int size = Math.min(cached.size, durable.size);
    if (size > 0) {
      int position = random.nextInt(size);
      byte mask = (byte) (1 << random.nextInt(Byte.SIZE));
      cached.bytes[position] ^= mask;
      durable.bytes[position] ^= mask;
    }
  }

  private void addChange(Change change) {
    device.beginOperation();
    cached.applyChange(change);
    unsyncedChanges.add(change);
  }

  /** Returns a prefix of {@code data}, or {@code data} with one sector of garbage. */
  private static byte[] tearWrite(byte[] data, SeededRandom random) {
    int position = random.nextInt(data.length + 1);
    if (random.nextBoolean(0.5)) {
      return Arrays.copyOf(data, position);
    }
    byte[] garbage = random.nextBytes(Math.min(SECTOR_BYTES, data.length - position));
    System.arraycopy(garbage, 0, data, position, garbage.length);
    return data;
  }
}
