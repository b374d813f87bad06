package io.gridcast.replica.execution;

import io.gridcast.api.RejectedMessageException;

/**
 * Prices the state access and the reply of one operation, in estimated nanoseconds of the ordering
 * thread. The prices decide results, so they are part of the replicated state's version.
 */
final class WorkMeter {
  static final long MAX_CALL_NANOS = 50_000_000;

  private static final int READ_NANOS = 1000;
  private static final int SCAN_NANOS = 5000;
  private static final int SCANNED_ROW_NANOS = 300;
  private static final int READ_BYTE_NANOS = 1;

  /** Includes a write's part of sorting and checkpointing. */
  private static final int WRITE_NANOS = 2000;

  private static final int WRITTEN_BYTE_NANOS = 3;

  /** A reply is encoded, encrypted, sent, and stored for a retry. */
  private static final int REPLY_BYTE_NANOS = 5;

  /** The limits on operations cover a reply or an event of up to this size. */
  private static final int INCLUDED_SENT_BYTES = 1024;

  private static final int ASSUMED_SUBSCRIBER_COUNT = 8;

  private long sentBytes;
  private long usedNanos;
  private long limitNanos = MAX_CALL_NANOS;

  void startOperation(long newLimitNanos) {
    usedNanos = 0;
    limitNanos = newLimitNanos;
  }

  long getUsedNanos() {
    return usedNanos;
  }

  void chargeRead(long byteCount) {
    usedNanos += READ_NANOS + READ_BYTE_NANOS * byteCount;
  }

  void chargeScan(long rowCount, long byteCount) {
    usedNanos += SCAN_NANOS + SCANNED_ROW_NANOS * rowCount + READ_BYTE_NANOS * byteCount;
  }

  void chargeWrite(long byteCount) {
    usedNanos += WRITE_NANOS + WRITTEN_BYTE_NANOS * byteCount;
  }

  void chargeReply(long byteCount) {
    usedNanos += REPLY_BYTE_NANOS * byteCount;
    sentBytes += Math.max(0, byteCount - INCLUDED_SENT_BYTES);
  }

  void chargeBroadcast(long byteCount) {
    sentBytes += ASSUMED_SUBSCRIBER_COUNT * Math.max(0, byteCount - INCLUDED_SENT_BYTES);
  }

  /** Returns the network traffic of all large replies and broadcasts so far. */
  long getSentBytes() {
    return sentBytes;
  }

  /** Rejects the current call if it has exceeded its limit. */
  void checkLimit() {
    if (usedNanos > limitNanos) {
      throw new RejectedMessageException(
          "the call's state access exceeds its budget of workNanos=" + limitNanos);
    }
  }
}
