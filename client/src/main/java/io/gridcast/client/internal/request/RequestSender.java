package io.gridcast.client.internal.request;

import io.gridcast.base.Digest;
import io.gridcast.base.TokenBucket;
import io.gridcast.client.internal.link.CopyFetcher;
import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.client.internal.link.LinkProbe;
import io.gridcast.client.internal.link.ReplicaLinks;
import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Request;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses the members that get a request, and hedges, fetches and resends until it is answered. */
public final class RequestSender {
  private static final long MIN_RESEND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_FIRST_RESEND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_RESEND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A hostile member can claim to have dropped each copy, which must not fill a thin link. */
  private static final long RESEND_NANOS_PER_BYTE = 20_000;

  /**
   * A primary that stays just within each timeout would otherwise raise the timeout without limit.
   */
  public static final long MAX_PRIMARY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Members that ask for an interval are slow, and questions would slow them further. */
  private static final long OVERLOADED_OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A member that has sent nothing from this long before the previous request on is silent. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long DISTRUST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long PING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ReplicaLinks links;
  private final LinkEstimate estimate;
  private final LinkProbe probe;

  /** The slots that owe a pong. They are not asked again, so that a slowed link gets few frames. */
  private int pingedMask;

  /** The slots whose last {@code LagNotice} says that they lag. */
  private int laggingMask;

  /** In an overload every primary is late, and each change costs two frames. */
  private final TokenBucket primaryChanges;

  private long lastSentAtNanos;

  /** For each slot, until when its last false reply discounts it. */
  private final long[] distrustedUntilNanos = new long[Thresholds.SLOT_COUNT];

  /** What each link was last told. */
  private final ClientFrame.@Nullable OpenSession[] openSessions =
      new ClientFrame.OpenSession[Thresholds.SLOT_COUNT];

  RequestSender(ReplicaLinks links, LinkEstimate estimate, LinkProbe probe, long nowNanos) {
    this.probe = probe;
    this.lastSentAtNanos = nowNanos;
    Arrays.fill(distrustedUntilNanos, Long.MIN_VALUE);
    this.links = links;
    this.estimate = estimate;
    this.primaryChanges = new TokenBucket(1, 2 * Thresholds.MATCHING_COPIES, nowNanos);
  }

  /** Sends a new request. {@code inFlightBytes} includes it. */
  void sendRequest(InFlightRequest request, long inFlightBytes, long nowNanos) {
    int recipientCount =
        estimate.getRecipientCount(
            request.getFrameBytes(), request.messages.size(), request.request.urgent());
    if (Integer.bitCount(links.getActiveMask()) >= Thresholds.QUORUM
        && probe.tryStart(request.id, request.getFrameBytes(), recipientCount, nowNanos)) {
      recipientCount = Thresholds.SLOT_COUNT;
      links.send(
          links.getActiveMask(), new ClientFrame.Ping(request.id, true).encode(), true, nowNanos);
      links.flushFrames(); // The pings must leave before all copies, in their own packets.
    }
    int answeringMask = getAnsweringMask();
    request.primarySlot = links.choosePrimary(answeringMask);
    updateTailProbes(nowNanos);
    request.copyCount = recipientCount;
    request.transferNanos = estimate.getTransferNanos(inFlightBytes);
    request.resendDelayNanos =
        Math.min(
            MAX_FIRST_RESEND_DELAY_NANOS,
            Math.max(MIN_RESEND_DELAY_NANOS, 3 * estimate.getExpectedLatencyNanos()));
    long timeoutNanos = estimate.getProposalTimeoutNanos(inFlightBytes);
    if (recipientCount == 1
        && !estimate.hasLargeSample()
        && request.getFrameBytes() >= LinkEstimate.LARGE_FRAME_BYTES) {
      long savedNanos = request.transferNanos - estimate.getFirstTransferNanos(inFlightBytes);
      request.hasMeasuredTransfer = true;
      request.transferNanos -= savedNanos;
      timeoutNanos -= savedNanos;
    }
    int recipientMask = addRecipients(request, recipientCount);
    // A silent member casts no vote, so the quorum may need a lagging one.
    if (!request.request.urgent()
        && laggingMask != 0
        && Integer.bitCount(recipientMask & answeringMask & ~laggingMask) >= Thresholds.QUORUM) {
      request.skippedMask = recipientMask & laggingMask;
    }
    submitRequest(request, recipientMask & ~request.skippedMask, nowNanos);
    openSession(request, links.getActiveMask(), nowNanos); // The others route their replies by it.
    request.resendAtNanos = getResendNanos(request, nowNanos);
    request.retryAtNanos = recipientCount == 1 ? nowNanos + timeoutNanos : request.resendAtNanos;
  }

