package io.gridcast.simulator.cluster;

import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.storage.DiskFile;
import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.log.StoredPosition;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A wormhole's files in a simulated directory. */
final class WormholeStorage implements Storage {
  private final SimulatedDirectory directory;
  private final ObjIntConsumer<Runnable> background;

  private final Consumer<StoredPosition> storedPositionWriter;

  /** The first is in progress. */
  private final Queue<Runnable> writes = new ArrayDeque<>();

  /** {@code background} runs a task as an event of the wormhole, after that many sync delays. */
  WormholeStorage(
      SimulatedDirectory directory,
      ObjIntConsumer<Runnable> background,
      Consumer<StoredPosition> storedPositionWriter) {
    this.storedPositionWriter = storedPositionWriter;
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
    byte[] content = new byte[Math.toIntExact(file.getSize())];
    file.read(0, content, 0, content.length);
    return content;
  }

  @Override
  public void write(
      String name, int offset, byte[] bytes, @Nullable StoredPosition stored, Runnable onDurable) {
    Runnable completeWrite =
        () -> {
          directory.completeBackgroundSync(name);
          writes.remove();
          if (!writes.isEmpty()) {
            writes.element().run();
          }
          writeStoredPosition(stored, onDurable);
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
  public void replace(
      String name, Supplier<byte[]> content, @Nullable StoredPosition stored, Runnable onDurable) {
    byte[] bytes = content.get();
    background.accept(
        () -> {
          directory.replaceFile(name, bytes);
          background.accept(() -> writeStoredPosition(stored, onDurable), 1);
        },
        3);
  }

  private void writeStoredPosition(@Nullable StoredPosition stored, Runnable onDurable) {
    if (stored != null) {
      storedPositionWriter.accept(stored);
    }
    onDurable.run();
  }
}
