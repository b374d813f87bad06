package io.gridcast.wormhole.process;

import io.gridcast.wormhole.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** The data directory, which one process at a time may open. */
final class FileStorage implements Storage, AutoCloseable {
  /** A snapshot is synced in pieces of this size, so that the log's syncs do not wait behind it. */
  private static final int SYNC_STEP_BYTES = 1 << 20;

  private final Path directory;
  private final BiConsumer<Runnable, Runnable> logWriter;
  private final BiConsumer<Runnable, Runnable> snapshotWriter;

  /** After the constructor only the tasks of {@code logWriter} use it. */
  private final Map<String, FileChannel> channels = new HashMap<>();

  /** Each writer runs its first argument in the background, and then its second as an event. */
  FileStorage(
      Path directory,
      BiConsumer<Runnable, Runnable> logWriter,
      BiConsumer<Runnable, Runnable> snapshotWriter)
      throws IOException {
    this.directory = PrivateFiles.createDirectory(directory);
    this.logWriter = logWriter;
    this.snapshotWriter = snapshotWriter;
    PrivateFiles.syncDirectory(directory); // An earlier boot may have left an entry unsynced.
    if (getChannel("lock").tryLock() == null) {
      throw new IOException("data_directory=" + directory + " is in use by another wormhole");
    }
  }

  @Override
  public byte[] read(String name) {
    Path path = directory.resolve(name);
    if (!Files.exists(path)) {
      return new byte[0];
    }
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(false); // An earlier boot may have left the content in the page cache only.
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
            writeDurably(getChannel(name), ByteBuffer.wrap(bytes), offset);
          } catch (IOException e) {
            throw new UncheckedIOException("cannot write file=" + directory.resolve(name), e);
          }
        },
        onDurable);
  }

  @Override
  public void replace(String name, byte[] content, Runnable onDurable) {
    snapshotWriter.accept(
        () -> {
          try {
            replaceFile(name, content);
          } catch (IOException e) {
            throw new UncheckedIOException("cannot replace file=" + directory.resolve(name), e);
          }
        },
        onDurable);
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : channels.values()) {
      channel.close();
    }
  }

  private void replaceFile(String name, byte[] content) throws IOException {
    Path temporary = directory.resolve(name + ".tmp");
    try (FileChannel channel =
        FileChannel.open(
            temporary,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING)) {
      for (int offset = 0; offset < content.length; offset += SYNC_STEP_BYTES) {
        writeDurably(
            channel,
            ByteBuffer.wrap(content, offset, Math.min(SYNC_STEP_BYTES, content.length - offset))
                .slice(),
            offset);
      }
    }
    Files.move(temporary, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    PrivateFiles.syncDirectory(directory);
  }

  private FileChannel getChannel(String name) throws IOException {
    FileChannel channel = channels.get(name);
    if (channel == null) {
      channel =
          FileChannel.open(
              directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      channels.put(name, channel);
      PrivateFiles.syncDirectory(directory);
    }
    return channel;
  }

  private static void writeDurably(FileChannel channel, ByteBuffer buffer, long offset)
      throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
    channel.force(false);
  }
}
