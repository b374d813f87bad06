package io.gridcast.replica.clients;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.link.Link;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.ViewCertificate;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An authenticated link of a client. */
final class ClientLink {
  final Link link;
  final Credential credential;
  final ClientAccount account;
  private final Supplier<GroupOrigin> originSource;

  /** The session that last used the link, or -1. */
  long session = -1;

  /** The forks of its last lease. Later certificates omit them, and the client restores them. */
  List<Fork> forks = List.of();

  /** The certificate of its last lease. */
  @Nullable ViewCertificate lease;

  /** Whether the client counts it as a member's. A forwarded link only ever asks for a lease. */
  boolean isActive;

  /** Whether an administrator has chosen this shard, whatever the placement says. */
  boolean isPinned;

  /** The request whose reply needs a feedback, since the client measures its link with it. */
  long measuredRequestId;

  /** What its last {@link ReplicaFrame.LagNotice} has said. */
  boolean isToldOfLag;

  // The last feedback.
  private int intervalMillis;
  private long feedbackAtNanos;

  int digestThreshold = ClientFrame.DigestThreshold.NONE;

  private ClientFrame.@Nullable OpenSession openSession;

  /** For each position in the session's window, the id of the last request that got any reply. */
  private final long[] repliedIds = new long[Limits.SESSION_WINDOW];

  /** The same for whole replies. */
  private final long[] wholeReplyIds = new long[Limits.SESSION_WINDOW];

  ClientLink(
      Link link, Credential credential, ClientAccount account, Supplier<GroupOrigin> originSource) {
    this.link = link;
    this.credential = credential;
    this.account = account;
    this.originSource = originSource;
  }

  /** Returns the origin of the client's group. Only a member's is valid. */
  GroupOrigin getOrigin() {
    return originSource.get();
  }

  void openSession(ClientFrame.OpenSession open) {
    openSession = open;
    session = open.session();
    Arrays.fill(repliedIds, 0);
    Arrays.fill(wholeReplyIds, 0);
  }

  ClientFrame.OpenSession getOpenSession() {
    if (openSession == null) {
      throw new MalformedDataException("the link has not opened a session");
    }
    return openSession;
  }

  /** Returns whether the client must learn of {@code newMillis} before its request is answered. */
  boolean isIntervalOutdated(int newMillis) {
    return newMillis > 2L * intervalMillis + IntervalController.TARGET_DELAY_NANOS / 1_000_000;
  }

  /** Returns whether the reply to {@code requestId} needs a feedback with {@code newMillis}. */
  boolean needsFeedback(long requestId, int newMillis, long nowNanos) {
    return requestId == measuredRequestId
        || Math.abs(newMillis - intervalMillis) > intervalMillis / 16
        || (newMillis > 0 && nowNanos - feedbackAtNanos > ReplicaFrame.Feedback.VALIDITY_NANOS / 2);
  }

  byte[] prepareFeedback(long requestId, int newMillis, long holdNanos, long nowNanos) {
    intervalMillis = newMillis;
    feedbackAtNanos = nowNanos;
    long holdMicros = Math.min(ReplicaFrame.Feedback.MAX_HOLD_MICROS, holdNanos / 1000);
    return new ReplicaFrame.Feedback(requestId, newMillis, Math.max(0, holdMicros)).encode();
  }

  /** Returns {@code reply} or its digest, or null if the link already has or carries it. */
  byte @Nullable [] prepareReply(long sequence, long requestId, byte[] reply, boolean needsWhole) {
    boolean isWhole = needsWhole || reply.length < digestThreshold;
    int index = (int) (sequence % Limits.SESSION_WINDOW);
    if (openSession != null && (needsWhole ? wholeReplyIds : repliedIds)[index] == requestId) {
      return null;
    }
    repliedIds[index] = requestId;
    if (!isWhole) {
      return new ReplicaFrame.ReplyDigest(requestId, Fingerprint.compute(reply)).encode();
    }
    wholeReplyIds[index] = requestId;
    return reply;
  }
}
