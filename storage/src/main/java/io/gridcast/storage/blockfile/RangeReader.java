package io.gridcast.storage.blockfile;

/** A way to obtain verified content: directly, through the cache, or with read-ahead. */
public interface RangeReader {
  /** The result is shared, and nobody changes it. */
  byte[] readRange(BlockFile file, int position, int length);
}
