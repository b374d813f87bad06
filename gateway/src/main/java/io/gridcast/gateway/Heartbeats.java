package io.gridcast.gateway;

import io.gridcast.gateway.iec104.LinkLayer;
import io.gridcast.grid.message.ConnectionRecord;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the outstation has nothing queued: it confirms a test frame while its window is open.
 * Every change from before that frame's write is then in the log. An outstation that paces its
 * queue confirms too, so there is no heartbeat while its time tags show a backlog.
 */
final class Heartbeats {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The time that an outstation gets to refill a window that has just opened. */
  private static final long MIN_OPEN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long SATURATION_REPORT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The settling count of a connection whose predecessor has closed cleanly. */
  static final int CLEAN_SETTLING_COUNT = 5;

  private static final int MAX_SILENT_HEARTBEAT_COUNT = 15;

  private record TestFrame(long sendNanos, long agreedMicros, long acknowledgedCount) {}

  private final GatewayContext context;
  private final LinkLayer link;
  private final OutstationWindow window;
  private final ConnectionLog records;
  private final TransferVerifier transfer;
  private final long settlingCount;
  private final BacklogDetector backlog = new BacklogDetector();
  private @Nullable TestFrame test;
  private long fullAtNanos;
  private long dueNanos;
  private long heartbeatCount;
  private long lastSendNanos = Long.MIN_VALUE;
  private long lastIndex;
  private long receivedCountAtSettling;

  /** The connection is settled after {@code settlingCount} heartbeats. */
  Heartbeats(
      GatewayContext context,
      LinkLayer link,
      OutstationWindow window,
      ConnectionLog records,
      TransferVerifier transfer,
      long settlingCount) {
    this.window = window;
    this.context = context;
    this.link = link;
    this.records = records;
    this.settlingCount = settlingCount;
    this.transfer = transfer;
  }

  /** Records the confirmation of STARTDT, which opens the window. */
  void recordStart() {
    fullAtNanos = context.getNanos();
    dueNanos = fullAtNanos;
  }

  boolean isSettled() {
    return heartbeatCount >= settlingCount;
  }

  /** Returns whether the last heartbeat was the first, or has settled the connection. */
  boolean isInterrogationDue() {
    return heartbeatCount == 1 || heartbeatCount == settlingCount;
  }

  /**
   * Returns whether no I frame has followed the interrogation on settling. The late STARTDT of a
   * predecessor that did not close cleanly can stop data transfer, while test frames are confirmed.
   */
  boolean mayHaveBeenStopped() {
    return settlingCount > CLEAN_SETTLING_COUNT
        && heartbeatCount >= settlingCount + MAX_SILENT_HEARTBEAT_COUNT
        && link.getReceivedCount() == receivedCountAtSettling;
  }

  /** Returns when the test frame of the last heartbeat was sent. */
  long getLastSendNanos() {
    return lastSendNanos;
  }

  long getLastIndex() {
    return lastIndex;
  }

  /**
   * Takes the unambiguous time tag of a report. A replay is expected before the first heartbeat,
   * and likely until the connection has settled.
   */
  void recordTimeTag(long tagMicros) {
    int minStepCount = heartbeatCount == 0 ? 0 : isSettled() ? 2 : 1;
    backlog.recordTimeTag(tagMicros, context.getNanos(), minStepCount);
  }

  /** Makes a heartbeat due now, unless their count still measures the time to settle. */
  void expediteHeartbeat() {
    if (isSettled()) {
      dueNanos = Math.min(dueNanos, context.getNanos());
    }
  }

  /**
   * Call it after receiving frames and before acknowledging any. Returns whether it has appended a
   * heartbeat.
   */
  boolean appendHeartbeat() {
    if (window.pollFull()) {
      fullAtNanos = context.getNanos();
    }
    TestFrame confirmed = test;
    if (confirmed == null || link.isTestPending()) {
      return false;
    }
    test = null;
    // The outstation saw no later acknowledgement before it confirmed.
    boolean mayHaveBeenFull =
        link.getReceivedCount() - confirmed.acknowledgedCount() >= window.getMinSize();
    if (fullAtNanos >= confirmed.sendNanos()
        || mayHaveBeenFull
        || backlog.hasBacklog(context.getNanos())) {
      return false;
    }
    if (++heartbeatCount == settlingCount) {
      receivedCountAtSettling = link.getReceivedCount();
    }
    lastSendNanos = confirmed.sendNanos();
    lastIndex = records.getNextIndex();
    dueNanos = lastSendNanos + INTERVAL_NANOS;
    long verifiedMicros = transfer.recordHeartbeat(confirmed.agreedMicros(), isSettled());
    records.appendRecord(new ConnectionRecord.Heartbeat(verifiedMicros));
    return true;
  }

  void sendTestFrame() throws IOException {
    transfer.sendTestCommand();
    long nowNanos = context.getNanos();
    if (link.isTestPending() || nowNanos < dueNanos) {
      return;
    }
    if (backlog.hasBacklog(nowNanos)) {
      dueNanos = nowNanos;
      context
          .log()
          .writeLimitedLine(
              "backlog",
              "all points are not_topical: the time tags show that the outstation sends a backlog");
      return;
    }
    if (nowNanos - fullAtNanos >= MIN_OPEN_NANOS) {
      test =
          new TestFrame(
              nowNanos, context.clock().getMinAgreedMicros(), link.getAcknowledgedCount());
      link.sendTestFrame(nowNanos);
      return;
    }
    if (nowNanos - dueNanos > MIN_OPEN_NANOS) {
      window.requestProbe(nowNanos);
    }
    if (nowNanos - dueNanos >= SATURATION_REPORT_NANOS) {
      context
          .log()
          .writeLimitedLine(
              "saturation",
              "all points are not_topical: uncommitted frames keep filling the window of frameCount="
                  + window.getFullCount());
    }
  }
}
