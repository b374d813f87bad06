package io.gridcast.client.internal.request;

import io.gridcast.client.BranchPosition;
import io.gridcast.client.ExpiredException;
import io.gridcast.client.GridcastException;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.MessagePosition;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.internal.lease.Lease;
import io.gridcast.protocol.Operation;
import io.gridcast.wormhole.api.HistoryId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A submitted message, until its listener has been told the outcome. */
public final class PendingMessage {
  public final Operation operation;
  public final SendOptions options;
  public final ResultListener listener;
  final long submittedAtNanos;
  final long expiryNanos;
  final long timeoutNanos;
  public boolean isCompleted;

  /** Whether it waits to share the request of a later message. Set before it is queued. */
  public boolean isDeferrable;

  /** Whether it is one of the library's own, which need no order. Set before it is queued. */
  public boolean isUnordered;

  /** Whether it is never sent, and holds back later messages until it is replaced. */
  public boolean isPlaceholder;

  /** Whether its basis is a result of another client. Set before it is queued. */
  boolean hasForeignBasis;

  /** The epoch of an evicted session's request that carried it, with which it expires. */
  long signedEpochMicros = Long.MAX_VALUE;

  public PendingMessage(
      Operation operation, SendOptions options, long submittedAtNanos, ResultListener listener) {
    this.operation = operation;
    this.options = options;
    this.listener = listener;
    this.submittedAtNanos = submittedAtNanos;
    this.expiryNanos = submittedAtNanos + options.expiry().toNanos();
    this.timeoutNanos = submittedAtNanos + options.timeout().toNanos();
  }

  /** Returns a placeholder that does not expire, and whose outcome nobody awaits. */
  public static PendingMessage createBarrier(long nowNanos) {
    PendingMessage barrier =
        new PendingMessage(
            new Operation(Operation.Kind.MULTICAST, new byte[0]),
            new SendOptions(SendOptions.MAX_DURATION, SendOptions.MAX_DURATION, false),
            nowNanos,
            new ResultListener() {
              @Override
              public void onResult(Result result) {}

              @Override
              public void onFailure(GridcastException failure) {}
            });
    barrier.isPlaceholder = true;
    return barrier;
  }

  /** Returns another message with the same options and deadlines. */
  public PendingMessage withOperation(Operation value, ResultListener resultListener) {
    return new PendingMessage(value, options, submittedAtNanos, resultListener);
  }

  /** Returns the earliest expiry that the message accepts in order to share a request. */
  long getEarliestExpiryNanos() {
    return expiryNanos - options.expiry().toNanos() / 16;
  }

  /** Returns the failure of a message that is bound to another history or epoch, or null. */
  @Nullable GridcastException checkBinding(Lease lease) {
    HistoryId historyId = lease.findHistoryId();
    if (historyId == null) {
      return null;
    }
    MessagePosition ownBasis = hasForeignBasis ? null : options.basis();
    if ((options.historyId() != null && !historyId.equals(options.historyId()))
        || isOtherHistory(options.historyNumber(), lease)
        || (ownBasis != null && isOtherHistory(ownBasis.historyNumber(), lease))) {
      return new HistoryChangedException(historyId);
    }
    return signedEpochMicros < lease.getClock().getEpochMicros()
            || (!hasForeignBasis && hasExpiredBasis(lease))
        ? new ExpiredException(null)
        : null;
  }

  /**
   * Like {@link #checkBinding}, for a message that is about to be signed. Only then is the lease
   * known to be current, so that it can be compared with the result of another client.
   */
  @Nullable GridcastException checkBeforeSigning(Lease lease) {
    GridcastException failure = checkBinding(lease);
    MessagePosition basis = options.basis();
    if (failure != null || basis == null || !hasForeignBasis) {
      return failure;
    }
    if (!isCurrent(basis, lease)) {
      return new HistoryChangedException(lease.getHistoryId());
    }
    if (hasExpiredBasis(lease)) {
      return new ExpiredException(null);
    }
    // A fork that withdraws the basis must end the session, or the request would be sent again.
    lease.getGroupLog().observeEntry(basis.logIndex(), basis.timestampMicros());
    return null;
  }

  /**
   * Returns whether another client's basis is withdrawn, or of a branch that the lease precedes.
   */
  public boolean hasUnknownBasis(Lease lease) {
    MessagePosition basis = options.basis();
    return hasForeignBasis && basis != null && !isCurrent(basis, lease);
  }

  private static boolean isCurrent(MessagePosition basis, Lease lease) {
    long branchId = basis.branchId();
    return Objects.equals(lease.findHistoryId(), basis.historyId())
        && lease
            .getBranches()
            .containsCurrentPosition(
                new BranchPosition(branchId, basis.logIndex(), basis.timestampMicros(), branchId));
  }

  private boolean hasExpiredBasis(Lease lease) {
    return options.basisMicros() != 0 && options.basisMicros() < lease.getClock().getEpochMicros();
  }

  private static boolean isOtherHistory(int historyNumber, Lease lease) {
    return historyNumber != 0 && historyNumber != lease.getHistoryCount();
  }
}
