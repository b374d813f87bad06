package io.gridcast.wormhole.process;

import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.api.DataFile;
import io.gridcast.wormhole.api.DataFileWatcher;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** The data directory, which one process at a time may open. */
final class FileStorage implements Storage, AutoCloseable {
  final DataFileWatcher watcher =
      new DataFileWatcher(line -> System.err.println("wormhole: " + line));

  private final Path directory;
  private final BiConsumer<Runnable, Runnable> logWriter;
  private final BiConsumer<Runnable, Runnable> snapshotWriter;

  private final FileChannel lockChannel;
  private final Map<String, DataFile> files = new HashMap<>();

  /** Each writer runs its first argument in the background, and then its second as an event. */
  FileStorage(
      Path directory,
      BiConsumer<Runnable, Runnable> logWriter,
      BiConsumer<Runnable, Runnable> snapshotWriter)
      throws IOException {
    this.directory = PrivateFiles.createDirectory(directory);
    this.logWriter = logWriter;
    this.snapshotWriter = snapshotWriter;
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
    if (!Files.exists(path)) {
      return new byte[0];
    }
    try {
      getFile(name)
          .getChannel()
          .force(false); // An earlier boot may have left the content in the page cache only.
      return Files.readAllBytes(path);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read file=" + path, e);
    }
  }

  @Override
  public void write(String name, int offset, byte[] bytes, Runnable onDurable) {
    logWriter.accept(
        () -> {
          try {
            getFile(name)
                .applyChange(channel -> writeDurably(channel, ByteBuffer.wrap(bytes), offset));
          } catch (IOException e) {
            throw new UncheckedIOException("cannot write file=" + directory.resolve(name), e);
          }
        },
        onDurable);
  }

  @Override
  public void replace(String name, byte[] content, Runnable onDurable) {
    replace(name, () -> content, onDurable);
  }

  @Override
  public void replace(String name, Supplier<byte[]> content, Runnable onDurable) {
    snapshotWriter.accept(
        () -> {
          try {
            getFile(name)
                .replaceContent(Channels.newChannel(new ByteArrayInputStream(content.get())));
          } catch (IOException e) {
            throw new UncheckedIOException("cannot replace file=" + directory.resolve(name), e);
          }
        },
        onDurable);
  }

  @Override
  public void close() throws IOException {
    for (DataFile file : files.values()) {
      file.close();
    }
    lockChannel.close();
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

  private static void writeDurably(FileChannel channel, ByteBuffer buffer, long offset)
      throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
    channel.force(false);
  }
}
