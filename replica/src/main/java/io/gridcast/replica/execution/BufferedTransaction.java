package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.storage.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Holds the effects of one call of the application until it has returned normally. */
final class BufferedTransaction implements Transaction {
  static final int MAX_EFFECT_BYTES = 8 << 20;
  private static final int EFFECT_OVERHEAD_BYTES = 64;

  /** A scan reads this many rows at a time, so that its budget also bounds its memory. */
  private static final int ROWS_PER_SCAN = 128;

  /** Marks a deletion in {@code writes}; compared by identity. */
  private static final byte[] DELETED = new byte[0];

  private record Emission(StreamKey stream, String topic, byte[] payload, long expiryMicros) {}

  private final StateStore store;
  private final Streams streams;
  private final WorkMeter meter;
  private final Roster roster;
  private final Origin origin;
  private final TreeMap<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
  private final ArrayList<Emission> emissions = new ArrayList<>();
  private long effectBytes;
  private long growthBytes;
  private boolean isEssential;

  // A write needs the size of the value that it replaces, which the call has usually just read.
  private byte @Nullable [] lastReadKey;
  private byte @Nullable [] lastReadValue;

  /** A local failure of the store. It ends the replica even if the application catches it. */
  private @Nullable RuntimeException storeFailure;

  BufferedTransaction(
      StateStore store, Streams streams, Roster roster, WorkMeter meter, Origin origin) {
    this.store = store;
    this.streams = streams;
    this.meter = meter;
    this.roster = roster;
    this.origin = origin;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = readValue(StateKeys.getApplicationKey(key));
    return value == null ? null : value.clone();
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    byte[] from = StateKeys.getApplicationKey(fromKey);
    byte[] to = StateKeys.getApplicationKey(toKey);
    List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
    while (entries.size() < maxCount && Arrays.compareUnsigned(from, to) < 0) {
      int rowCount = Math.min(maxCount - entries.size(), ROWS_PER_SCAN);
      List<Map.Entry<byte[], byte[]>> stored = scanStore(from, to, rowCount);
      byte[] end =
          stored.size() < rowCount ? to : StateStore.getNextKey(stored.get(rowCount - 1).getKey());
      Collection<Map.Entry<byte[], byte[]>> rows = overlayWrites(stored, writes.subMap(from, end));
      long byteCount = 0;
      for (Map.Entry<byte[], byte[]> row : rows) {
        byte[] key = row.getKey();
        byteCount += key.length + row.getValue().length;
        if (row.getValue() != DELETED && entries.size() < maxCount) {
          entries.add(Map.entry(Arrays.copyOfRange(key, 1, key.length), row.getValue().clone()));
        }
      }
      meter.chargeScan(rows.size(), byteCount);
      meter.checkLimit();
      from = end;
    }
    return entries;
  }

