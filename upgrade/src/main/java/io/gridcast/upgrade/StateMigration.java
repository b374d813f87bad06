package io.gridcast.upgrade;

import io.gridcast.api.ClientId;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.StateImporter;
import io.gridcast.replica.execution.StreamKey;
import io.gridcast.replica.execution.Streams;
import io.gridcast.storage.StateStore;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Converts a checkpointed replicated state from version 2 or 3 to the current one. Equal states
 * give equal writes and equal flushes, and so equal roots.
 */
public final class StateMigration {
  // The first byte of both versions' keys.
  private static final byte METADATA = 0;
  private static final byte CLIENT = 1;
  private static final byte STREAM = 3;
  private static final byte EVENT = 4;
  private static final byte APPLICATION = 5;

  private static final int ROWS_PER_SCAN = 128;
  private static final int FLUSH_BYTES = 12 << 20;

  private final StateStore store;
  private final Runnable flushWrites;
  private final StateImporter importer;

  private StateMigration(StateStore store, Runnable flushWrites) {
    this.store = store;
    this.flushWrites = flushWrites;
    this.importer = new StateImporter(store);
  }

  /**
   * Converts the state in {@code store}. The caller then takes the final checkpoint. A state that
   * has never been checkpointed is empty, and stays so.
   *
   * @param flushWrites called when the memtable is full, to take an intermediate checkpoint and
   *     wait for it; such a checkpoint is of no version
   * @throws MalformedDataException if the state is of neither version 2 nor 3
   */
  public static void migrateState(StateStore store, Runnable flushWrites) {
    byte[] metadata = store.get(new byte[] {METADATA});
    if (metadata != null) {
      new StateMigration(store, flushWrites).convertRows(new Decoder(metadata));
    }
  }

  private void convertRows(Decoder metadata) {
    int version = metadata.getByte();
    if (version != Release.V0_1_0.formatVersion && version != Release.V0_2_0.formatVersion) {
      throw new MalformedDataException("the replicated state has version=" + version);
    }
    visitSection(CLIENT, (key, value) -> importer.importClient(readClient(key), value));
    if (version == Release.V0_2_0.formatVersion) {
      importer.importMetadata(metadata);
      return;
    }
    visitSection(STREAM, this::convertHeader);
    visitSection(EVENT, this::convertPage);
    visitSection(APPLICATION, importer::countApplicationRow);
    importer.finishImport(metadata.getLong(), Digest.readFrom(metadata));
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

  private void visitSection(byte section, BiConsumer<byte[], byte[]> visitor) {
    byte[] toKey = {(byte) (section + 1)};
    List<Map.Entry<byte[], byte[]>> rows = store.scan(new byte[] {section}, toKey, ROWS_PER_SCAN);
    while (!rows.isEmpty()) {
      rows.forEach(row -> visitor.accept(row.getKey(), row.getValue()));

      if (store.getMemtableBytes() >= FLUSH_BYTES) {
        flushWrites.run();
      }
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
