package io.gridcast.simulator.runtime;

import io.gridcast.storage.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file with a page cache, which is written back in whole blocks. A power failure keeps, drops or
 * tears each unsynced write, and a torn block also loses the synced bytes in it.
 */
final class SimulatedFile implements DiskFile {
  private static final int MIN_TORN_BYTES = 64;

  /** Every read counts as one from the device, so that the prefetcher runs. */
  private static final long FAST_READ_NANOS = 50_000;

  private final DiskDevice device;
  private final int blockBytes;
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private final Content durable = new Content();
  private Content cached;
  private boolean isUnreadable;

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

    int readBytes(long position, byte[] target, int offset, int length) {
      int count = (int) Math.max(0, Math.min(length, size - position));
      if (count > 0) {
        System.arraycopy(bytes, (int) position, target, offset, count);
      }
      return count;
    }

    Content createCopy() {
      Content copy = new Content();
      copy.bytes = Arrays.copyOf(bytes, size);
      copy.size = size;
      return copy;
    }
  }

  SimulatedFile(DiskDevice device, int blockBytes, byte[] syncedContent) {
    this.blockBytes = blockBytes;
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
    checkReadable();
    return cached.readBytes(position, target, offset, length);
  }

  @Override
  public long readThroughCache(long position, byte[] target) {
    device.blockForRead();
    read(position, target, 0, target.length);
    return Math.max(FAST_READ_NANOS, device.getReadNanos()) + target.length / 4;
  }

  /** Like a direct read, it sees the dirty pages, but not those that a failed sync marked clean. */
  @Override
  public boolean readDirect(long position, ByteBuffer target) {
    checkReadable();
    Content content = unsyncedChanges.isEmpty() ? durable : durable.createCopy();
    unsyncedChanges.forEach(content::applyChange);
    byte[] bytes = new byte[target.remaining()];
    content.readBytes(position, bytes, 0, bytes.length);
    target.put(bytes);
    return true;
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    device.beginOperation();
    int start = Math.toIntExact(position);
    if (start + length > cached.size) {
      device.checkFreeSpace();
    }
    cached.applyChange(new Change(start, Arrays.copyOfRange(source, offset, offset + length)));
    int blockStart = start - start % blockBytes;
    int blockEnd =
        Math.min(cached.size, start + length + Math.floorMod(-start - length, blockBytes));
    unsyncedChanges.add(
        new Change(blockStart, Arrays.copyOfRange(cached.bytes, blockStart, blockEnd)));
  }

  @Override
  public boolean writeDirect(long position, List<ByteBuffer> pieces) {
    writePieces(position, pieces);
    device.blockForDirectWrite();
    return true;
  }

  @Override
  public void truncate(long size) {
    device.beginOperation();
    Change change = new Change(Math.toIntExact(size), null);
    cached.applyChange(change);
    unsyncedChanges.add(change);
  }

  @Override
  public void sync() {
    device.beginOperation();
    device.blockForSync();
    persistChanges();
  }

  /** A failure leaves the buffered changes in the page cache, and no later sync writes them. */
  void persistChanges() {
    List<Change> changes = List.copyOf(unsyncedChanges);
    unsyncedChanges.clear();
    if (!changes.isEmpty()) {
      device.checkWriteBack();
    }
    changes.forEach(durable::applyChange);
  }

  @Override
  public void close() {
    // Closing makes nothing durable.
  }

  SimulatedFile copySyncedContent(DiskDevice targetDevice) {
    return new SimulatedFile(targetDevice, blockBytes, Arrays.copyOf(durable.bytes, durable.size));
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

  void setUnreadable(boolean isUnreadable) {
    this.isUnreadable = isUnreadable;
  }

  private void checkReadable() {
    if (isUnreadable) {
      throw new DiskDevice.InjectedIoException("Input/output error");
    }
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

  /** Fills one block with zeros or garbage, in the cache and on the disk. */
  void damageBlock(SeededRandom random) {
    overwriteBlock(
        random.nextBoolean(0.5) ? new byte[blockBytes] : random.nextBytes(blockBytes), random);
  }

  void fillBlock(byte value, SeededRandom random) {
    byte[] data = new byte[blockBytes];
    Arrays.fill(data, value);
    overwriteBlock(data, random);
  }

  private void overwriteBlock(byte[] data, SeededRandom random) {
    int blockCount = Math.min(cached.size, durable.size) / blockBytes;
    if (blockCount > 0) {

      Change change = new Change(random.nextInt(blockCount) * blockBytes, data);
      cached.applyChange(change);
      durable.applyChange(change);
    }
  }

  /** Returns a prefix of {@code data}, or {@code data} with one block of garbage. */
  private byte[] tearWrite(byte[] data, SeededRandom random) {
    int position = random.nextInt(data.length + 1);
    if (random.nextBoolean(0.5)) {
      return Arrays.copyOf(data, position);
    }
    position -= position % blockBytes;
    byte[] garbage =
        random.nextBytes(Math.min(Math.max(MIN_TORN_BYTES, blockBytes), data.length - position));
    System.arraycopy(garbage, 0, data, position, garbage.length);
    return data;
  }
}
