package io.gridcast.simulator.cluster;

import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.storage.DiskFile;
import io.gridcast.wormhole.Storage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** A wormhole's files in two simulated directories, whose writes take independent times. */
final class WormholeStorage implements Storage {
  private static final String LOG_COPY_NAME = "log-copy";

  private final SimulatedDirectory directory;
  private final ObjIntConsumer<Runnable> background;

  private final SimulatedDirectory copyDirectory;

  /** The first is in progress. */
  private final Queue<Runnable> writes = new ArrayDeque<>();

  /** {@code background} runs a task as an event of the wormhole, after that many sync delays. */
  WormholeStorage(
      SimulatedDirectory directory,
      SimulatedDirectory copyDirectory,
      ObjIntConsumer<Runnable> background) {
    this.copyDirectory = copyDirectory;
    this.directory = directory;
    this.background = background;
  }

  @Override
  public byte[] read(String name) {
    if (!directory.listFiles().contains(name)) {
      return new byte[0];
    }
    DiskFile file = directory.openFile(name);
    file.sync();
    directory.syncEntry(name);
    return readContent(file);
  }

  @Override
  public void write(String name, int offset, byte[] bytes, Runnable onDurable) {
    Runnable completeWrite =
        () -> {
          directory.completeBackgroundSync(name);
          writes.remove();
          if (!writes.isEmpty()) {
            writes.element().run();
          }
          onDurable.run();
        };
    writes.add(
        () -> {
          directory.openFile(name).write(offset, bytes, 0, bytes.length);
          background.accept(completeWrite, 1);
        });
    if (writes.size() == 1) {
      writes.element().run();
    }
  }

  /** The file is replaced some time before the core is told, so a crash can fall in between. */
  @Override
  public void replace(String name, Supplier<byte[]> content, Runnable onDurable) {
    byte[] bytes = content.get();
    background.accept(
        () -> {
          directory.replaceFile(name, bytes);
          background.accept(onDurable, 1);
        },
        3);
  }

  @Override
  public byte[] readLogCopy() {
    if (!copyDirectory.listFiles().contains(LOG_COPY_NAME)) {
      return new byte[0];
    }
    DiskFile file = copyDirectory.openFile(LOG_COPY_NAME);
    tryOperation(file::sync);
    return readContent(file);
  }

  @Override
  public void writeLogCopy(int offset, byte[] bytes, Consumer<Boolean> onFinished) {
    boolean isWritten =
        tryOperation(
            () -> copyDirectory.openFile(LOG_COPY_NAME).write(offset, bytes, 0, bytes.length));
    background.accept(
        () ->
            onFinished.accept(
                isWritten
                    && tryOperation(() -> copyDirectory.completeBackgroundSync(LOG_COPY_NAME))),
        1);
  }

  private static byte[] readContent(DiskFile file) {
    byte[] content = new byte[Math.toIntExact(file.getSize())];
    file.read(0, content, 0, content.length);
    return content;
  }

  private static boolean tryOperation(Runnable operation) {
    try {
      operation.run();
      return true;
    } catch (DiskDevice.InjectedIoException e) {
      return false;
    }
  }
}
