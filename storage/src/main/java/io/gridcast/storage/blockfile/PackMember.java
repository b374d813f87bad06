package io.gridcast.storage.blockfile;

import io.gridcast.storage.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;

/** One file of an open pack, which cannot be written. All its members share the descriptors. */
final class PackMember implements DiskFile {
  private final String packName;
  private final DiskFile pack;
  private final PackIndex index;
  private final PackIndex.Entry entry;
  private final Runnable onClose;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** To a restore the member is absent, as after any failed read. A scrub reports damage. */
  static final class DamagedIndexException extends UncheckedIOException {
    DamagedIndexException(String message) {
      super(message, new IOException(message));
    }
  }

  PackMember(
      String packName, DiskFile pack, PackIndex index, PackIndex.Entry entry, Runnable onClose) {
    this.packName = packName;
    this.pack = pack;
    this.index = index;
    this.entry = entry;
    this.onClose = onClose;
  }

  String getPackName() {
    return packName;
  }

  @Override
  public long getSize() {
    return entry.length();
  }

  @Override
  public int read(long position, byte[] target, int offset, int length) {
    int availableBytes = (int) Math.max(0, Math.min(length, entry.length() - position));
    return pack.read(entry.position() + position, target, offset, availableBytes);
  }

  @Override
  public long readThroughCache(long position, byte[] target) {
    return pack.readThroughCache(locateRange(position, target.length), target);
  }

  @Override
  public boolean readDirect(long position, ByteBuffer target) {
    return pack.readDirect(locateRange(position, target.remaining()), target);
  }

  /** A restart finds these bytes only through the index, so a scrub must verify that too. */
  @Override
  public void readForRecovery(long position, ByteBuffer target) {
    if (!index.isStoredIn(pack)) {
      throw new DamagedIndexException("the index of file=" + packName + " is damaged");
    }
    pack.readForRecovery(locateRange(position, target.remaining()), target);
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    throw new IllegalStateException("cannot write a member of file=" + packName);
  }

  @Override
  public void truncate(long size) {
    throw new IllegalStateException("cannot truncate a member of file=" + packName);
  }

  @Override
  public void sync() {
    pack.sync();
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      onClose.run();
    }
  }

  private long locateRange(long position, int length) {
    return entry.position() + Objects.checkFromIndexSize(position, length, entry.length());
  }
}
