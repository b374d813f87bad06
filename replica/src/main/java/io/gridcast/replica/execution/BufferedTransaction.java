package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.storage.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Holds the effects of one call of the application until it has returned normally. */
final class BufferedTransaction implements Transaction {
  static final int MAX_EFFECT_BYTES = 8 << 20;
  private static final int EFFECT_OVERHEAD_BYTES = 64;

  /** Marks a deletion in {@code writes}; compared by identity. */
  private static final byte[] DELETED = new byte[0];

  private record Emission(StreamKey stream, String topic, byte[] payload, long expiryMicros) {}

  private final StateStore store;
  private final Streams streams;
  private final Origin origin;
  private final TreeMap<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Emission> emissions = new ArrayList<>();
  private long effectBytes;

  /** A local failure of the store. It ends the replica even if the application catches it. */
  private @Nullable RuntimeException storeFailure;

  BufferedTransaction(StateStore store, Streams streams, Origin origin) {
    this.store = store;
    this.streams = streams;
    this.origin = origin;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] storeKey = StateKeys.getApplicationKey(key);
    byte[] value = writes.get(storeKey);
    if (value == null) {
      try {
        value = store.get(storeKey);
      } catch (RuntimeException e) {
        throw recordStoreFailure(e);
      }
    }
    return value == null || value == DELETED ? null : value.clone();
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    byte[] from = StateKeys.getApplicationKey(fromKey);
    byte[] to = StateKeys.getApplicationKey(toKey);
    List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
    if (maxCount <= 0 || Arrays.compareUnsigned(from, to) >= 0) {
      return entries;
    }
    Map<byte[], byte[]> ownWrites = writes.subMap(from, to);
    // Each own write can hide one stored entry.
    int storedCount = (int) Math.min(Integer.MAX_VALUE, (long) maxCount + ownWrites.size());
    TreeMap<byte[], byte[]> merged = new TreeMap<>(Arrays::compareUnsigned);
    try {
      store
          .scan(from, to, storedCount)
          .forEach(entry -> merged.put(entry.getKey(), entry.getValue()));
    } catch (RuntimeException e) {
      throw recordStoreFailure(e);
    }
    merged.putAll(ownWrites);
    merged.forEach(
        (key, value) -> {
          if (value != DELETED && entries.size() < maxCount) {
            entries.add(Map.entry(Arrays.copyOfRange(key, 1, key.length), value.clone()));
          }
        });
    return entries;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    checkLength("valueLength", value.length, MAX_VALUE_BYTES);
    countEffect(key.length + value.length);
    writes.put(StateKeys.getApplicationKey(key), value.clone());
  }

  @Override
  public void delete(byte[] key) {
    countEffect(key.length);
    writes.put(StateKeys.getApplicationKey(key), DELETED);
  }

  @Override
  public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
    checkLength("eventLength", payload.length, MAX_EVENT_BYTES);
    StreamKey outbox = StreamKey.resolve(StreamId.OUTBOX, Objects.requireNonNull(recipient));
    int eventCount = 1;
    long payloadBytes = payload.length;
    for (Emission earlier : emissions) {
      if (earlier.stream.equals(outbox)) {
        eventCount++;
        payloadBytes += earlier.payload.length;
      }
    }
    try {
      if (!streams.makeRoom(outbox, eventCount, payloadBytes, origin.timestampMicros())) {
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

  void commit() {
    for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
      if (write.getValue() == DELETED) {
        store.delete(write.getKey());
      } else {
        store.put(write.getKey(), write.getValue());
      }
    }
    for (Emission emission : emissions) {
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
  }

  private RuntimeException recordStoreFailure(RuntimeException failure) {
    storeFailure = failure;
    return failure;
  }
}
