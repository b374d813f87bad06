package io.gridcast.replica.execution.verified;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.session.RequestExpiry;
import java.util.concurrent.TimeUnit;

/**
 * Decides which queued requests have expired, as replicated state. The answer for a request does
 * not change while a round is open.
 */
final class QueueExpiry implements Encodable {
  static final long NONE_EXPIRED = Long.MAX_VALUE;

  private static final long MIN_MARGIN_MICROS = TimeUnit.MILLISECONDS.toMicros(16);

  private final RequestQueue queue;

  /** A request with an earlier expiry has expired. */
  private long cutoffMicros;

  /** How far the cutoff was ahead of the last decision. */
  private long marginMicros;

  /**
   * Whether the queue is known not to be that of a replay: since a direct version last applied an
   * entry, a record has decided a round, or a view has followed no replay.
   */
  private boolean hasDecision;

  /** See {@link #isReplayed}. */
  private long replayedEndNumber;

  QueueExpiry(RequestQueue queue) {
    this.queue = queue;
  }

  /**
   * Returns whether a direct version may have applied and confirmed the operation before a replay
   * replaced that version. It must then apply as of its own entry, however long it has waited.
   */
  boolean isReplayed(long number) {
    return number < replayedEndNumber;
  }

  /** Takes a view without members, which follows the entries of every replay. */
  void handleRestart() {
    if (!hasDecision) {
      replayedEndNumber = queue.getNextNumber();
    }
  }

  void handleDirectEntry() {
    hasDecision = false;
  }

  boolean hasExpired(RequestQueue.Item item, Request request, long epochMicros) {
    boolean isReplayed = isReplayed(item.firstNumber());
    return RequestExpiry.hasPassed(
        request,
        isReplayed ? item.timestampMicros() : Math.max(item.timestampMicros(), cutoffMicros),
        isReplayed ? item.epochMicros() : epochMicros);
  }

  boolean hasDecision() {
    return hasDecision;
  }

  void handleDecision() {
    hasDecision = true;
  }

  /**
   * Follows a result that an expired call has cut short. In a backlog the head is always about to
   * expire, so each consecutive such result doubles a margin, until it exceeds a round's duration.
   */
  void increaseMargin(long nowMicros) {
    marginMicros = Math.max(MIN_MARGIN_MICROS, 2 * marginMicros);
    advanceCutoff(nowMicros + marginMicros);
  }

  void resetMargin() {
    marginMicros = 0;
  }

  /** Returns the first number of the first request that expires by it, or {@code NONE_EXPIRED}. */
  long advanceCutoff(long newCutoffMicros) {
    // Without a decision, the queue may yet turn out to be that of a replay.
    if (!hasDecision || newCutoffMicros <= cutoffMicros) {
      return NONE_EXPIRED;
    }
    long previousMicros = cutoffMicros;
    cutoffMicros = newCutoffMicros;
    for (RequestQueue.Item item : queue.getItems()) {
      SignedRequest signed = item.signed();
      if (signed != null
          && !isReplayed(item.firstNumber())
          && signed.request().expiryMicros() < cutoffMicros
          && signed.request().expiryMicros() >= Math.max(previousMicros, item.timestampMicros())) {
        return item.firstNumber();
      }
    }
    return NONE_EXPIRED;
  }

  void restoreFrom(Decoder decoder) {
    cutoffMicros = decoder.getLong();
    marginMicros = decoder.getLong();
    hasDecision = decoder.getBoolean();
    replayedEndNumber = decoder.getLong();
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(cutoffMicros).putLong(marginMicros);
    encoder.putBoolean(hasDecision).putLong(replayedEndNumber);
  }
}
