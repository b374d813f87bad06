package io.gridcast.replica.clients;

import io.gridcast.api.ClientId;
import io.gridcast.base.TokenBucket;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The links of one client identity, and the budgets that they share. */
final class ClientAccount {
  /** Each session is a process with its own link, and a few more may be on their way out. */
  static final int MAX_LINKS = Limits.MAX_SESSIONS_PER_CLIENT + 16;

  /** A client that has more to say coalesces it. Each request can cost the group a batch. */
  private static final int FRAMES_PER_SECOND = 400;

  private static final int FRAME_BURST = 128;
  private static final int BYTES_PER_SECOND = 64 << 20;
  private static final int BYTE_BURST = 4 << 20;

  /** A full window of the largest replies. */
  private static final int MAX_QUEUED_BYTES =
      (Limits.LARGE_REQUEST_WINDOW + 1) * Limits.MAX_FRAME_BYTES;

  final ClientId client;
  final List<ClientLink> links = new ArrayList<>();
  final TokenBucket frameBudget;

  /**
   * Pays for resent requests first, or they would displace the new ones of a client that is late.
   */
  final TokenBucket resendBudget;

  /** Covers what the client sends, and what it has sent again to it. */
  final TokenBucket byteBudget;

  final IntervalController.Sender sender = new IntervalController.Sender();

  /** Until when its links are not read, since it has ignored the interval between requests. */
  long pausedUntilNanos;

  /** The end of its last pause. The wait for that is no delay of the member's. */
  long resumedAtNanos = Long.MIN_VALUE;

  ClientAccount(ClientId client, long nowNanos) {
    this.client = client;
    this.pausedUntilNanos = nowNanos;
    this.frameBudget = new TokenBucket(FRAMES_PER_SECOND, FRAME_BURST, nowNanos);
    this.resendBudget = new TokenBucket(FRAMES_PER_SECOND, FRAME_BURST, nowNanos);
    this.byteBudget = new TokenBucket(BYTES_PER_SECOND, BYTE_BURST, nowNanos);
  }

  /** Returns the time until its links may be read. */
  long getWaitNanos(long nowNanos) {
    return Math.max(
        pausedUntilNanos - nowNanos,
        Math.max(frameBudget.getWaitNanos(0, nowNanos), byteBudget.getWaitNanos(0, nowNanos)));
  }

  boolean isIdle(long nowNanos) {
    return links.isEmpty()
        && frameBudget.getWaitNanos(FRAME_BURST, nowNanos) == 0
        && resendBudget.getWaitNanos(FRAME_BURST, nowNanos) == 0
        && byteBudget.getWaitNanos(BYTE_BURST, nowNanos) == 0;
  }

  /** Returns the newest link of the request's session, or else the client's only link. */
  @Nullable ClientLink findReplyLink(Request request) {
    for (int index = links.size() - 1; index >= 0; index--) {
      ClientLink link = links.get(index);
      if ((link.session == request.session() || links.size() == 1)
          && link.credential.equals(request.credential())) {
        return link;
      }
    }
    return null;
  }

  void setReading(boolean reading) {
    links.forEach(link -> link.link.setReading(reading));
  }

  long getQueuedBytes() {
    long queuedBytes = 0;
    for (ClientLink link : links) {
      queuedBytes += link.link.getQueuedBytes();
    }
    return queuedBytes;
  }

  /** Returns the link with the longest queue if the client does not read what it is sent. */
  @Nullable ClientLink findOverflowingLink() {
    return getQueuedBytes() <= MAX_QUEUED_BYTES
        ? null
        : Collections.max(links, Comparator.comparingInt(link -> link.link.getQueuedBytes()));
  }
}
