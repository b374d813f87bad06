package io.gridcast.replica.execution;

import io.gridcast.api.RejectedMessageException;
import io.gridcast.replica.budget.CallBudget;

/**
 * Prices the steps, the state access and the reply of one operation, in estimated nanoseconds of
 * the ordering thread. The prices decide results, so they are part of the replicated state's
 * version.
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

  private static final long STEP_NANOS = MAX_CALL_NANOS / CallBudget.MAX_CALL_STEPS;

  /**
   * Only whole multiples of this are replicated work. A library's caches are empty after a rebuild,
   * so the exact step counts of members may differ although their results are equal.
   */
  private static final int REPLICATED_STEP_UNIT = 5_000_000;

  /** The limits on operations cover a call of up to this many steps. */
  private static final int INCLUDED_STEPS = 10_000;

  private long localStepNanos;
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

  int getStepLimit() {
    return Math.max(REPLICATED_STEP_UNIT, (int) (limitNanos / STEP_NANOS));
  }

  void chargeSteps(int stepCount) {
    int localStepCount = stepCount % REPLICATED_STEP_UNIT;
    usedNanos += STEP_NANOS * (stepCount - localStepCount);
    localStepNanos += STEP_NANOS * Math.max(0, localStepCount - INCLUDED_STEPS);
  }

  /** Returns the price of all steps so far that are not replicated work. */
  long getLocalStepNanos() {
    return localStepNanos;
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
    sentBytes += getChargedBytes(byteCount);
  }

  void chargeBroadcast(long byteCount) {
    sentBytes += ASSUMED_SUBSCRIBER_COUNT * getChargedBytes(byteCount);
  }

  static long getChargedBytes(long sentByteCount) {
    return Math.max(0, sentByteCount - INCLUDED_SENT_BYTES);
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