  @Override
  public Enrollment getEnrollment(ClientId client) {
    Objects.requireNonNull(client.role()); // The application's fault, and not the store's.
    meter.chargeRead(0);
    meter.checkLimit();
    try {
      return roster.getEnrollment(client);
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    checkLength("valueLength", value.length, MAX_VALUE_BYTES);
    writeValue(key, value.clone());
  }

  @Override
  public void delete(byte[] key) {
    writeValue(key, DELETED);
  }

  @Override
  public void markEssential() {
    isEssential = true;
  }

  @Override
  public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
    checkLength("eventLength", payload.length, MAX_EVENT_BYTES);
    requireKnownClient(recipient);
    StreamKey outbox = StreamKey.resolve(StreamId.OUTBOX, recipient);
    int eventCount = 1;
    long payloadBytes = payload.length;
    for (Emission earlier : emissions) {
      if (earlier.stream.equals(outbox)) {
        eventCount++;
        payloadBytes += earlier.payload.length;
      }
    }
    meter.chargeRead((long) emissions.size() * Long.BYTES); // Also if the outbox is full.
    meter.checkLimit();
    try {
      if (!streams.makeRoom(outbox, eventCount, payloadBytes, origin)) {
        return false;
      }
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
    emitEvent(outbox, topic, payload, expiryMicros);
    return true;
  }

  @Override
  public void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {
    checkLength("eventLength", payload.length, MAX_EVENT_BYTES);
    meter.chargeBroadcast(payload.length);
    emitEvent(
        StreamKey.resolve(StreamId.ROLE, new ClientId(Objects.requireNonNull(role), 0)),
        topic,
        payload,
        expiryMicros);
  }

  void throwStoreFailure() {
    if (storeFailure != null) {
      throw storeFailure;
    }
  }

  /**
   * Charges the sender for the state's growth, or rejects the call. {@link #commit} must follow.
   */
  void chargeQuota(StateQuota quota) {
    if (growthBytes != 0) {
      quota.chargeGrowth(origin.sender(), growthBytes, isEssential);
    }
  }

  void commit() {
    for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
      if (write.getValue() == DELETED) {
        store.delete(write.getKey());
      } else {
        store.put(write.getKey(), write.getValue());
      }
    }
    for (int index = 0; index < emissions.size(); index++) {
      Emission emission = emissions.get(index);
      streams.append(
          emission.stream,
          origin,
          Event.Kind.APPLICATION,
          emission.topic,
          emission.payload,
          emission.expiryMicros);
    }
  }

  static void checkLength(String name, long length, int maxLength) {
    if (length > maxLength) {
      throw new RejectedMessageException(name + "=" + length + " exceeds " + maxLength);
    }
  }

  private byte @Nullable [] readValue(byte[] storeKey) {
    byte[] value = writes.get(storeKey);
    if (value == null) {
      if (!Arrays.equals(storeKey, lastReadKey)) {
        try {
          lastReadValue = store.get(storeKey);
        } catch (RuntimeException e) {
          throw recordStoreFailure(e);
        }
        lastReadKey = storeKey;
      }
      value = lastReadValue;
    }
    meter.chargeRead(value == null ? 0 : value.length);
    meter.checkLimit();
    return value == DELETED ? null : value;
  }

  private void writeValue(byte[] key, byte[] value) {
    byte[] storeKey = StateKeys.getApplicationKey(key);
    countEffect(key.length + value.length);
    growthBytes +=
        StateQuota.getRowBytes(storeKey, value == DELETED ? null : value)
            - StateQuota.getRowBytes(storeKey, readValue(storeKey));
    writes.put(storeKey, value);
  }

  private List<Map.Entry<byte[], byte[]>> scanStore(byte[] from, byte[] to, int rowCount) {
    try {
      return store.scan(from, to, rowCount);
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
  }

  private static Collection<Map.Entry<byte[], byte[]>> overlayWrites(
      List<Map.Entry<byte[], byte[]>> stored, Map<byte[], byte[]> ownWrites) {
    if (ownWrites.isEmpty()) {
      return stored;
    }
    TreeMap<byte[], byte[]> merged = new TreeMap<>(Arrays::compareUnsigned);
    stored.forEach(row -> merged.put(row.getKey(), row.getValue()));
    merged.putAll(ownWrites);
    return merged.entrySet();
  }

  private void emitEvent(StreamKey stream, String topic, byte[] payload, long expiryMicros) {
    checkLength("topicLength", topic.length(), MAX_TOPIC_LENGTH);
    for (int index = 0; index < topic.length(); index++) {
      if (topic.charAt(index) < ' ' || topic.charAt(index) > '~') {
        throw new RejectedMessageException("topic is not printable ASCII at index=" + index);
      }
    }
    countEffect(payload.length);
    emissions.add(new Emission(stream, topic, payload.clone(), expiryMicros));
  }

  private void countEffect(int byteCount) {
    effectBytes += EFFECT_OVERHEAD_BYTES + byteCount;
    checkLength("effectBytes", effectBytes, MAX_EFFECT_BYTES);
    meter.chargeWrite(byteCount);
    meter.checkLimit();
  }

  private RuntimeException recordStoreFailure(RuntimeException failure) {
    storeFailure = failure;
    return failure;
  }
}
