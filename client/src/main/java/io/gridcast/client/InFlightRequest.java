package io.gridcast.client;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A signed request, from its first transmission until it and all before it are answered. */
final class InFlightRequest {
  private static final long MAX_RESEND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Links are reliable, so a resend is rarely the cure. It must not multiply an overload's bytes.
   */
  private static final long RESEND_NANOS_PER_BYTE = 20_000;

  final Request request;
  final Digest digest;
  final byte[] frame;
  final List<PendingMessage> messages;
  final long sentAtNanos;

  /** A log position that was committed before the first transmission. */
  final long priorIndex;

  final Ballot ballot = new Ballot();
  ReplicaFrame.@Nullable Reply acceptedReply;
  private long resendDelayNanos;
  private long resendAtNanos;

  InFlightRequest(
      SignedRequest signed,
      List<PendingMessage> messages,
      long priorIndex,
      long resendDelayNanos,
      long nowNanos) {
    this.request = signed.request();
    this.digest = signed.digest();
    this.frame =
        new Encoder(1 + signed.getEncodedSize()).put(new ClientFrame.Submit(signed)).toBytes();
    this.messages = messages;

    this.priorIndex = priorIndex;
    this.sentAtNanos = nowNanos;
    this.resendDelayNanos = resendDelayNanos;
    this.resendAtNanos = nowNanos + resendDelayNanos + frame.length * RESEND_NANOS_PER_BYTE;
  }

  long getResendAtNanos() {
    return acceptedReply == null ? resendAtNanos : Long.MAX_VALUE;
  }

  void scheduleResend(long nowNanos) {
    resendDelayNanos = Math.min(2 * resendDelayNanos, MAX_RESEND_DELAY_NANOS);
    resendAtNanos = nowNanos + resendDelayNanos + frame.length * RESEND_NANOS_PER_BYTE;
  }

  /** Completes the messages from a reply that is APPLIED or EXPIRED. */
  void completeMessages(ReplicaFrame.Reply reply, Completions completions) {
    for (int index = 0; index < messages.size(); index++) {
      PendingMessage message = messages.get(index);
      MessagePosition position =
          new MessagePosition(
              reply.logIndex(),
              reply.timestampMicros(),
              request.session(),
              request.sequence(),
              index);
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
        completions.failMessage(message, new RejectedException(reason, position));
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
  long failTimedOut(Supplier<ClientStatus> status, Completions completions, long nowNanos) {
    long deadlineNanos = Long.MAX_VALUE;
    for (PendingMessage message : messages) {
      if (message.isCompleted) {
        continue;
      }
      if (nowNanos < message.timeoutNanos) {
        deadlineNanos = Math.min(deadlineNanos, message.timeoutNanos);
      } else {
        int answeredCount = Integer.bitCount(ballot.getVoterMask());
        completions.failMessage(
            message,
            new RequestTimeoutException(
                message.options.timeout(), true, answeredCount, status.get()));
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