  void setLagging(int slot, boolean isLagging) {
    laggingMask = isLagging ? laggingMask | 1 << slot : laggingMask & ~(1 << slot);
  }

  /** Makes the predecessor of an urgent request independent of any primary or lagging member. */
  void expediteRequest(InFlightRequest request, long nowNanos) {
    sendSkipped(request, ~0, nowNanos);
    if (request.acceptedReply == null
        && request.copyCount < Thresholds.SLOT_COUNT
        && estimate.canCopyToAll(request.getFrameBytes(), request.messages.size())) {
      request.copyCount = Thresholds.SLOT_COUNT;
      submitRequest(request, addRecipients(request, Thresholds.SLOT_COUNT), nowNanos);
    }
  }

  /** Sends {@code request}, unless it is answered, to the skipped slots in {@code slotMask}. */
  void sendSkipped(InFlightRequest request, int slotMask, long nowNanos) {
    if (request.acceptedReply == null) {
      submitRequest(request, request.skippedMask & slotMask & links.getActiveMask(), nowNanos);
    }
    request.skippedMask &= ~slotMask;
  }

  /**
   * Records that the slots in {@code slotMask} may have new links, or sent replies that did not
   * count.
   */
  void resetSlots(int slotMask) {
    pingedMask &= ~slotMask;
    laggingMask &= ~slotMask;
    for (int slot = 0; slot < openSessions.length; slot++) {
      openSessions[slot] = Slots.contains(slotMask, slot) ? null : openSessions[slot];
    }
  }

  /**
   * Resumes a request on newly active slots. A costly copy is repeated once for each of at most 4
   * recipients. Further ones wait for the retry timer, so that reconnecting cannot fill the link.
   */
  void resumeRequest(InFlightRequest request, int slotMask, long nowNanos) {
    request.droppedMask &= ~slotMask;
    request.skippedMask &= ~slotMask;
    if (request.copyCount == Thresholds.SLOT_COUNT) {
      submitRequest(request, slotMask, nowNanos);
      return;
    }
    int repeatMask = slotMask & request.recipientMask & ~request.repeatedMask;
    while (Integer.bitCount(repeatMask | request.repeatedMask) > Thresholds.QUORUM) {
      repeatMask &= repeatMask - 1;
    }
    request.repeatedMask |= repeatMask;
    submitRequest(request, repeatMask, nowNanos);
    fetchReply(request, slotMask & ~repeatMask, false, nowNanos);
  }

  /**
   * Sends what is due for an unanswered request, and returns its next deadline.
   *
   * @param isOldest whether the session's later requests wait for it
   */
  long pollRequest(InFlightRequest request, boolean isOldest, long nowNanos) {
    if (request.quorum.lacksWholeCopy()) {
      return pollWholeCopy(request, nowNanos);
    }
    if (nowNanos >= request.pingAtNanos) {
      request.pingAtNanos = Long.MAX_VALUE;
      pingMembers(request, ~request.quorum.getVoterMask(), nowNanos);
    }
    long deadlineNanos = request.pingAtNanos;
    // Beside hostile members, the quorum may need a lagging one.
    int resendMask = request.droppedMask | request.skippedMask;
    if (resendMask != 0 && nowNanos >= request.resendAtNanos) {
      submitRequest(request, resendMask & links.getActiveMask(), nowNanos);
      request.droppedMask = 0;
      request.skippedMask = 0;
      doubleResendDelay(request);
      request.resendAtNanos = getResendNanos(request, nowNanos);
    } else if (resendMask != 0) {
      deadlineNanos = Math.min(deadlineNanos, request.resendAtNanos);
    }
    // Refusals may differ for a while, and a member repeats its own only when it is asked.
    boolean hasConflict =
        Integer.bitCount(request.quorum.getVoterMask()) >= Thresholds.MATCHING_COPIES;
    if (request.copyCount < Thresholds.SLOT_COUNT || hasConflict) {
      if (nowNanos >= request.retryAtNanos) {
        retryRequest(request, hasConflict, nowNanos);
      }
      deadlineNanos = Math.min(deadlineNanos, request.retryAtNanos);
    }
    return isOldest ? Math.min(deadlineNanos, pollOverdue(request, nowNanos)) : deadlineNanos;
  }

