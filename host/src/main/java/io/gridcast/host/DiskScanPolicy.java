package io.gridcast.host;

/**
 * Decides whether a poll measures every replica's directory, or only those whose turn it is. A host
 * with 100,000 files would otherwise spend 0.3 cores on that.
 */
final class DiskScanPolicy {
  static final long MAX_CHEAP_FILE_COUNT = 10_000;

  /** Half of the least disk limit of a replica. */
  static final long MAX_UNMEASURED_BYTES = 1L << 30;

  private long fileCount;

  /** The most free space since the last complete scan. */
  private long maxFreeBytes;

  /** A replica that fills the disk is still measured at the next poll. */
  boolean needsCompleteScan(long freeBytes) {
    maxFreeBytes = Math.max(maxFreeBytes, freeBytes);
    return fileCount <= MAX_CHEAP_FILE_COUNT
        || freeBytes < 2 * MAX_UNMEASURED_BYTES
        || maxFreeBytes - freeBytes >= MAX_UNMEASURED_BYTES;
  }

  void recordCompleteScan(long scannedFileCount, long freeBytes) {
    fileCount = scannedFileCount;
    maxFreeBytes = freeBytes;
  }
}
