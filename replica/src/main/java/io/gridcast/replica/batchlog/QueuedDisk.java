package io.gridcast.replica.batchlog;

import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A disk whose changes and syncs return at once, and run later on a {@link WriteQueue}. The device
 * sees the same operations in the same order. A read waits for the earlier changes of its file.
 *
 * <p>Only one thread may use it. That thread must pass each claim of durability through the queue
 * too.
 */
final class QueuedDisk implements Disk {
  private final Disk disk;
  private final WriteQueue queue;
  private long lastDirectoryTaskNumber;

  QueuedDisk(Disk disk, WriteQueue queue) {
    this.disk = disk;
    this.queue = queue;
  }

  @Override
  public List<String> listFiles() {
    queue.awaitTask(lastDirectoryTaskNumber);
    return disk.listFiles();
  }

  @Override
  public DiskFile openFile(String name) {
    queue.awaitTask(lastDirectoryTaskNumber);
    return new QueuedFile(disk.openFile(name));
  }

  @Override
  public @Nullable DiskFile openImmutableFile(String name) {
    queue.awaitTask(lastDirectoryTaskNumber);
    return disk.openImmutableFile(name);
  }

  @Override
  public void renameFile(String name, String newName) {
    lastDirectoryTaskNumber = queue.addTask(0, () -> disk.renameFile(name, newName));
  }

  @Override
  public void deleteFile(String name) {
    lastDirectoryTaskNumber = queue.addTask(0, () -> disk.deleteFile(name));
  }

  @Override
  public void syncDirectory() {
    queue.addTask(0, disk::syncDirectory);
  }

  private final class QueuedFile implements DiskFile {
    private final DiskFile file;
    private long lastTaskNumber;

    QueuedFile(DiskFile file) {
      this.file = file;
    }

    @Override
    public long getSize() {
      queue.awaitTask(lastTaskNumber);
      return file.getSize();
    }

    @Override
    public int read(long position, byte[] target, int offset, int length) {
      queue.awaitTask(lastTaskNumber);
      return file.read(position, target, offset, length);
    }

    @Override
    public void readForRecovery(long position, ByteBuffer target) {
      queue.awaitTask(lastTaskNumber);
      file.readForRecovery(position, target);
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      byte[] copy = Arrays.copyOfRange(source, offset, offset + length);
      lastTaskNumber = queue.addTask(length, () -> file.write(position, copy, 0, length));
    }

    /** Returns true, although the write may turn out to be buffered. A sync covers both. */
    @Override
    public boolean writeDirect(long position, List<ByteBuffer> pieces) {
      int byteCount = 0;
      for (ByteBuffer piece : pieces) {
        byteCount += piece.remaining();
      }
      ByteBuffer copy = ByteBuffer.allocate(byteCount);
      pieces.forEach(copy::put);
      lastTaskNumber =
          queue.addTask(byteCount, () -> file.writeDirect(position, List.of(copy.flip())));
      return true;
    }

    @Override
    public void truncate(long size) {
      lastTaskNumber = queue.addTask(0, () -> file.truncate(size));
    }

    @Override
    public void sync() {
      queue.addTask(0, file::sync);
    }

    @Override
    public void close() {
      queue.addTask(0, file::close);
    }
  }
}