  /**
   * Follows a reply that has not completed the result. A sender's TCP waits 200 ms for the
   * acknowledgement of a lone segment, but resends it after a round trip if a pong overtakes it.
   */
  void schedulePing(InFlightRequest request, long nowNanos) {
    if (!request.wasPinged && estimate.isDistant()) {
      request.wasPinged = true;
      request.pingAtNanos =
          Math.max(nowNanos, request.sentAtNanos + estimate.getMeanLatencyNanos())
              + PING_DELAY_NANOS;
    }
  }

  void onPong(int slot) {
    pingedMask &= ~(1 << slot);
  }

  /** A silent primary would cost the first large request a timeout, and all that follow it too. */
  private int getAnsweringMask() {
    int heardMask = links.getHeardMask(lastSentAtNanos - SILENCE_NANOS);
    return Integer.bitCount(heardMask) >= Thresholds.QUORUM ? heardMask : links.getActiveMask();
  }

  /** Probes double the packets. With 5 members that answer, 3 lost replies are rare enough. */
  private void updateTailProbes(long nowNanos) {
    int answeringMask =
        estimate.isDistant() ? links.getHeardMask(lastSentAtNanos - SILENCE_NANOS) : 0;
    for (int slot = 0; slot < distrustedUntilNanos.length; slot++) {
      answeringMask &= nowNanos < distrustedUntilNanos[slot] ? ~(1 << slot) : ~0;
    }
    links.setTailProbes(
        estimate.isDistant() && Integer.bitCount(answeringMask) <= Thresholds.QUORUM);
    lastSentAtNanos = nowNanos;
  }

  private long pollWholeCopy(InFlightRequest request, long nowNanos) {
    if (request.fetcher == null) {
      // The digests' arrival measures the link, perhaps for the first time.
      estimate.addSample(
          request.getFrameBytes(),
          request.copyCount,
          Digest.BYTES,
          nowNanos - request.sentAtNanos,
          nowNanos);
      request.fetcher = new CopyFetcher(links, estimate, request.primarySlot);
    }
    int slot = request.fetcher.pollSource(request.quorum, nowNanos);
    fetchReply(request, slot < 0 ? 0 : 1 << slot, true, nowNanos);
    if (nowNanos >= request.retryAtNanos) {
      // After an eviction no member has the reply, and the holders alone may be too few to say so.
      checkRequest(request, ~request.quorum.getHolderMask(), nowNanos);
      request.retryAtNanos = getResendNanos(request, nowNanos);
      doubleResendDelay(request);
    }
    return Math.min(request.retryAtNanos, request.fetcher.getDeadlineNanos());
  }

  private void retryRequest(InFlightRequest request, boolean hasConflict, long nowNanos) {
    int recipientCount = Thresholds.MATCHING_COPIES;
    if (Integer.bitCount(request.recipientMask) > 1) {
      recipientCount = Thresholds.QUORUM; // The correct one of 3 may have failed with an open link.
      checkRequest(request, hasConflict ? ~request.finalReplyMask : 0, nowNanos);
      doubleResendDelay(request);
    } else if (request.hasMeasuredTransfer) {
      // The link has carried the request, so the primary would withhold the whole reply too.
      links.choosePrimary(links.getActiveMask() & ~(1 << request.primarySlot));
    }
    submitRequest(request, addRecipients(request, recipientCount), nowNanos);
    request.retryAtNanos = getResendNanos(request, nowNanos);
  }

  /** Links lose nothing, so only a request that is long overdue causes questions. */
  private long pollOverdue(InFlightRequest request, long nowNanos) {
    long timeoutNanos = estimate.isCellOverloaded() ? OVERLOADED_OVERDUE_NANOS : OVERDUE_NANOS;
    if (nowNanos >= request.checkedAtNanos + timeoutNanos) {
      request.checkedAtNanos = nowNanos;
      checkRequest(request, ~request.finalReplyMask, nowNanos);
    }
    return request.checkedAtNanos + timeoutNanos;
  }

