package io.gridcast.client.internal.request;

import io.gridcast.base.TokenBucket;
import io.gridcast.client.ClientClosedException;
import io.gridcast.client.GridcastException;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.MessagePosition;
import io.gridcast.client.OutcomeUnknownException;
import io.gridcast.client.RevokedException;
import io.gridcast.client.internal.lease.Lease;
import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.client.internal.link.LinkProbe;
import io.gridcast.client.internal.link.ReplicaLinks;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Turns messages into requests, sends them until they are answered, and counts the replies. */
public final class RequestPipeline {
  /** A replica reads 400 frames a second from one client; the rest is left for other frames. */
  private static final int MAX_REQUESTS_PER_SECOND = 300;

  private static final int REQUEST_BURST = 64;

  /** The window during an interval, besides the requests that the distance keeps in flight. */
  private static final int MIN_WINDOW = 2;

  private static final int UNSPACED_REQUEST_COUNT = 4;

  /** Below it, the members' interval arrives in time. */
  private static final long MIN_SPACED_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Spacing takes at most half of what the least latency leaves of this. */
  private static final long MAX_SPACED_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** The scan for overdue messages is linear, so an outage must not cause one per message. */
  private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Credential credential;
  private final Signer signer;
  private final Lease lease;
  private final ReplicaLinks links;

  private final Completions completions;

  private final MessageQueue queue;
  private final Session session;
  private final IntervalQuorum intervals;
  private final LinkProbe probe;
  private final LinkEstimate estimate;
  private final RequestSender sender;
  private final OutageRecovery recovery;
  private final TokenBucket requestRate;
  private long scanAtNanos = Long.MAX_VALUE;
  private long sentAtNanos = Long.MIN_VALUE;
  private boolean isPacing;
  private boolean needsClockSample;
  private long checkedEpochMicros;

  public RequestPipeline(
      Credential credential,
      Signer signer,
      Lease lease,
      ReplicaLinks links,
      LinkEstimate estimate,
      Completions completions,
      RandomGenerator random,
      long nowNanos) {
    this.credential = credential;
    this.signer = signer;
    this.lease = lease;
    this.links = links;

    this.estimate = estimate;
    this.intervals = new IntervalQuorum(links::getHeardMask);
    this.probe = new LinkProbe(estimate);
    this.sender = new RequestSender(links, estimate, probe, nowNanos);
    this.recovery = new OutageRecovery(links);
    this.completions = completions;

    this.queue = new MessageQueue(completions);
    this.session = new Session(credential, queue, completions, random);

    this.requestRate = new TokenBucket(MAX_REQUESTS_PER_SECOND, REQUEST_BURST, nowNanos);
  }

  public void addMessage(PendingMessage message) {
    MessagePosition basis = message.options.basis();
    message.hasForeignBasis =
        basis != null && basis.historyId() != null && basis.firstSession() != session.getFirstId();
    GridcastException refusal = message.checkBinding(lease);
    if (refusal != null) {
      completions.failMessage(message, refusal);
      return;
    }

    if (message.isUnordered) {
      queue.addAllFirst(List.of(message));
    } else {
      queue.addLast(message);
    }
    scanAtNanos = Math.min(scanAtNanos, Math.min(message.expiryNanos, message.timeoutNanos));
  }

  /** See {@link MessageQueue#replaceMessage}. */
  public void replaceMessage(PendingMessage message, @Nullable PendingMessage successor) {
    queue.replaceMessage(message, successor);
  }

  public boolean awaitsReply(long requestId) {
    return session.findUnanswered(requestId) != null;
  }

  public void onReply(int slot, ReplicaFrame.Reply reply, byte[] frame, long nowNanos) {
    InFlightRequest request = session.findUnanswered(reply.requestId());
    if (request != null) {
      request.finalReplyMask |= isRefusal(reply) ? 0 : 1 << slot;
      request.quorum.addVote(slot, Fingerprint.compute(frame), reply);
      acceptResult(request, nowNanos);
    }
  }

  public void onReplyDigest(int slot, ReplicaFrame.ReplyDigest reply, long nowNanos) {
    InFlightRequest request = session.findUnanswered(reply.requestId());
    if (request != null) {
      request.finalReplyMask |= 1 << slot;
      request.quorum.addVote(slot, reply.fingerprint(), null);
      acceptResult(request, nowNanos);
    }
  }

  public void onFeedback(int slot, ReplicaFrame.Feedback feedback, long nowNanos) {
    intervals.addFeedback(slot, feedback, nowNanos);
    probe.addFeedback(slot, feedback, nowNanos);
  }

  public void onPong(int slot, ReplicaFrame.Pong pong, long nowNanos) {
    probe.addPong(slot, pong, nowNanos);
    sender.onPong(slot);
  }

