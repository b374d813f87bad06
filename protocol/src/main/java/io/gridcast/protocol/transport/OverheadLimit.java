package io.gridcast.protocol.transport;

import java.net.ProtocolException;

/**
 * Bounds the work on one link that its listener never sees, and so cannot charge: key updates,
 * heartbeats, and records that hold a tiny part of a frame.
 */
final class OverheadLimit {
  /** For records without application data. A correct peer sends one key update per 2^37 bytes. */
  private static final int MAX_CONTROL_RECORDS_PER_INTERVAL = 8;

  /** Anyone can open hundreds of links a second that are never authorized. */
  private static final int MAX_UNAUTHORIZED_CONTROL_RECORDS = 1;

  /** A heartbeat in a record of its own costs 2 steps. */
  private static final int STEPS_PER_INTERVAL = 8;

  private static final int INITIAL_STEPS = 128;

  /** Covers the heartbeats that pile up while the listener does not read. */
  private static final int MAX_STEPS = 4096;

  private static final int LARGE_RECORD_BYTES = 1024;

  private boolean isAuthorized;
  private int controlRecordCount;
  private int remainingStepCount = INITIAL_STEPS;

  void markAuthorized() {
    isAuthorized = true;
  }

  void startInterval() {
    controlRecordCount = isAuthorized ? 0 : controlRecordCount;
    remainingStepCount = Math.min(MAX_STEPS, remainingStepCount + STEPS_PER_INTERVAL);
  }

  void countRecord(int plaintextBytes) throws ProtocolException {
    int maxCount =
        isAuthorized ? MAX_CONTROL_RECORDS_PER_INTERVAL : MAX_UNAUTHORIZED_CONTROL_RECORDS;
    if (plaintextBytes == 0 && ++controlRecordCount > maxCount) {
      throw new ProtocolException(
          "controlRecordCount=" + controlRecordCount + " exceeds the limit");
    }
    // A full record pays for its parsing, and for the short record that the engine may split off.
    addSteps(plaintextBytes >= LARGE_RECORD_BYTES ? 3 : -1);
  }

  /**
   * A frame pays for its record, for the parsing of the next frame's start in that record, and for
   * a tail probe.
   */
  void countParse(boolean completesFrame) throws ProtocolException {
    addSteps(completesFrame ? 4 : -1);
  }

  private void addSteps(int stepCount) throws ProtocolException {
    remainingStepCount = Math.min(MAX_STEPS, remainingStepCount + stepCount);
    if (remainingStepCount < 0) {
      throw new ProtocolException("heartbeats and tiny records exceed the limit");
    }
  }
}
