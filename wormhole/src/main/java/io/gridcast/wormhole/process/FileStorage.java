package io.gridcast.wormhole.process;

import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.api.DataFile;
import io.gridcast.wormhole.api.DataFileWatcher;
import io.gridcast.wormhole.log.CellLog;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The data directory, which one process at a time may open. */
final class FileStorage implements Storage, AutoCloseable {
  final DataFileWatcher watcher =
      new DataFileWatcher(line -> System.err.println("wormhole: " + line));

  final ReadErrorMonitor readErrorMonitor = new ReadErrorMonitor();

  /** Runs {@code task} in the background, and then {@code onDone} as an event. */
  interface Writer {
    void submitWrite(Runnable task, Runnable onDone);
  }

  /** Each has a thread of its own, so that none waits for another. */
  record Writers(Writer log, Writer logCopy, Writer snapshot) {}

  private final Path directory;
  private final LogCopyFile logCopy;
  private final Writers writers;
  private final FileChannel lockChannel;
  private final Map<String, DataFile> files = new HashMap<>();

  FileStorage(Path directory, Path logCopyPath, Writers writers) throws IOException {
    this.directory = createPrivateDirectory(directory);
    this.writers = writers;
    logCopy = new LogCopyFile(logCopyPath);
    DataFile.syncDirectory(directory); // An earlier boot may have left an entry unsynced.
    DataFile.syncDirectory(directory.resolveSibling("."));
    lockChannel =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockChannel.tryLock() == null) {
      throw new IOException("data_directory=" + directory + " is in use by another wormhole");
    }
  }

  @Override
  public byte[] read(String name) {
    Path path = directory.resolve(name);
    if (Files.notExists(path)) { // An unreadable inode is no absence.
      return new byte[0];
    }
    try {
      FileChannel channel = getFile(name).getChannel();
      channel.force(false); // An earlier boot may have left the content in the page cache only.
      boolean isLogFile = CellLog.FILE_NAMES.contains(name);
      return readBlocks(
          channel,
          path,
          isLogFile ? offset -> readErrorMonitor.addBlock(path, offset) : offset -> {});
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read file=" + path + ": " + e, e);
    }
  }

  /** A write sets both times. A copy that preserves the mtime cannot preserve the ctime. */
  @Override
  public boolean isCopy(String name) {
    Path path = directory.resolve(name);
    try {
      return !Files.getLastModifiedTime(path).equals(Files.getAttribute(path, "unix:ctime"));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the times of file=" + path + ": " + e, e);
    }
  }

  @Override
  public void write(String name, int offset, byte[] bytes, Runnable onDurable) {
    writers.log().submitWrite(() -> writeFile(name, offset, bytes), onDurable);
  }

  @Override
  public void replace(String name, Supplier<byte[]> content, Runnable onDurable) {
    readErrorMonitor.clearBlocks(); // A boot's first write to the log replaces a file.
    writers.snapshot().submitWrite(() -> replaceFile(name, content.get()), onDurable);
  }

  @Override
  public byte @Nullable [] readLogCopy() {
    return logCopy.readContent(readErrorMonitor);
  }

  @Override
  public void writeLogCopy(int offset, byte[] bytes, Consumer<Boolean> onFinished) {
    AtomicBoolean isDurable = new AtomicBoolean();
    writers
        .logCopy()
        .submitWrite(
            () -> isDurable.set(logCopy.tryWrite(offset, bytes)),
            () -> onFinished.accept(isDurable.get()));
  }

  @Override
  public void close() throws IOException {
    for (DataFile file : files.values()) {
      file.close();
    }
    lockChannel.close();
  }

  /** Reads each block separately, so that a bad sector costs only its own block. */
  static byte[] readBlocks(SeekableByteChannel channel, Path path, IntConsumer onUnreadable)
      throws IOException {
    byte[] content = new byte[Math.toIntExact(channel.size())];
    for (int offset = 0; offset < content.length; offset += BLOCK_BYTES) {
      ByteBuffer block =
          ByteBuffer.wrap(content, offset, Math.min(BLOCK_BYTES, content.length - offset));
      try {
        while (block.hasRemaining()) {
          if (channel.position(block.position()).read(block) < 0) {
            throw new EOFException("the file was truncated");
          }
        }
      } catch (IOException e) {
        System.err.println(
            "wormhole: unreadable block in file=" + path + " at offset=" + offset + ": " + e);
        Arrays.fill(content, offset, block.limit(), UNREADABLE_BYTE);
        onUnreadable.accept(offset);
      }
    }
    return content;
  }

  private void writeFile(String name, int offset, byte[] bytes) {
    try {
      getFile(name).writeDurably(offset, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write file=" + directory.resolve(name) + ": " + e, e);
    }
  }

  private void replaceFile(String name, byte[] content) {
    try {
      getFile(name).replaceContent(Channels.newChannel(new ByteArrayInputStream(content)));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot replace file=" + directory.resolve(name) + ": " + e, e);
    }
  }

  private synchronized DataFile getFile(String name) throws IOException {
    DataFile file = files.get(name);
    if (file == null) {
      file = watcher.openFile(directory.resolve(name));
      files.put(name, file);
      DataFile.syncDirectory(directory);
    }
    return file;
  }

  static Path createPrivateDirectory(Path directory) throws IOException {
    return Files.setPosixFilePermissions(
        Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
  }
}