  public void onDropped(int slot, ReplicaFrame.Dropped dropped) {
    InFlightRequest request = session.findUnanswered(dropped.requestId());
    if (request != null) {
      request.droppedMask |= request.recipientMask & (1 << slot);
    }
  }

  public void onLagNotice(int slot, ReplicaFrame.LagNotice notice, long nowNanos) {
    sender.setLagging(slot, notice.isLagging());
    if (!notice.isLagging()) {
      session.getRequests().forEach(request -> sender.sendSkipped(request, 1 << slot, nowNanos));
    }
  }

  public void resendRequests(int slotMask, long nowNanos) {
    sender.resetSlots(slotMask);
    long oldestNanos = Math.min(session.getFirstSentNanos(), queue.getFirstSubmissionNanos());
    recovery.addSlots(slotMask, nowNanos - Math.min(nowNanos, oldestNanos), nowNanos);
    resumeRequests(nowNanos);
  }

  private void resumeRequests(long nowNanos) {
    int slotMask =
        recovery.takeSlots(queue.hasUrgentMessage() || session.hasUrgentRequest(), nowNanos);
    for (InFlightRequest request : session.getRequests()) {
      if (request.acceptedReply == null && slotMask != 0) {
        sender.resumeRequest(request, slotMask & ~request.finalReplyMask, nowNanos);
      }
    }
  }

  public void beginHistory(HistoryId historyId) {
    session.beginHistory(historyId);
    queue.failMatching(
        message ->
            lease.isRestored() && message.options.historyId() != null
                ? new HistoryChangedException(historyId)
                : message.checkBinding(lease));
  }

  /** The old shard's log has continued past the group's last entry, whose indexes are reused. */
  public void discardPriorIndexes() {
    session.getRequests().forEach(request -> request.priorIndex = 0);
  }

  public void discardVotes(int slot) {
    for (InFlightRequest request : session.getRequests()) {
      request.quorum.discardVote(slot);
      request.finalReplyMask &= ~(1 << slot);
    }
  }

  /** Sends what is due, and returns the next deadline. */
  public long poll(TimeoutFactory timeouts, long nowNanos) {
    needsClockSample = false;
    if (queue.isEmpty() && session.getRequests().isEmpty()) {
      isPacing = false;
      scanAtNanos = Long.MAX_VALUE;
      return Long.MAX_VALUE;
    }
    if (session.isRevoked()) {
      queue.failAll(new RevokedException(credential));
    }
    if (checkedEpochMicros != lease.getClock().getEpochMicros()) {
      checkedEpochMicros = lease.getClock().getEpochMicros();
      queue.failMatching(message -> message.checkBinding(lease));
    }
    if (nowNanos >= scanAtNanos) {
      failOverdue(timeouts, nowNanos);
    }
    session.abandonIfExpired(lease.getCertifiedMicros());
    if (recovery.isWaiting()) {
      resumeRequests(nowNanos);
      if (recovery.isWaiting()) {
        isPacing = false;
        return Math.min(scanAtNanos, recovery.getDeadlineNanos());
      }
    }
    long intervalNanos = intervals.getIntervalNanos(estimate.getCellQueueingNanos(), nowNanos);
    estimate.setCellOverloaded(intervalNanos > 0);
    long deadlineNanos = Math.min(scanAtNanos, sendRequests(intervalNanos, nowNanos));
    boolean isOldest = true;
    for (InFlightRequest request : session.getRequests()) {
      if (request.acceptedReply == null) {
        deadlineNanos = Math.min(deadlineNanos, sender.pollRequest(request, isOldest, nowNanos));
        isOldest = false;
      }
    }
    return deadlineNanos;
  }

  public boolean hasUnsentMessages() {
    return !queue.isEmpty();
  }

  /**
   * Returns whether the last poll left messages waiting for the interval, whose end is a deadline.
   */
  public boolean isPacing() {
    return isPacing;
  }

  /** Returns whether the last poll left messages waiting for a fresh lease. */
  public boolean needsClockSample() {
    return needsClockSample;
  }

  public void close() {
    session.closeSession(
        new OutcomeUnknownException("outcome unknown: the client was closed before the reply"));
    queue.failAll(new ClientClosedException());
  }

  private void acceptResult(InFlightRequest request, long nowNanos) {
    ReplicaFrame.Reply reply = request.quorum.getResult();
    if (reply == null) {
      sender.schedulePing(request, nowNanos);
      return;
    }
    request.acceptedReply = reply;
    if (request.fetcher != null) {
      request.fetcher.stopWaiting(nowNanos);
    }
    if (isRefusal(reply)) {
      scanAtNanos = nowNanos; // Messages may return to the queue, where expiry is a deadline again.
    } else {
      lease.observeReply(reply, request.sentAtNanos, nowNanos);
      request.completeMessages(reply, lease, session.getFirstId(), completions);
      sender.recordReply(request, nowNanos);
    }
    session.retireAnswered();
  }

