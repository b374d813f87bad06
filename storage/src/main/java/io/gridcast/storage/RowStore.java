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

  void put(byte[] key, byte[] value);

  void delete(byte[] key);
}
