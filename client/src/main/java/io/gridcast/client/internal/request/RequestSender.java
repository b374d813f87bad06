package io.gridcast.client.internal.request;

import io.gridcast.base.Digest;
import io.gridcast.base.TokenBucket;
import io.gridcast.client.internal.link.CopyFetcher;
import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.client.internal.link.ReplicaLinks;
import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Request;
import io.gridcast.wormhole.api.Thresholds;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses the members that get a request, and hedges, fetches and resends until it is answered. */
public final class RequestSender {
  private static final long MIN_RESEND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_FIRST_RESEND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_RESEND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Links are reliable, so a resend is rarely the cure. It must not multiply an overload's bytes.
   */
  private static final long RESEND_NANOS_PER_BYTE = 20_000;

  /**
   * A primary that stays just within each timeout would otherwise raise the timeout without limit.
   */
  public static final long MAX_PRIMARY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicaLinks links;
  private final LinkEstimate estimate;

  /** In an overload every primary is late, and each change costs two frames. */
  private final TokenBucket primaryChanges;

  /** What each link was last told. */
  private final ClientFrame.@Nullable OpenSession[] openSessions =
      new ClientFrame.OpenSession[Thresholds.SLOT_COUNT];

  RequestSender(ReplicaLinks links, LinkEstimate estimate, long nowNanos) {
    this.links = links;
    this.estimate = estimate;
    this.primaryChanges = new TokenBucket(1, 2 * Thresholds.MATCHING_COPIES, nowNanos);
  }

  /** Sends a new request. {@code inFlightBytes} includes it. */
  void sendRequest(InFlightRequest request, long inFlightBytes, long nowNanos) {
    int recipientCount =
        estimate.getRecipientCount(request.getFrameBytes(), request.messages.size());
    request.copyCount = recipientCount;
    request.primarySlot = links.choosePrimary(links.getActiveMask());
    request.transferNanos = estimate.getTransferNanos(inFlightBytes);
    request.resendDelayNanos =
        Math.min(
            MAX_FIRST_RESEND_DELAY_NANOS,
            Math.max(MIN_RESEND_DELAY_NANOS, 3 * estimate.getExpectedLatencyNanos()));
    request.inFlightBytes = inFlightBytes;
    if (recipientCount == 1
        && !estimate.hasLargeSample()
        && request.getFrameBytes() >= LinkEstimate.LARGE_FRAME_BYTES
        && request.transferNanos > MAX_PRIMARY_DELAY_NANOS) {
      request.probe = new RateProbe(links.getActiveMask(), request.primarySlot);
    }
    sendProbe(request, nowNanos);
    submitRequest(request, addRecipients(request, recipientCount), nowNanos);
    sendProbe(request, nowNanos);
    openSession(request, links.getActiveMask(), nowNanos); // The others route their replies by it.
    if (recipientCount == 1) {
      request.retryAtNanos = nowNanos + estimate.getProposalTimeoutNanos(inFlightBytes);
    } else {
      scheduleResend(request, nowNanos);
    }
  }

  /**
   * Records that the slots in {@code slotMask} may have new links, or sent replies that did not
   * count.
   */
  void resetSlots(int slotMask) {
    for (int slot = 0; slot < openSessions.length; slot++) {
      openSessions[slot] = Slots.contains(slotMask, slot) ? null : openSessions[slot];
    }
  }

  /**
   * Resumes a request on newly active slots. A costly copy is repeated once for each of at most 4
   * recipients. Further ones wait for the retry timer, so that reconnecting cannot fill the link.
   */
  void resumeRequest(InFlightRequest request, int slotMask, long nowNanos) {
    request.checkedMask &= ~slotMask;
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

  /** Sends what is due for an unanswered request, and returns its next deadline. */
  long pollRequest(InFlightRequest request, long nowNanos) {
    if (request.quorum.lacksWholeCopy()) {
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
        // After an eviction no member has the reply, and the holders alone may be too few to say
        // so.
        checkRequest(request, ~request.quorum.getHolderMask(), nowNanos);
        scheduleResend(request, nowNanos);
        doubleResendDelay(request);
      }
      return Math.min(request.retryAtNanos, request.fetcher.getDeadlineNanos());
    }
    if (nowNanos >= request.retryAtNanos) {
      int recipientCount = Thresholds.MATCHING_COPIES;
      if (Integer.bitCount(request.recipientMask) > 1) {
        recipientCount =
            Thresholds.QUORUM; // The correct one of 3 may have failed with an open link.
        checkRequest(request, ~request.finalReplyMask, nowNanos);
        doubleResendDelay(request);
      } else if (request.probedSlot >= 0) {
        // The link has carried the request, so the primary would withhold the whole reply too.
        links.choosePrimary(links.getActiveMask() & (1 << request.probedSlot));
      }
      submitRequest(request, addRecipients(request, recipientCount), nowNanos);
      scheduleResend(request, nowNanos);
    }
    return request.retryAtNanos;
  }

  /** Resends to a recipient that lacks the request. Its answer shows that no copy is under way. */
  void onStatus(InFlightRequest request, int slot, boolean isMissing, long nowNanos) {
    if (Slots.contains(request.checkedMask, slot)) {
      request.checkedMask &= ~(1 << slot);
      request.lateStatusMask |= request.lateCheckedMask & (1 << slot);
      if (isMissing && !request.quorum.lacksWholeCopy()) {
        submitRequest(request, request.recipientMask & (1 << slot), nowNanos);
      }
    } else if (request.probe != null && !request.isHedged()) {
      long transferNanos = request.probe.addAnswer(slot, request.inFlightBytes, nowNanos);
      if (transferNanos < request.transferNanos) {
        request.retryAtNanos -= request.transferNanos - transferNanos;
        request.transferNanos = transferNanos;
        request.probedSlot = slot;
      }
    }
  }

  /** Learns from a request that was applied or has expired. */
  void recordReply(InFlightRequest request, long nowNanos) {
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

  private void scheduleResend(InFlightRequest request, long nowNanos) {
    long copiesNanos = Thresholds.MATCHING_COPIES * request.transferNanos;
    request.retryAtNanos =
        nowNanos
            + Math.max(request.resendDelayNanos, copiesNanos)
            + request.getFrameBytes() * RESEND_NANOS_PER_BYTE;
  }

  private void submitRequest(InFlightRequest request, int slotMask, long nowNanos) {
    if (slotMask != 0) {
      openSession(request, slotMask, nowNanos);
      links.send(slotMask, request.encodeFrame(), true, nowNanos);
    }
  }

  /** Asks each slot only once it has answered, so that a slowed link gets fewer frames. */
  private void checkRequest(InFlightRequest request, int slotMask, long nowNanos) {
    int askedMask = slotMask & links.getActiveMask() & ~request.checkedMask;
    request.checkedMask |= askedMask;
    request.lateCheckedMask |= nowNanos - request.sentAtNanos >= OVERDUE_NANOS ? askedMask : 0;
    sendCheck(request, askedMask, nowNanos);
  }

  /** The flushes keep the order of the frames across links, and each in its own packet. */
  private void sendProbe(InFlightRequest request, long nowNanos) {
    if (request.probe != null) {
      sendCheck(request, request.probe.slotMask, nowNanos);
      links.flushFrames();
    }
  }

  private void sendCheck(InFlightRequest request, int slotMask, long nowNanos) {
    if (slotMask != 0) {
      openSession(request, slotMask, nowNanos);
      byte[] frame = new ClientFrame.CheckRequest(request.request.sequence(), request.id).encode();
      links.send(slotMask, frame, true, nowNanos);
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
