package io.gridcast.wormhole.log;

import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.api.CellId;

/** Prepares storage for this module's tests, which cannot depend on {@code LogFormatter}. */
public final class TestLogs {
  private TestLogs() {}

  /** Writes the log of a new cell's host. {@code storage} must be blank and synchronous. */
  public static void writeEmptyLog(Storage storage, CellId cellId, int host) {
    LogStore store = new LogStore(storage, new DiskOwner(cellId, host), 0, LogPosition.START);
    store.writePromise(0, false);
    store.files.writeItems(() -> {});
  }

  public static boolean hasUnreadablePosition(Storage storage) {
    return new LogCopy(storage).lastSlot.stored().equals(StoredPosition.UNREADABLE);
  }
}
