package io.gridcast.client.internal.request;

import io.gridcast.client.internal.link.ReplicaLinks;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import java.util.concurrent.TimeUnit;

/**
 * Tells the members how many messages a stall has made late, since they never see those that expire
 * in the queue. Without a stall it sends nothing.
 */
public final class LateReporter {
  /**
   * The members' own estimate covers a shorter stall. It is also the time for the queue's drain.
   */
  private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Keeps the reports to about 1% of a saturated link of 64 kbit/s. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ReplicaLinks links;
  private long drainEndNanos = Long.MIN_VALUE;
  private int unreportedCount;
  private long earliestReportNanos = Long.MIN_VALUE;
  private long reportAtNanos = Long.MAX_VALUE;

  public LateReporter(ReplicaLinks links) {
    this.links = links;
  }

  /** {@code hasResult} shows that the group answers again, so that a report would arrive. */
  public void recordCompletion(PendingMessage message, boolean hasResult, long nowNanos) {
    long latencyNanos = nowNanos - message.submittedAtNanos;
    if (latencyNanos > Limits.DEADLINE_NANOS && isProgramMessage(message)) {
      if (latencyNanos >= MIN_STALL_NANOS) {
        drainEndNanos = nowNanos + MIN_STALL_NANOS;
      }
      if (message.submittedAtNanos < drainEndNanos && unreportedCount < Integer.MAX_VALUE) {
        unreportedCount++;
      }
    }
    if (hasResult && unreportedCount > 0 && reportAtNanos == Long.MAX_VALUE) {
      reportAtNanos = Math.max(earliestReportNanos, nowNanos + MIN_STALL_NANOS);
    }
  }

  /** Sends a report if one is due, and returns the next deadline. */
  public long poll(long nowNanos) {
    if (nowNanos >= reportAtNanos) {
      byte[] frame = new ClientFrame.LateReport(unreportedCount).encode();
      links.send(links.getActiveMask(), frame, false, nowNanos);
      unreportedCount = 0;
      earliestReportNanos = nowNanos + MIN_INTERVAL_NANOS;
      reportAtNanos = Long.MAX_VALUE;
    }
    return reportAtNanos;
  }

  /** The library's own messages, such as acknowledgements, may wait on purpose. */
  private static boolean isProgramMessage(PendingMessage message) {
    Operation.Kind kind = message.operation.kind();
    return !message.isPlaceholder
        && (kind == Operation.Kind.UPDATE
            || kind == Operation.Kind.MULTICAST
            || kind == Operation.Kind.QUERY);
  }
}
