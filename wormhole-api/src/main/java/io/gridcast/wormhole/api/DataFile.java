package io.gridcast.wormhole.api;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An open file that notices when another program deletes, replaces or changes it. Linux lets writes
 * and syncs of an unlinked file succeed, so nothing else would, until a restart. Thread-safe.
 */
public final class DataFile implements Closeable {
  /** Ends the name of a file while its new content is written. */
  public static final String COPY_SUFFIX = ".tmp";

  /** New content is synced in pieces of this size, so that other syncs do not wait behind it. */
  private static final int SYNC_STEP_BYTES = 1 << 20;

  private static final int COPY_STEP_BYTES = 64 << 10;

  private volatile Path path;

  /** Changes share it. A replacement of the file excludes them. */
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

  private final AtomicBoolean wasChanged = new AtomicBoolean();
  private volatile boolean isWritten;
  private volatile FileChannel channel;
  private volatile Object fileKey;
  private long minSize;

  /** The modification time at the last check, unless this process had just changed the file. */
  private @Nullable FileTime idleTime;

  private boolean isOverwritten;

  /** The channel for whose file {@code directFile} was opened. A restore changes the file. */
  private @Nullable FileChannel directOrigin;

  private volatile @Nullable DirectFile directFile;

  /** A write or a sync. */
  public interface Change {
    void applyTo(FileChannel channel) throws IOException;
  }

  DataFile(Path path, FileChannel channel) throws IOException {
    this.path = path;
    this.channel = channel;
    fileKey = readAttributes().fileKey();
  }

  /** Opens or creates a file that no {@link DataFileWatcher} restores. */
  public static DataFile openUnwatched(Path path) throws IOException {
    return new DataFile(path, openChannel(path));
  }

  /** Returns the channel for reads. A restore closes it, and the caller then asks again. */
  public FileChannel getChannel() {
    return channel;
  }

  /** Returns whether the path still names the open file. */
  public boolean isAtPath() throws IOException {
    return findAttributesIfAtPath() != null;
  }

  public void applyChange(Change change) throws IOException {
    beginChange();
    try {
      change.applyTo(channel);
    } finally {
      endChange();
    }
  }

  /**
   * Writes and syncs, for one thread at a time. Whole blocks bypass the page cache, which saves a
   * third of the CPU time.
   */
  public void writeDurably(long position, byte[] bytes) throws IOException {
    applyChange(
        buffered -> {
          ByteBuffer buffer = ByteBuffer.wrap(bytes);
          DirectFile direct = DirectFile.isAligned(position, bytes.length) ? getDirectFile() : null;
          if (direct != null) {
            direct.writePieces(position, List.of(buffer), bytes.length);
          }
          while (buffer.hasRemaining()) {
            buffered.write(buffer, position + buffer.position());
          }
          buffered.force(false);
        });
  }

  /** Keeps the file from being replaced until {@link #endChange}. */
  public void beginChange() {
    lock.readLock().lock();
  }

  public void endChange() {
    wasChanged.set(true);
    isWritten = true;
    lock.readLock().unlock();
  }

  public synchronized void truncate(long size) throws IOException {
    minSize = 0;
    applyChange(target -> target.truncate(size));
  }

  /** Replaces the file atomically and durably by the rest of {@code source}. */
  public synchronized void replaceContent(ReadableByteChannel source) throws IOException {
    Path directory = Objects.requireNonNull(path.getParent());
    Path temporary = Path.of(path + COPY_SUFFIX);
    FileChannel other = openChannel(temporary);
    lock.writeLock().lock();
    try {
      other.truncate(0);
      copyDurably(source, other);
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
      syncDirectory(directory);
      fileKey = readAttributes().fileKey();
      FileChannel replaced = channel;
      channel = other;
      other = replaced;
      closeDirectFile();
      minSize = 0;
      idleTime = null;
      isOverwritten = false;
    } finally {
      lock.writeLock().unlock();
      other.close();
      Files.deleteIfExists(temporary);
    }
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel opened = FileChannel.open(directory)) {
      opened.force(true);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    channel.close();
    closeDirectFile();
  }

  /** Returns whether this process has ever written or synced the file. */
  boolean isWritten() {
    return isWritten;
  }

  boolean isOpenAt(Path otherPath) {
    return channel.isOpen() && path.equals(otherPath);
  }

  synchronized Path moveTo(Path newPath) throws IOException {
    path = Files.move(path, newPath, StandardCopyOption.ATOMIC_MOVE);
    return newPath;
  }

  synchronized boolean isClosed() {
    return !channel.isOpen();
  }

  /**
   * If the path no longer names the open file, runs {@code onDetached} and copies the file back.
   *
   * @throws IOException if that fails, or if another program has changed the content
   */
  synchronized void checkAndRestore(Consumer<Path> onDetached) throws IOException {
    if (isClosed()) {
      return;
    }
    BasicFileAttributes attributes = findAttributesIfAtPath();
    if (attributes != null) {
      boolean isIdle = lock.getReadLockCount() == 0 && !wasChanged.getAndSet(false);
      isOverwritten |=
          attributes.size() < minSize
              || (isIdle && idleTime != null && !idleTime.equals(attributes.lastModifiedTime()));
      idleTime = isIdle ? attributes.lastModifiedTime() : null;
      minSize = attributes.size();
    } else if (!isOverwritten) {
      onDetached.accept(path);
      Path directory = Objects.requireNonNull(path.getParent());
      if (!Files.isDirectory(directory)) {
        syncDirectory(Files.createDirectories(directory).resolve(".."));
      }
      replaceContent(channel.position(0));
    }
    if (isOverwritten) {
      throw new IOException("another program has changed file=" + path);
    }
  }

  /** Returns null if the file has no direct I/O, or is no longer at the path. */
  private @Nullable DirectFile getDirectFile() throws IOException {
    if (!channel.equals(directOrigin)) {
      directOrigin = channel;
      directFile = DirectFile.tryOpen(path, true);
      if (!isAtPath()) {
        closeDirectFile(); // It opened another file.
      }
    }
    return directFile;
  }

  private void closeDirectFile() throws IOException {
    DirectFile direct = directFile;
    directFile = null;
    if (direct != null) {
      direct.close();
    }
  }

  /** {@link FileChannel#transferFrom} would drop the bytes of a failed or short write silently. */
  private static void copyDurably(ReadableByteChannel source, FileChannel target)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(COPY_STEP_BYTES);
    long syncedBytes = 0;
    while (source.read(buffer.clear()) >= 0) {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        target.write(buffer);
      }
      if (target.position() - syncedBytes >= SYNC_STEP_BYTES) {
        target.force(false);
        syncedBytes = target.position();
      }
    }
    target.force(false);
  }

  private @Nullable BasicFileAttributes findAttributesIfAtPath() throws IOException {
    try {
      BasicFileAttributes attributes = readAttributes();
      return fileKey.equals(attributes.fileKey()) ? attributes : null;
    } catch (IOException e) {
      if (Files.exists(path)) {
        throw e;
      }
      return null;
    }
  }

  private BasicFileAttributes readAttributes() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
  }

  static FileChannel openChannel(Path file) throws IOException {
    return FileChannel.open(
        file,
        StandardOpenOption.CREATE,
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        LinkOption.NOFOLLOW_LINKS);
  }
}
