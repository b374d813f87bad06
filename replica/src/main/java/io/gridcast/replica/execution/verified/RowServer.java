package io.gridcast.replica.execution.verified;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientIds;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.StateQuota;
import io.gridcast.replica.execution.WorkMeter;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.storage.NonBlockingReader;
import io.gridcast.storage.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers a worker's reads from the decided state, including what no checkpoint has stored yet. */
public final class RowServer {
  /**
   * An answer ends with the row that passes this size, which bounds the ordering thread's pause.
   */
  private static final int MAX_ANSWER_BYTES = 60 * 1024;

  /** A range is scanned in steps, since its values may be large. */
  private static final int MIN_SCAN_STEP = 8;

  private final StateStore store;
  private final Streams streams;
  private final StateQuota quota;
  private final NonBlockingReader reader;

  public RowServer(StateStore store, Streams streams, StateQuota quota) {
    this.store = store;
    this.streams = streams;
    this.quota = quota;
    reader = store.createNonBlockingReader();
  }

  /**
   * Returns null if it must be asked again after a load. Throws {@link MalformedDataException} if
   * {@code read} names a row that no call can read.
   */
  public WorkerMessages.@Nullable Rows answerRead(WorkerMessages.Read read) {
    WorkerMessages.Rows answer = reader.tryRead(() -> readRows(read));
    if (answer == null && read.isPrefetch()) {
      // In parallel, while the worker makes its calls.
      store.startPrefetch(read.keys().stream().filter(key -> !store.isCached(key)).toList(), false);
      return new WorkerMessages.Rows(false, List.of(), read.fromKey());
    }
    return answer;
  }

  /** Returns the price of the store's work so far. */
  public long getWorkNanos() {
    return WorkMeter.getStoreNanos(store);
  }

  private WorkerMessages.Rows readRows(WorkerMessages.Read read) {
    List<WorkerMessages.Row> rows = new ArrayList<>();
    for (int byteCount = 0; byteCount < MAX_ANSWER_BYTES && rows.size() < read.keys().size(); ) {
      byte[] key = read.keys().get(rows.size());
      WorkerMessages.Row row = new WorkerMessages.Row(key, readValue(key));
      rows.add(row);
      byteCount += row.getByteCount();
    }
    byte[] endKey = read.rowCount() == 0 ? read.fromKey() : scanRange(read, rows);
    return new WorkerMessages.Rows(false, rows, endKey);
  }

  private byte @Nullable [] readValue(byte[] key) {
    if (Arrays.equals(key, StateKeys.ORIGIN)
        || Arrays.equals(key, StateKeys.FIRST_EPOCH)
        || Arrays.equals(key, StateKeys.FOUNDING)
        || Arrays.equals(key, StateKeys.TRUNCATIONS)) {
      return store.get(key);
    }
    Decoder decoder = new Decoder(key);
    int section = decoder.getByte();
    return switch (section) {
      case StateKeys.APPLICATION, StateKeys.ROSTER, StateKeys.EVENT, StateKeys.TIMER ->
          store.get(key);
      case StateKeys.STREAM -> streams.encodeHeader(StreamKey.readFrom(decoder));
      case StateKeys.GROUP_USAGE -> quota.getTotalUsage().encode();
      case StateKeys.USAGE ->
          quota.getClientUsage(key.length == 1 ? null : ClientIds.read(decoder)).encode();
      default -> throw new MalformedDataException("a call cannot read section=" + section);
    };
  }

  /** Adds the range's first rows to {@code rows}, and returns the key up to which it has all. */
  private byte[] scanRange(WorkerMessages.Read read, List<WorkerMessages.Row> rows) {
    byte[] fromKey = read.fromKey();
    if (!StateKeys.isScannable(fromKey)
        || Arrays.compareUnsigned(fromKey, read.toKey()) >= 0
        || Arrays.compareUnsigned(read.toKey(), StateKeys.getSectionEnd(fromKey)) > 0) {
      throw new MalformedDataException("a call can scan only its own rows, or events");
    }
    int byteCount = 0;
    for (int rowCount = 0; rowCount < read.rowCount(); ) {
      int step = Math.min(read.rowCount() - rowCount, Math.max(MIN_SCAN_STEP, 2 * rowCount));
      List<Map.Entry<byte[], byte[]>> entries = store.scan(fromKey, read.toKey(), step);
      for (Map.Entry<byte[], byte[]> entry : entries) {
        WorkerMessages.Row row = new WorkerMessages.Row(entry.getKey(), entry.getValue());
        rows.add(row);
        byteCount += row.getByteCount();
        if (byteCount >= MAX_ANSWER_BYTES) {
          return StateStore.getNextKey(row.key());
        }
      }
      if (entries.size() < step) {
        return read.toKey();
      }
      fromKey = StateStore.getNextKey(entries.get(step - 1).getKey());
      rowCount += step;
    }
    return fromKey;
  }
}
