package io.gridcast.storage;

/**
 * The limits of a process's stores. Unlike {@link LsmOptions}, they may differ between replicas.
 *
 * @param cacheBytes the most bytes of row blocks and large values that are cached on the heap
 * @param serveBytesPerSecond the rate at which one joiner is served
 */
public record StoreOptions(int cacheBytes, long serveBytesPerSecond) {
  /** The JVM profile sets this system property together with a larger heap. */
  public static final String CACHE_BYTES_PROPERTY = "gridcast.blockCacheBytes";

  public static final StoreOptions DEFAULT =
      new StoreOptions(Integer.getInteger(CACHE_BYTES_PROPERTY, 8 << 20), 1L << 30);

  /** A cache that a few kilobytes of state overflow. */
  public static final StoreOptions TINY = new StoreOptions(4096, 1L << 30);
}
