package io.gridcast.replica.execution;

import io.gridcast.storage.StateStore;
import java.util.Arrays;

/**
 * Prices the state access and the reply of one operation, in estimated nanoseconds of the ordering
 * thread. The prices decide results, so they are part of the replicated state's version.
 */
public final class WorkMeter {
  public static final long MAX_CALL_NANOS = 50_000_000;

  private static final int READ_NANOS = 1000;
  private static final int SCAN_NANOS = 5000;
  private static final int SCANNED_ROW_NANOS = 300;
  private static final int READ_BYTE_NANOS = 1;

  /** Loading and verifying a leaf of the state's tree. */
  private static final int SEEK_NANOS = 20_000;

  /** A call pays for no seek to its first key ranges, or to one of as many recent ones. */
  private static final int INCLUDED_SEEKS = 8;

  /** Includes a write's part of sorting and checkpointing. */
  private static final int WRITE_NANOS = 2000;

  private static final int WRITTEN_BYTE_NANOS = 3;

  /** A reply is encoded, encrypted, sent, and stored for a retry. */
  private static final int REPLY_BYTE_NANOS = 5;

  /** The limits on operations cover a reply or an event of up to this size. */
  private static final int INCLUDED_SENT_BYTES = 1024;

  private static final int ASSUMED_SUBSCRIBER_COUNT = 8;

  // These costs only delay the sender. They decide no result, so they may differ between replicas.
  private static final int SENT_BYTE_NANOS = 25;
  private static final int DEVICE_READ_NANOS = 100_000;
  private static final int SKIPPED_KEY_NANOS = 500;

  private final byte[][] recentKeys = new byte[INCLUDED_SEEKS][];
  private int seekCount;
  private long sentBytes;
  private long usedNanos;
  private long limitNanos = MAX_CALL_NANOS;

  public void startOperation(long newLimitNanos) {
    usedNanos = 0;
    seekCount = 0;
    limitNanos = newLimitNanos;
  }

  /** Returns the price of the operation's state access and reply. */
  public long getUsedNanos() {
    return usedNanos;
  }

  /**
   * Records an access, and returns whether it is a seek beyond the included ones. The tree's leaves
   * differ between members, so keys count as adjacent if they differ only in their last byte.
   */
  boolean recordAccess(byte[] storeKey) {
    for (int index = Math.min(seekCount, INCLUDED_SEEKS) - 1; index >= 0; index--) {
      byte[] recent = recentKeys[index];
      if (Arrays.equals(recent, 0, recent.length - 1, storeKey, 0, storeKey.length - 1)) {
        return false;
      }
    }
    recentKeys[seekCount++ % INCLUDED_SEEKS] = storeKey;
    return seekCount > INCLUDED_SEEKS;
  }

  void chargeSeek() {
    usedNanos += SEEK_NANOS;
  }

  public void chargeRead(long byteCount) {
    usedNanos += READ_NANOS + READ_BYTE_NANOS * byteCount;
  }

  void chargeScan(long rowCount, long byteCount) {
    usedNanos += SCAN_NANOS + SCANNED_ROW_NANOS * rowCount + READ_BYTE_NANOS * byteCount;
  }

  public void chargeWrite(long byteCount) {
    usedNanos += WRITE_NANOS + WRITTEN_BYTE_NANOS * byteCount;
  }

  public void chargeReply(long byteCount) {
    usedNanos += REPLY_BYTE_NANOS * byteCount;
    sentBytes += getChargedBytes(byteCount);
  }

  void chargeBroadcast(long byteCount) {
    sentBytes += ASSUMED_SUBSCRIBER_COUNT * getChargedBytes(byteCount);
  }

  private static long getChargedBytes(long sentByteCount) {
    return Math.max(0, sentByteCount - INCLUDED_SENT_BYTES);
  }

  /** Returns the local price of sending {@code byteCount} bytes. */
  static long priceSentBytes(long byteCount) {
    return SENT_BYTE_NANOS * getChargedBytes(byteCount);
  }

  /** Returns the local price of all large replies and broadcasts so far. */
  public long getSendNanos() {
    return SENT_BYTE_NANOS * sentBytes;
  }

  /** Returns the local price of all reads of the device, and of all skipped keys, so far. */
  public static long getStoreNanos(StateStore store) {
    return DEVICE_READ_NANOS * (store.getDeviceReadCount() + store.getMissCount())
        + SKIPPED_KEY_NANOS * store.getSkippedKeyCount();
  }

  long getLimitNanos() {
    return limitNanos;
  }
}
