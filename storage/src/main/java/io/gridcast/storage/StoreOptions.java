package io.gridcast.storage;

/**
 * The sizes of the state store. The first two shape the Merkle tree, so all replicas of a group
 * must use the same values.
 *
 * @param maxLeafBytes the size at which a leaf is split; a larger entry has a leaf of its own
 * @param maxBranchBytes the size at which a branch is split
 * @param blockBytes the unit of allocation; a write must not be able to tear a neighbouring block
 * @param cacheBytes the most node bytes that are cached on the heap
 * @param syncIntervalBytes the bytes written between syncs, so that no sync has much to flush
 * @param pacedSyncIntervalBytes the same for a checkpoint that nothing waits for
 * @param requestBytes the node bytes that a joiner asks for in one request
 * @param serveBytesPerSecond the rate at which one joiner is served
 */
public record StoreOptions(
    int maxLeafBytes,
    int maxBranchBytes,
    int blockBytes,
    int cacheBytes,
    int syncIntervalBytes,
    int pacedSyncIntervalBytes,
    int requestBytes,
    long serveBytesPerSecond) {
  /** The JVM profile sets this system property together with a larger heap. */
  public static final String CACHE_BYTES_PROPERTY = "gridcast.nodeCacheBytes";

  /** Node sizes leave room for the record header within a whole number of blocks. */
  public static final StoreOptions DEFAULT =
      new StoreOptions(
          32 * 1024 - 64,
          8 * 1024 - 64,
          4096,
          Integer.getInteger(CACHE_BYTES_PROPERTY, 8 << 20),
          8 << 20,
          512 * 1024,
          512 * 1024,
          1L << 30);

  /** Sizes with which a few kilobytes of state make a deep tree and many requests. */
  public static final StoreOptions TINY =
      new StoreOptions(256, 256, 64, 4096, 16 * 1024, 4096, 1024, 1L << 30);
}
