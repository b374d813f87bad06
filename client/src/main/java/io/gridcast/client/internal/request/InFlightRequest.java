package io.gridcast.client.internal.request;

import io.gridcast.base.Encoder;
import io.gridcast.client.ExpiredException;
import io.gridcast.client.GridcastException;
import io.gridcast.client.MessagePosition;
import io.gridcast.client.OutcomeUnknownException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.Result;
import io.gridcast.client.RevokedException;
import io.gridcast.client.internal.lease.Lease;
import io.gridcast.client.internal.link.CopyFetcher;
import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.client.internal.link.ReplyQuorum;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.ReplyPart;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Thresholds;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A signed request, from its first transmission until it and all before it are answered. */
final class InFlightRequest {
  /** A {@link ClientFrame.CompactSubmit} omits at least this much of a signed request. */
  private static final int OMITTED_BYTES = 128;

  final Request request;
  final long id;
  final List<PendingMessage> messages;
  final long sentAtNanos;

  /** See {@link Limits#LARGE_REQUEST_WINDOW}. */
  final boolean isLarge;

  /** A log position that was committed before the first transmission. */
  long priorIndex;

  final ReplyQuorum<ReplicaFrame.Reply> quorum = new ReplyQuorum<>();
  ReplicaFrame.@Nullable Reply acceptedReply;

  /** The slots whose reply a resend cannot change. */
  int finalReplyMask;

  // The state of RequestSender.
  int primarySlot;
  int copyCount;
  int recipientMask;
  int repeatedMask;

  /** The recipients that have discarded it. */
  int droppedMask;

  /** The recipients that have not been sent it, since they lag behind the log. */
  int skippedMask;

  /** Whether the link's measured rate has set {@code transferNanos}. */
  boolean hasMeasuredTransfer;

  long transferNanos;
  long resendDelayNanos;

  /** When to add recipients, or to ask for replies that have not sufficed. */
  long retryAtNanos;

  /** The earliest time for resending it to {@code droppedMask}. */
  long resendAtNanos;

  /** When it was last found overdue, or else sent. */
  long checkedAtNanos;

  /** When to ping the silent members, so that TCP notices a lost reply. */
  long pingAtNanos = Long.MAX_VALUE;

  boolean wasPinged;
  @Nullable CopyFetcher fetcher;

  private final SignedRequest signed;
  private final int frameBytes;

  InFlightRequest(
      SignedRequest signed, List<PendingMessage> messages, long priorIndex, long nowNanos) {

    this.request = signed.request();
    this.id = signed.getId();
    this.signed = signed;
    this.frameBytes = signed.getEncodedSize() - OMITTED_BYTES;
    this.messages = messages;

    this.priorIndex = priorIndex;
    this.sentAtNanos = nowNanos;
    this.checkedAtNanos = nowNanos;
    isLarge =
        frameBytes > Limits.MAX_SMALL_REQUEST_BYTES
            || messages.size() > Limits.MAX_SMALL_REQUEST_OPERATIONS
            || messages.stream().anyMatch(MessageQueue::isQuery);
  }

  /** Returns about the length of {@link #encodeFrame}. */
  int getFrameBytes() {
    return frameBytes;
  }

  /** Returns the bytes of its copies and of its replies' packets. Copies to all count as one. */
  long getLinkBytes() {
    long count =
        copyCount == Thresholds.SLOT_COUNT ? 1 : Math.max(1, Integer.bitCount(recipientMask));
    return count * frameBytes
        + (count + Thresholds.SLOT_COUNT) * LinkEstimate.PACKET_OVERHEAD_BYTES;
  }

  /** Returns whether it went to the primary alone, and then to others. */
  boolean isHedged() {
    return copyCount == 1 && Integer.bitCount(recipientMask) > 1;
  }

  byte[] encodeFrame() {
    boolean needsProposal = copyCount < Thresholds.QUORUM;
    return new Encoder(frameBytes)
        .put(ClientFrame.CompactSubmit.compress(signed, needsProposal))
        .toBytes();
  }

  /** Completes the messages from a reply that is APPLIED or EXPIRED. */
  void completeMessages(
      ReplicaFrame.Reply reply, Lease lease, long firstSession, Completions completions) {
    for (int index = 0; index < messages.size(); index++) {
      PendingMessage message = messages.get(index);
      ReplyPart part = reply.findEarlierPart(index);
      MessagePosition position =
          new MessagePosition(
              part == null ? reply.logIndex() : part.logIndex(),
              part == null ? reply.timestampMicros() : part.timestampMicros(),
              request.session(),
              request.sequence(),
              index,
              lease.getHistoryCount(),
              firstSession,
              lease.getHistoryId(),
              lease.getBranches().getBranchId());
      if (reply.status() == ReplicaFrame.Status.EXPIRED) {
        completions.failMessage(message, new ExpiredException(position));
      } else if (reply.outcomes().size() != messages.size()) {
        completions.failMessage(
            message,
            new OutcomeUnknownException(
                "the request was applied at logIndex="
                    + reply.logIndex()
                    + ", but the group keeps outcomeCount="
                    + reply.outcomes().size()
                    + " for messageCount="
                    + messages.size()));
      } else if (reply.outcomes().get(index).succeeded()) {
        completions.completeMessage(
            message, new Result(reply.outcomes().get(index).value(), position));
      } else {
        String reason = new String(reply.outcomes().get(index).value(), StandardCharsets.UTF_8);
        completions.failMessage(
            message,
            switch (reason) {
              case Outcome.EXPIRED_REASON -> new ExpiredException(position);
              case Outcome.REVOKED_REASON -> new RevokedException(request.credential());
              default -> new RejectedException(reason, position);
            });
      }
    }
  }

  void failMessages(GridcastException failure, Completions completions) {
    for (PendingMessage message : messages) {
      completions.failMessage(message, failure);
    }
  }

  /**
   * Fails the messages that have timed out. The request stays in flight, since later ones need its
   * sequence number to be consumed.
   *
   * @return the next time at which a message times out
   */
  long failTimedOut(TimeoutFactory timeouts, Completions completions, long nowNanos) {
    long deadlineNanos = Long.MAX_VALUE;
    for (PendingMessage message : messages) {
      if (message.isCompleted) {
        continue;
      }
      if (nowNanos < message.timeoutNanos) {
        deadlineNanos = Math.min(deadlineNanos, message.timeoutNanos);
      } else {
        int answeredCount = Integer.bitCount(quorum.getVoterMask());
        completions.failMessage(
            message,
            timeouts.createException(
                message.options.timeout(), true, answeredCount, quorum.lacksWholeCopy()));
      }
    }
    return deadlineNanos;
  }

  /** Returns whether no caller waits for the request and it expired before {@code cellMicros}. */
  boolean isAbandoned(long cellMicros) {
    return request.expiryMicros() < cellMicros
        && messages.stream().allMatch(message -> message.isCompleted);
  }
}
