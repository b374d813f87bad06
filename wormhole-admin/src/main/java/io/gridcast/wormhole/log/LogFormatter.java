package io.gridcast.wormhole.log;

import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.CellId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes the first files of a cell log, with the wormhole's own encoders. */
public final class LogFormatter {
  private LogFormatter() {}

  /**
   * Marks blank storage as that of a new cell, as opposed to a lost disk. The last step is atomic,
   * so a call that a crash interrupted can be repeated. {@code storage} must be synchronous.
   */
  public static void initializeStorage(
      Storage storage, CellId cellId, int host, @Nullable Genesis genesis) {
    Snapshot snapshot =
        genesis == null ? new Snapshot(LogPosition.START, new byte[0]) : genesis.createSnapshot();
    byte[] stored = storage.read(Snapshot.FILE_NAME);
    if ((stored.length > 0 && !Arrays.equals(stored, snapshot.bytes()))
        || SegmentFiles.NAMES.stream().anyMatch(name -> storage.read(name).length > 0)) {
      throw new RefusedException("the data directory already holds a cell log");
    }
    if (genesis != null) {
      storage.replace(Snapshot.FILE_NAME, snapshot::bytes, () -> {});
    }
    LogStore store = new LogStore(storage, new DiskOwner(cellId, host), 0, snapshot.position());
    store.writePromise(store.getTerm(), false);
    store.files.writeItems(() -> {});
  }
}