  private static boolean isRefusal(ReplicaFrame.Reply reply) {
    return reply.status() != ReplicaFrame.Status.APPLIED
        && reply.status() != ReplicaFrame.Status.EXPIRED;
  }

  private void failOverdue(TimeoutFactory timeouts, long nowNanos) {
    long deadlineNanos = Long.MAX_VALUE;
    for (InFlightRequest request : session.getRequests()) {
      deadlineNanos =
          Math.min(deadlineNanos, request.failTimedOut(timeouts, completions, nowNanos));
    }
    deadlineNanos = Math.min(deadlineNanos, queue.failOverdue(timeouts, nowNanos));
    scanAtNanos = Math.max(deadlineNanos, nowNanos + MIN_SCAN_INTERVAL_NANOS);
  }

  /**
   * Returns when the interval or the rate limit allows the next request, if that is what it waits
   * for.
   */
  private long sendRequests(long intervalNanos, long nowNanos) {
    isPacing = false;
    // With fewer than 3 members no reply could be accepted, and an unsent message has a known
    // outcome.
    while (queue.hasSendableMessage()
        && Integer.bitCount(links.getActiveMask()) >= Thresholds.MATCHING_COPIES
        && session.hasFreePosition(getWindow(intervalNanos))
        && (queue.isNextUrgent() || session.hasRoom(estimate.getWindowBytes()))) {
      if (!queue.hasUrgentMessage()
          && !estimate.isThin()
          && recovery.isCutOff(Math.min(nowNanos, session.getFirstSentNanos()), nowNanos)) {
        return Long.MAX_VALUE; // Any frame ends this.
      }
      if (queue.exceedsExpiryTolerance(lease.getClock().getReducibleErrorNanos())) {
        needsClockSample = true;
        return Long.MAX_VALUE;
      }
      if (queue.getFlushNanos() > nowNanos) {
        return queue.getFlushNanos();
      }
      long readyNanos = sentAtNanos + Math.max(intervalNanos, getSpacingNanos());
      if (readyNanos > nowNanos && !queue.shouldFlush(estimate.getWindowBytes() / 2)) {
        isPacing = true;
        return readyNanos;
      }
      if (!requestRate.tryTake(1, nowNanos)) {
        return nowNanos + requestRate.getWaitNanos(1, nowNanos);
      }
      List<PendingMessage> messages =
          queue.takeRequest(estimate.getWindowBytes() / 2, lease, nowNanos);
      if (!messages.isEmpty()) {
        sendRequest(messages, nowNanos);
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * Spaces a distant client's burst. Its first window would otherwise leave with one message each,
   * before any member can ask for an interval. See journal/avalanche-window.md.
   */
  private long getSpacingNanos() {
    long latencyNanos = estimate.getMinLatencyNanos();
    int excessCount = session.getRequests().size() + 1 - UNSPACED_REQUEST_COUNT;
    return latencyNanos < MIN_SPACED_LATENCY_NANOS
        ? 0
        : Math.min(excessCount * latencyNanos, MAX_SPACED_LATENCY_NANOS - latencyNanos) / 2;
  }

  private int getWindow(long intervalNanos) {
    if (queue.hasUrgentMessage()) {
      return Limits.SESSION_WINDOW;
    }
    // Further requests would queue on a thin link, where their messages could have shared one.
    int window =
        estimate.isThin() && estimate.hasSample()
            ? Limits.LARGE_REQUEST_WINDOW
            : Limits.ORDINARY_WINDOW;
    // A small window of requests that each span one expiry tolerance would cap the client's rate.
    return intervalNanos == 0 || !queue.hasCommonExpiry()
        ? window
        : (int) Math.min(window, MIN_WINDOW + estimate.getMinLatencyNanos() / intervalNanos);
  }

  private void sendRequest(List<PendingMessage> messages, long nowNanos) {

    SignedRequest signed =
        SignedRequest.sign(
            session.createRequest(messages, lease.getClock(), nowNanos),
            lease.getHistoryId(),
            signer);

    InFlightRequest request =
        new InFlightRequest(signed, messages, lease.getCommittedIndex(), nowNanos);
    if (request.request.urgent()) { // It cannot apply before its predecessors.
      session.getRequests().forEach(earlier -> sender.expediteRequest(earlier, nowNanos));
    }
    session.addRequest(request);
    sentAtNanos = nowNanos;
    sender.sendRequest(request, session.getInFlightBytes(), nowNanos);
  }
}
