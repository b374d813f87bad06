package io.gridcast.grid.application;

import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.PointId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A key range of the state. A key is the table's byte, a client index and the row's own key, so the
 * frequently written tables are contiguous and apart from the bulk record data. The ordinal is the
 * stored code.
 */
enum Table {
  POINTS,
  SUBSTATIONS,
  CONSOLES,
  SELECTIONS,
  COMMANDS,
  HISTORY,
  RECORD_INDEX,
  RECORD_DATA,
  GATEWAY_LEASES,
  CONNECTIONS,
  STALE_POINT_CURSORS,
  LEASE_TIMERS,
  COMMAND_ISSUERS,
  TAGS,
  ALARM_ENTRIES,
  COMMAND_KEYS,
  COMMAND_KEY_ORDER,
  EXTENSION_VALUES,
  EXTENSION_INBOXES,
  EXTENSION_EVENTS,
  STANDING_CLAIMS,
  POINT_LISTS,
  POINT_DEFINITIONS,
  POINT_NAMES,
  POINT_LIST_EDITORS,
  RELAYED_COMMANDS;

  byte[] createKey(int clientIndex) {
    return createPrefix(clientIndex, 0).toBytes();
  }

  byte[] createKey(int clientIndex, long number) {
    return createPrefix(clientIndex, Long.BYTES).putLong(number).toBytes();
  }

  byte[] createKey(int clientIndex, PointId point) {
    return createPrefix(clientIndex, Integer.BYTES).put(point).toBytes();
  }

  /** Returns the first key after that of {@code point}, or the client's first if that is null. */
  byte[] createKeyAfter(int clientIndex, @Nullable PointId point) {
    if (point == null) {
      return createKey(clientIndex);
    }
    byte[] key = createKey(clientIndex, point);
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns the values of the client's first {@code maxCount} rows from {@code fromKey} on. */
  List<byte[]> scanValues(StateReader state, int clientIndex, byte[] fromKey, int maxCount) {
    // Keys compare unsigned, so the increment is also correct for Integer.MAX_VALUE.
    return state.scan(fromKey, createKey(clientIndex + 1), maxCount).stream()
        .map(Map.Entry::getValue)
        .toList();
  }

  /**
   * Stores row {@code number} of a table that keeps a client's last {@code retainedCount} rows.
   *
   * @return the value that it has evicted, or null. The keys have equal lengths, so only the values
   *     change a usage.
   */
  byte @Nullable [] putRetained(
      Transaction transaction, int clientIndex, long number, byte[] row, int retainedCount) {
    transaction.put(createKey(clientIndex, number), row);
    if (number <= retainedCount) {
      return null;
    }
    byte[] evictedKey = createKey(clientIndex, number - retainedCount);
    byte[] evicted = transaction.get(evictedKey);
    transaction.delete(evictedKey);
    return evicted;
  }

  private Encoder createPrefix(int clientIndex, int suffixBytes) {
    return new Encoder(1 + Integer.BYTES + suffixBytes).putEnum(this).putInt(clientIndex);
  }
}
