package io.gridcast.replica.execution;

import io.gridcast.worker.budget.CallBudget;
import java.util.Arrays;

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

  static final long STEP_NANOS = MAX_CALL_NANOS / CallBudget.MAX_CALL_STEPS;

  /** The step limit of a call in an exhausted log entry. */
  private static final int MIN_STEP_LIMIT = 5_000_000;

  /** The calls of one request share this many steps that only delay their sender. */
  private static final int UNREPLICATED_REQUEST_STEPS = 2_000_000;

  private static final int MIN_UNREPLICATED_CALL_STEPS = 50_000;

  /** The limits on operations cover a call of up to this many steps. */
  private static final int INCLUDED_STEPS = 10_000;

  private final byte[][] recentKeys = new byte[INCLUDED_SEEKS][];
  private int seekCount;
  private long localStepNanos;
  private long sentBytes;
  private long usedNanos;
  private long stepNanos;
  private long limitNanos = MAX_CALL_NANOS;
  private int unreplicatedSteps = CallBudget.MAX_CALL_STEPS;

  /** Starts one of the {@code operationCount} operations of a request. */
  void startOperation(long newLimitNanos, int operationCount) {
    usedNanos = 0;
    stepNanos = 0;
    seekCount = 0;
    limitNanos = newLimitNanos;
    unreplicatedSteps =
        Math.max(MIN_UNREPLICATED_CALL_STEPS, UNREPLICATED_REQUEST_STEPS / operationCount);
  }

  /** Returns a meter with the same limit, whose charges have no effect on this one. */
  WorkMeter createScratchMeter() {
    WorkMeter scratch = new WorkMeter();
    scratch.limitNanos = limitNanos;
    return scratch;
  }

  /** Returns the price of the operation's state access and reply. */
  long getUsedNanos() {
    return usedNanos;
  }

  /** Returns the replicated price of the operation's steps. */
  long getStepNanos() {
    return stepNanos;
  }

  int getStepLimit() {
    return Math.max(MIN_STEP_LIMIT, (int) (limitNanos / STEP_NANOS));
  }

  /** Returns what a first run may take beyond the limit, to fill caches. Its repetition may not. */
  int getToleratedSteps() {
    return getStepLimit() / 10;
  }

  /** Returns whether a call of {@code stepCount} steps must be repeated to find its price. */
  boolean needsRepetition(int stepCount) {
    return stepCount > unreplicatedSteps;
  }

  /**
   * Only the repetition has a replicated price, which pays for both runs. The first run may have
   * filled a library's caches, which are empty at a member that has just been rebuilt.
   */
  void chargeSteps(int firstStepCount, int repeatedStepCount) {
    long replicatedNanos = 2 * STEP_NANOS * Math.max(0, repeatedStepCount - unreplicatedSteps);
    long totalNanos = STEP_NANOS * (firstStepCount + repeatedStepCount - INCLUDED_STEPS);
    stepNanos += replicatedNanos;
    localStepNanos += Math.max(0, totalNanos - replicatedNanos);
  }

  /** Charges a call that its budget has aborted, whatever steps it had taken by then. */
  void chargeAbortedCall(long reloadNanos) {
    stepNanos += STEP_NANOS * getStepLimit() + reloadNanos;
  }

  /** Returns the price of all steps so far that are not replicated work. */
  long getLocalStepNanos() {
    return localStepNanos;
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

  long getLimitNanos() {
    return limitNanos;
  }
}
