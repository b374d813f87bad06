package io.gridcast.client.internal.link;

import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;

/**
 * Chooses whom to ask for the whole copy of a reply or event on whose digest 3 members agree. One
 * of any 3 is correct, so at most 3 copies cross the link while the timeouts hold.
 */
public final class CopyFetcher {
  private static final int MAX_BACKOFF_SHIFT = 6;

  /** A lease that is renewed behind a longer transfer lapses. */
  private static final long BLOCKING_NANOS = Budgets.LEASE_NANOS / 2;

  private final ReplicaLinks links;
  private final LinkEstimate estimate;
  private int sourceSlot;
  private int askedMask;
  private int backoffShift;
  private long dueNanos = Long.MAX_VALUE;
  private boolean isReceiving;
  private boolean isBlocking;
  private boolean isExtended;

  public CopyFetcher(ReplicaLinks links, LinkEstimate estimate, int sourceSlot) {
    this.links = links;
    this.estimate = estimate;
    this.sourceSlot = sourceSlot;
  }

  public long getDeadlineNanos() {
    return dueNanos;
  }

  /** Ends the wait. The source stays, since it sends the following copies too. */
  public void stopWaiting(long nowNanos) {
    if (isBlocking) { // The frames that waited behind the copy arrive now.
      links.setBlockedUntil(nowNanos + 2 * estimate.getFirstPacketTimeoutNanos());
    }
    isBlocking = false;
    dueNanos = Long.MAX_VALUE;
  }

  /** Begins or continues the wait. Returns the slot to ask now, which is the new primary, or -1. */
  public int pollSource(ReplyQuorum<?> quorum, long nowNanos) {
    if (dueNanos == Long.MAX_VALUE) {
      askedMask = 0;
      backoffShift = 0;
      startTimeout(nowNanos);
    }
    if (nowNanos < dueNanos) {
      return -1;
    }
    long transferNanos = estimate.getTransferNanos(quorum.getAgreedLength());
    boolean isLong = transferNanos > BLOCKING_NANOS;
    // A long copy of an earlier source, or of another stream, delays this source's first packet.
    if (!isReceiving && (links.getReceivingMask() & (isLong ? ~0 : 1 << sourceSlot)) != 0) {
      isReceiving = true;
      long timeoutNanos = estimate.getFirstPacketTimeoutNanos() + transferNanos;
      dueNanos = nowNanos + (timeoutNanos << backoffShift);
      isBlocking = isLong;
      if (isBlocking) {
        links.setBlockedUntil(nowNanos + timeoutNanos);
      }
      return -1;
    }
    if (isLong && !isReceiving && !isExtended && links.isDownlinkBusy(nowNanos)) {
      isExtended = true; // The other members' digests precede the first packet.
      dueNanos = nowNanos + estimate.getFirstPacketTimeoutNanos();
      return -1;
    }
    return replaceSource(quorum, nowNanos);
  }

  /** Ends the source's timeout during a wait. Returns the same as {@link #pollSource}. */
  public int replaceSource(ReplyQuorum<?> quorum, long nowNanos) {
    int holderMask = quorum.getHolderMask() & links.getActiveMask();
    if ((holderMask & ~askedMask) == 0) {
      askedMask = 0;
    }
    if (askedMask == 0 || Integer.bitCount(askedMask) >= Thresholds.MAX_HOSTILE) {
      backoffShift =
          Math.min(MAX_BACKOFF_SHIFT, backoffShift + 2); // The link may be slower than estimated.
    }
    int slot = links.choosePrimary(holderMask & ~askedMask);
    sourceSlot = slot < 0 ? sourceSlot : slot;
    startTimeout(nowNanos);
    return slot;
  }

  private void startTimeout(long nowNanos) {
    askedMask |= 1 << sourceSlot;
    isReceiving = false;
    isExtended = false;
    dueNanos = nowNanos + (estimate.getFirstPacketTimeoutNanos() << backoffShift);
  }
}
