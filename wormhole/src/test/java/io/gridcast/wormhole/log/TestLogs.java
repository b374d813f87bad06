package io.gridcast.wormhole.log;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.api.CellId;
import java.time.Duration;
import java.util.List;

/** Prepares storage for this module's tests, which cannot depend on {@code LogFormatter}. */
public final class TestLogs {
  static final CoreSettings SETTINGS =
      new CoreSettings(
          0,
          List.of(0),
          Duration.ZERO,
          Duration.ofMinutes(1),
          Duration.ofMillis(50),
          Duration.ofSeconds(3),
          Duration.ofSeconds(30),
          Duration.ofMillis(500),
          8,
          50_000_000,
          2 << 20);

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
