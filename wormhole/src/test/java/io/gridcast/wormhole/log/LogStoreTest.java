package io.gridcast.wormhole.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.core.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which writes the log copy may overtake, and which of its records a boot takes. */
class LogStoreTest {
  private final LogStore store = createLog(1, 1);

  @Test
  void repairsOnlyALogThatTheRecordsContinue() {
    appendRecord(store, 3, 1, 0);
    appendRecord(store, 4, 1, 0);
    byte[] items = store.takeAppendedItems();
    List<LogStore> logs =
        List.of(createLog(1, 1), createLog(1, 1, 1), createLog(1), createLog(1, 2));
    logs.forEach(log -> log.repairLog(items));

    assertThat(logs).extracting(LogStore::getLastIndex).containsExactly(4L, 4L, 1L, 2L);
    assertThat(logs.get(0).getLast()).isEqualTo(store.getLast());
  }

  @Test
  void repairAdoptsTheTermOfItsRecords() {
    store.writePromise(2, store.isDiskEmpty());
    appendRecord(store, 3, 2, 0);
    LogStore log = createLog(1, 1);
    log.repairLog(store.takeAppendedItems());

    assertThat(log.getLast()).isEqualTo(store.getLast());
    assertThat(log.getTerm()).isEqualTo(2);
  }

  @Test
  void replacementIsSyncedBeforeItsPosition() {
    LogStore log = createLog(1, 2);
    appendRecord(log, 2, 1, 0);
    assertThat(log.takeAppendedItems()).isNull();
  }

  @Test
  void lossOfTheDiskIsSyncedBeforeThePosition() {
    store.writePromise(1, false);
    store.takeAppendedItems();
    store.writePromise(1, true);
    appendRecord(store, 3, 1, 0);
    assertThat(store.takeAppendedItems()).isNull();
  }

  @Test
  void recordsBeyondASlotAreSyncedBeforeTheirPosition() {
    for (int count = 0; count <= LogCopy.SLOT_BYTES / LogRecord.MAX_PAYLOAD_BYTES; count++) {
      appendRecord(store, 3 + count, 1, LogRecord.MAX_PAYLOAD_BYTES);
    }
    assertThat(store.takeAppendedItems()).isNull();
  }

  private static LogStore createLog(long... terms) {
    LogStore log =
        new LogStore(new MemoryStorage(), new DiskOwner(new CellId(1), 0), 1024, LogPosition.START);
    for (long term : terms) {
      appendRecord(log, log.getLastIndex() + 1, term, 0);
    }
    log.takeAppendedItems();
    return log;
  }

  private static void appendRecord(LogStore log, long index, long term, int payloadBytes) {
    log.appendRecord(
        index,
        new LogRecord(term, 0, 0, 0, LogRecord.Kind.ORDINARY, List.of(), new byte[payloadBytes]));
  }
}
