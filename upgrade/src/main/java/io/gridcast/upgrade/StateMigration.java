package io.gridcast.upgrade;

import io.gridcast.api.ClientId;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.snapshot.StateImporter;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.storage.RowStore;
import io.gridcast.storage.StateStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts a checkpointed replicated state from version 2, 3 or 4 to the current one. Equal states
 * give equal rows.
 */
public final class StateMigration {
  // The first byte of both versions' keys.
  private static final byte METADATA = 0;
  private static final byte CLIENT = 1;
  private static final byte STREAM = 3;
  private static final byte EVENT = 4;
  private static final byte APPLICATION = 5;

  /** The limits follow the version, the applied time, the epoch and the digest of the log. */
  private static final int LIMITS_OFFSET = 1 + 2 * Long.BYTES + Digest.BYTES;

  private static final int ROWS_PER_SCAN = 128;

  private final RowStore store;
  private final Runnable flushIfFull;
  private final StateImporter importer;

  private StateMigration(RowStore store, Runnable flushIfFull) {
    this.store = store;
    this.flushIfFull = flushIfFull;
    this.importer = new StateImporter(store);
  }

  /**
   * Converts the state in {@code store}. The caller then takes the final checkpoint. A state that
   * is empty gets only its origin and its metadata.
   *
   * @param convertsGrid whether the group changes from a released grid application to the present
   * @param flushIfFull called after every few rows, so that the caller can bound its memtable
   * @throws MalformedDataException if the state is of no released version
   */
  public static void migrateState(
      RowStore store, GroupOrigin origin, boolean convertsGrid, Runnable flushIfFull) {
    byte[] metadata = store.get(new byte[] {METADATA});
    if (metadata != null) {
      new StateMigration(store, flushIfFull).convertRows(new Decoder(metadata));
      if (convertsGrid) {
        new StateMigration(store, flushIfFull)
            .convertGridData(metadata[0] == Release.V0_1_0.formatVersion);
      }
    }
    StateImporter importer = new StateImporter(store);
    importer.writeMetadata();
    importer.writeOrigin(origin);
  }

  /** Returns the agreed limits of a released state. Release 0.1.0 had none. */
  static GroupLimits readLimits(RowStore store) {
    byte[] metadata = store.get(new byte[] {METADATA});
    return metadata == null || metadata[0] == Release.V0_1_0.formatVersion
        ? GroupLimits.DEFAULT
        : GroupLimits.fromBits(ByteBuffer.wrap(metadata).getLong(LIMITS_OFFSET));
  }

  /** Every gateway has stored a lease before any other row. */
  static boolean hasGatewayRows(ReleasedState state) {
    byte[] fromKey = {APPLICATION, GridMigration.LEASES_TABLE};
    return !state.scan(fromKey, getPrefixEnd(fromKey), 1).isEmpty();
  }

  private void convertGridData(boolean isFirstRelease) {
    for (int table : GridMigration.CHANGED_TABLES) {
      visitRows(
          new byte[] {APPLICATION, (byte) table},
          (key, value) -> convertGridRow(key, value, isFirstRelease));
    }
    visitRows(new Encoder(7).putByte(EVENT).put(StreamKey.GROUP).toBytes(), this::convertGridPage);
    visitRows(
        new byte[] {APPLICATION, AlarmListMigration.HISTORY_TABLE},
        (key, value) ->
            AlarmListMigration.addHistoryRow(value, this::readGridRow, this::writeGridRow));
    importer.finishReplacements();
  }

  private byte @Nullable [] readGridRow(byte[] key) {
    return store.get(createStoreKey(key));
  }

  private void writeGridRow(byte[] key, byte[] value) {
    importer.replaceApplicationRow(createStoreKey(key), readGridRow(key), value);
  }

  private static byte[] createStoreKey(byte[] applicationKey) {
    return new Encoder(64).putByte(APPLICATION).putFixedBytes(applicationKey).toBytes();
  }

  private void convertGridRow(byte[] key, byte[] value, boolean isFirstRelease) {
    byte[] newValue =
        isFirstRelease && key[1] == GridMigration.POINTS_TABLE
            ? GridMigration.migrateFirstReleasePointRow(value)
            : GridMigration.migrateRow(Arrays.copyOfRange(key, 1, key.length), value);
    if (!Arrays.equals(newValue, value)) {
      importer.replaceApplicationRow(key, value, newValue);
    }
  }

  private void convertGridPage(byte[] key, byte[] value) {
    List<Event> page = Decoder.decode(value, in -> in.getList(value.length, Event::readFrom));
    List<Event> newPage = page.stream().map(StateMigration::convertGridEvent).toList();
    if (!Arrays.equals(new Encoder(value.length).putList(newPage).toBytes(), value)) {
      importer.replaceGroupPage(page, newPage);
    }
  }

