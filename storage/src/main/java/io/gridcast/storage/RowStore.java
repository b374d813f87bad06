package io.gridcast.storage;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rows whose keys sort as unsigned bytes. Arrays are shared, not copied, and nobody changes them.
 */
public interface RowStore {
  byte @Nullable [] get(byte[] key);

  /**
   * Returns the first {@code maxCount} entries with {@code fromKey <= key < toKey}, in key order.
   */
  List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount);

  /**
   * Starts to load what that {@link #scan} would read, for a reader that cannot repeat its work.
   */
  default void prefetchRange(byte[] fromKey, byte[] toKey, int maxCount) {}

  /** Returns a reader for one piece of work at a time. */
  default NonBlockingReader createNonBlockingReader() {
    return NonBlockingReader.IMMEDIATE;
  }

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Like {@link #delete}, for a row that exists, which spares the store a read. */
  default void deleteExisting(byte[] key) {
    delete(key);
  }

  /**
   * Precedes a change that the work of a {@link NonBlockingReader} could not repeat. It runs {@code
   * reads}, which may still miss, and lets the work's later reads wait. Outside such work it does
   * nothing.
   */
  default void endRepeatableWork(Runnable reads) {}
}