  /** Learns from a request that was applied or has expired. */
  void recordReply(InFlightRequest request, long nowNanos) {
    int falseMask = request.quorum.getVoterMask() & ~request.quorum.getHolderMask();
    for (; falseMask != 0; falseMask &= falseMask - 1) {
      distrustedUntilNanos[Integer.numberOfTrailingZeros(falseMask)] = nowNanos + DISTRUST_NANOS;
    }
    long latencyNanos = nowNanos - request.sentAtNanos;
    int replyBytes = request.quorum.getAgreedLength();
    long expectedNanos =
        estimate.getMinLatencyNanos()
            + request.transferNanos
            + estimate.getTransferNanos(replyBytes);
    boolean wasLate = request.isHedged() || latencyNanos > expectedNanos + MAX_PRIMARY_DELAY_NANOS;
    if (request.copyCount == 1
        && wasLate
        && request.primarySlot == links.getPrimarySlot()
        && (request.isHedged() || primaryChanges.tryTake(1, nowNanos))) {
      links.choosePrimary(
          links.getActiveMask() & request.quorum.getHolderMask() & ~(1 << request.primarySlot));
    }
    estimate.addSample(
        request.getFrameBytes(), request.copyCount, replyBytes, latencyNanos, nowNanos);
  }

  /**
   * Adds recipients, from the primary on, until {@code count} are active. Returns the added ones.
   */
  private int addRecipients(InFlightRequest request, int count) {
    int oldMask = request.recipientMask;
    int activeMask = links.getActiveMask();
    for (int rank = 0;
        rank < Thresholds.SLOT_COUNT
            && Integer.bitCount(request.recipientMask & activeMask) < count;
        rank++) {
      request.recipientMask |= 1 << ((request.primarySlot + rank) % Thresholds.SLOT_COUNT);
    }
    return request.recipientMask & ~oldMask & activeMask;
  }

  private static void doubleResendDelay(InFlightRequest request) {
    request.resendDelayNanos = Math.min(2 * request.resendDelayNanos, MAX_RESEND_DELAY_NANOS);
  }

  private static long getResendNanos(InFlightRequest request, long nowNanos) {
    long copiesNanos = Thresholds.MATCHING_COPIES * request.transferNanos;
    return nowNanos
        + Math.max(request.resendDelayNanos, copiesNanos)
        + request.getFrameBytes() * RESEND_NANOS_PER_BYTE;
  }

  private void submitRequest(InFlightRequest request, int slotMask, long nowNanos) {
    if (slotMask != 0) {
      openSession(request, slotMask, nowNanos);
      links.send(slotMask, request.encodeFrame(), true, nowNanos);
    }
  }

  /** Asks for the reply. The pong shows that the member has nothing more to say. */
  private void checkRequest(InFlightRequest request, int slotMask, long nowNanos) {
    int askedMask = slotMask & links.getActiveMask() & ~pingedMask;
    fetchReply(request, askedMask, false, nowNanos);
    pingMembers(request, askedMask, nowNanos);
  }

  private void pingMembers(InFlightRequest request, int slotMask, long nowNanos) {
    int askedMask = slotMask & links.getActiveMask() & ~pingedMask;
    if (askedMask != 0) {
      pingedMask |= askedMask;
      links.send(askedMask, new ClientFrame.Ping(request.id, false).encode(), true, nowNanos);
    }
  }

  private void fetchReply(InFlightRequest request, int slotMask, boolean isWhole, long nowNanos) {
    if (slotMask != 0) {
      openSession(request, slotMask, nowNanos);
      byte[] frame =
          new ClientFrame.FetchReply(request.request.sequence(), request.id, isWhole).encode();
      links.send(slotMask, frame, false, nowNanos);
    }
  }

  private void openSession(InFlightRequest inFlight, int slotMask, long nowNanos) {
    Request request = inFlight.request;
    for (int slot = 0; slot < openSessions.length; slot++) {
      ClientFrame.OpenSession open = openSessions[slot];
      if (Slots.contains(slotMask, slot)
          && (open == null
              || open.session() != request.session()
              || open.epochMicros() != request.epochMicros())) {
        open = new ClientFrame.OpenSession(request.session(), request.epochMicros());
        openSessions[slot] = open;
        links.send(1 << slot, open.encode(), false, nowNanos);
      }
    }
  }
}
