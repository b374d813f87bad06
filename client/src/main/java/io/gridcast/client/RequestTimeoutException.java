package io.gridcast.client;

import io.gridcast.wormhole.api.Thresholds;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** No 3 members gave matching answers, with one whole copy, within the message's timeout. */
public final class RequestTimeoutException extends OutcomeUnknownException {
  private final boolean wasSent;
  private final int answeredCount;

  public RequestTimeoutException(
      Duration timeout,
      boolean wasSent,
      int answeredCount,
      boolean lacksWholeCopy,
      ClientStatus status) {
    this(timeout, wasSent, answeredCount, lacksWholeCopy, status, null);
  }

  /** {@code refusalReason} says why the replicas refuse the client's connections, if they do. */
  public RequestTimeoutException(
      Duration timeout,
      boolean wasSent,
      int answeredCount,
      boolean lacksWholeCopy,
      ClientStatus status,
      @Nullable String refusalReason) {
    super(
        String.format(
            Locale.ROOT,
            "timed out after %d ms, %s: %d members answered and %d %s; %s",
            timeout.toMillis(),
            wasSent ? "outcome unknown" : "not sent",
            answeredCount,
            Thresholds.MATCHING_COPIES,
            lacksWholeCopy ? "match, but the whole reply has not arrived" : "must match",
            status.leased()
                ? status.connectedMemberCount()
                    + " members are connected and "
                    + Thresholds.QUORUM
                    + " must vote"
                : "no replica supplied a lease"
                    + (refusalReason == null ? "" : "; " + refusalReason)));
    this.wasSent = wasSent;
    this.answeredCount = answeredCount;
  }

  /** Returns false if the message never left the client, in which case it is never applied. */
  public boolean wasSent() {
    return wasSent;
  }

  /** Returns how many members answered, whether or not their answers matched. */
  public int getAnsweredCount() {
    return answeredCount;
  }
}