  private static Event convertGridEvent(Event event) {
    if (event.kind() != Event.Kind.UPDATE) {
      return event;
    }
    try {
      return new Event(
          event.sequence(),
          event.logIndex(),
          event.timestampMicros(),
          event.expiryMicros(),
          event.kind(),
          event.topic(),
          event.sender(),
          GridMigration.migrateStreamUpdate(event.payload()));
    } catch (MalformedDataException e) {
      return event; // A modified grid application has accepted an update of its own.
    }
  }

  private void convertRows(Decoder metadata) {
    int version = metadata.getByte();
    if (version < Release.V0_1_0.formatVersion || version > Release.V0_3_0.formatVersion) {
      throw new MalformedDataException("the replicated state has version=" + version);
    }
    // A client of release 0.3.0 can repeat a request after the upgrade, so its replies stay.
    if (version < Release.V0_3_0.formatVersion) {
      visitRows(new byte[] {CLIENT}, this::convertClient);
    }
    if (version > Release.V0_1_0.formatVersion) {
      return;
    }
    visitRows(new byte[] {STREAM}, this::convertHeader);
    visitRows(new byte[] {EVENT}, this::convertPage);
    visitRows(new byte[] {APPLICATION}, importer::countApplicationRow);
    importer.finishImport();
  }

  /**
   * Appends a length of 0 for each reply. The stored ones have the old encoding, and answer
   * requests that no client of this protocol can repeat.
   */
  private void convertClient(byte[] key, byte[] value) {
    ByteBuffer row = ByteBuffer.wrap(value);
    // Each floor has 2 numbers, and 2 more precede the list of sessions, which have 4 each.
    int sessionsOffset = Integer.BYTES + (row.getInt(0) + 1) * 2 * Long.BYTES;
    int sessionCount = row.getInt(sessionsOffset);
    int endOffset = sessionsOffset + Integer.BYTES + sessionCount * 4 * Long.BYTES;
    byte[] newRow = new byte[endOffset + sessionCount * Limits.SESSION_WINDOW * Integer.BYTES];
    row.get(newRow, 0, endOffset);
    importer.importClient(readClient(key), newRow);
  }

  private void convertHeader(byte[] key, byte[] value) {
    Decoder header = new Decoder(value);
    importer.importStream(readStream(key), new Streams.Extent(header.getLong(), header.getLong()));
  }

  private void convertPage(byte[] key, byte[] value) {
    importer.importPage(
        readStream(key),
        Decoder.decode(value, in -> in.getList(value.length, StateMigration::readEvent)));
  }

  private static byte[] getPrefixEnd(byte[] prefix) {
    byte[] endKey = prefix.clone();
    endKey[endKey.length - 1]++;
    return endKey;
  }

  private void visitRows(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    byte[] toKey = getPrefixEnd(prefix);
    List<Map.Entry<byte[], byte[]>> rows = store.scan(prefix, toKey, ROWS_PER_SCAN);
    while (!rows.isEmpty()) {
      rows.forEach(row -> visitor.accept(row.getKey(), row.getValue()));

      flushIfFull.run();
      byte[] lastKey = rows.get(rows.size() - 1).getKey();
      rows = store.scan(StateStore.getNextKey(lastKey), toKey, ROWS_PER_SCAN);
    }
  }

  private static Event readEvent(Decoder decoder) {
    long sequence = decoder.getCounter();
    long logIndex = decoder.getCounter();
    long timestampMicros = decoder.getCounter();
    long expiryMicros = decoder.getLong();
    Event.Kind kind = decoder.getEnum(Event.Kind.values());
    ClientId sender = decoder.getBoolean() ? ClientIds.read(decoder) : null;
    byte[] payload = decoder.getBytes(Transaction.MAX_EVENT_BYTES);
    String topic =
        kind == Event.Kind.APPLICATION
                && GridEvent.decodeIfGrid(Transaction.DEFAULT_TOPIC, payload) != null
            ? GridEvent.TOPIC
            : Transaction.DEFAULT_TOPIC;
    return new Event(
        sequence, logIndex, timestampMicros, expiryMicros, kind, topic, sender, payload);
  }

  private static ClientId readClient(byte[] key) {
    return ClientIds.read(skipSection(key));
  }

  private static StreamKey readStream(byte[] key) {
    Decoder decoder = skipSection(key);
    return new StreamKey(decoder.getEnum(StreamId.values()), ClientIds.read(decoder));
  }

  private static Decoder skipSection(byte[] key) {
    Decoder decoder = new Decoder(key);
    decoder.getByte();
    return decoder;
  }
}
