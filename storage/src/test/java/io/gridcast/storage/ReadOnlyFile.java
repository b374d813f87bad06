package io.gridcast.storage;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A descriptor that, like a real one, cannot write, and cannot read once it is closed. */
final class ReadOnlyFile implements DiskFile {
  private final DiskFile file;
  private boolean isClosed;

  ReadOnlyFile(DiskFile file) {
    this.file = file;
  }

  @Override
  public long getSize() {
    return getOpenFile().getSize();
  }

  @Override
  public int read(long position, byte[] target, int offset, int length) {
    return getOpenFile().read(position, target, offset, length);
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    throw new AssertionError("an immutable file was written at position=" + position);
  }

  @Override
  public void truncate(long size) {
    throw new AssertionError("an immutable file was truncated to size=" + size);
  }

  @Override
  public void sync() {
    getOpenFile().sync();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private DiskFile getOpenFile() {
    if (isClosed) {
      throw new UncheckedIOException(new IOException("the file is closed"));
    }
    return file;
  }
}
