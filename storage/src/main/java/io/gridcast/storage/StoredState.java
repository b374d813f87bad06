package io.gridcast.storage;

import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The immutable part of a state, below the memtables. Thread-safe. */
public interface StoredState {
  byte @Nullable [] get(byte[] key);

  default boolean containsKey(byte[] key) {
    return get(key) != null;
  }

  /** Iterates over the values and tombstones with {@code fromKey <= key < toKey}. */
  Iterator<Map.Entry<byte[], byte[]>> iterateRange(byte[] fromKey, byte[] toKey);

  /** Returns whether {@link #get} would read nothing. */
  boolean isCached(byte[] key);

  /** Loads what {@link #get} needs into the cache. */
  void prefetchKey(byte[] key);
}
