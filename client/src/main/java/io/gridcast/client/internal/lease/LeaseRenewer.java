package io.gridcast.client.internal.lease;

import io.gridcast.base.Digest;
import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.client.internal.link.ReplicaLinks;
import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Decides when to ask for a lease, and whom. */
public final class LeaseRenewer {
  /** A lease is renewed 4 to 5 s into its 10, which leaves time for several more attempts. */
  private static final long RENEWAL_AGE_NANOS = Budgets.LEASE_NANOS * 2 / 5;

  private static final long RENEWAL_JITTER_NANOS = Budgets.LEASE_NANOS / 10;

  /** A replica holds a renewal for up to a second, to share one certificate among clients. */
  private static final long RENEWAL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A replica keeps a nonce until it answers, so only the nonce's age is a reason to ask again. */
  private static final long REPEAT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Lease lease;
  private final ReplicaLinks links;
  private final LinkEstimate estimate;
  private final RandomGenerator random;
  private final long[] repeatAtNanos = new long[Thresholds.SLOT_COUNT];
  private final long[] announcedViewNumbers = new long[Thresholds.SLOT_COUNT];
  private long observedExpiryNanos = Long.MIN_VALUE;
  private long renewAtNanos = Long.MIN_VALUE;
  private long retryAtNanos = Long.MIN_VALUE;
  private long retryDelayNanos = MIN_RETRY_NANOS;
  private int attemptCount;
  private int nextSlot;
  private long fetchViewAtNanos = Long.MAX_VALUE;
  private int viewSourceSlot;

  public LeaseRenewer(
      Lease lease, ReplicaLinks links, LinkEstimate estimate, RandomGenerator random) {
    this.lease = lease;
    this.links = links;
    this.estimate = estimate;
    this.random = random;
    Arrays.fill(repeatAtNanos, Long.MIN_VALUE);
    this.nextSlot = random.nextInt(Thresholds.SLOT_COUNT);
  }

  /** Asks a replica that has just connected, if the client's view may be out of date. */
  public void onLinkOpen(int slot, boolean isKeyInView, long nowNanos) {
    if (lacksQuorum() || !isKeyInView) {
      requestFromSlot(slot, nowNanos);
      if (retryAtNanos <= nowNanos && Integer.bitCount(links.getOpenMask()) == 1) {
        retryAtNanos = nowNanos + retryDelayNanos;
      }
    }
  }

  /** Notes a view whose certificate the primary should send. */
  public void onViewNotice(int slot, long viewNumber, long nowNanos) {
    if (viewNumber > lease.getView().number()) {
      announcedViewNumbers[slot] = viewNumber;
      fetchViewAtNanos =
          Math.min(fetchViewAtNanos, nowNanos + estimate.getFirstPacketTimeoutNanos());
    }
  }

  /**
   * Sends the request that is due, and returns the next deadline.
   *
   * @param needsClockSample whether messages wait for a fresh lease, which narrows the clock's
   *     bounds
   */
  public long poll(boolean needsClockSample, boolean hasUnsentMessages, long nowNanos) {
    if (lease.getExpiryNanos() != observedExpiryNanos) {
      if (lease.getExpiryNanos() < observedExpiryNanos) { // A pause or an epoch has ended it.
        retryAtNanos = nowNanos;
      }
      observedExpiryNanos = lease.getExpiryNanos();
      attemptCount = 0;
      Arrays.fill(repeatAtNanos, Long.MIN_VALUE);
      renewAtNanos =
          observedExpiryNanos
              - Budgets.LEASE_NANOS
              + RENEWAL_AGE_NANOS
              + random.nextLong(RENEWAL_JITTER_NANOS);
    }
    if (links.getOpenMask() == 0) {
      return Long.MAX_VALUE;
    }
    if (attemptCount > 0 && links.isBlocked(nowNanos) && !hasUnsentMessages) {
      return Long.MAX_VALUE; // Further grants would only queue behind the first.
    }
    if (needsClockSample && attemptCount == 0 && !lacksQuorum()) {
      requestFromNext(Thresholds.MATCHING_COPIES, true, nowNanos);
    } else if (nowNanos >= getDueNanos()) {
      if (lacksQuorum() || attemptCount >= 2) {
        requestFromAll(nowNanos);
      } else if (attemptCount == 1 && links.isDownlinkBusy(nowNanos)) {
        attemptCount++; // The first grant may be queued, and the last attempt is still in time.
        renewAtNanos = Math.min(nowNanos + RENEWAL_TIMEOUT_NANOS, observedExpiryNanos);
      } else {
        boolean isLate = observedExpiryNanos - nowNanos < RENEWAL_TIMEOUT_NANOS;
        requestFromNext(attemptCount == 0 ? 1 : Thresholds.MAX_HOSTILE, isLate, nowNanos);
      }
    }
    if (nowNanos >= fetchViewAtNanos) {
      fetchAnnouncedView(nowNanos);
    }
    return Math.min(fetchViewAtNanos, getDueNanos());
  }

  /** Asks the next slot that has announced a newer view for a lease, which carries the view. */
  private void fetchAnnouncedView(long nowNanos) {
    fetchViewAtNanos = Long.MAX_VALUE;
    for (int count = 0; count < Thresholds.SLOT_COUNT; count++) {
      viewSourceSlot = (viewSourceSlot + 1) % Thresholds.SLOT_COUNT;
      if (announcedViewNumbers[viewSourceSlot] > lease.getView().number()) {
        announcedViewNumbers[viewSourceSlot] = 0;
        requestFromSlot(viewSourceSlot, nowNanos);
        fetchViewAtNanos = nowNanos + estimate.getFirstPacketTimeoutNanos();
        return;
      }
    }
  }

  private void requestFromSlot(int slot, long nowNanos) {
    Digest nonce = lease.getRecentNonce(MAX_RETRY_NANOS, nowNanos);
    links.requestLease(1 << slot, new ClientFrame.LeaseRequest(nonce, true), nowNanos);
    repeatAtNanos[slot] = nowNanos + REPEAT_DELAY_NANOS;
  }

  private boolean lacksQuorum() {
    return Integer.bitCount(links.getActiveMask()) < Thresholds.QUORUM;
  }

  private long getDueNanos() {
    return lacksQuorum() ? retryAtNanos : renewAtNanos;
  }

  private void requestFromAll(long nowNanos) {
    int candidateMask = links.getOpenMask();
    if (links.isDownlinkBusy(nowNanos)) {
      // One of any 4 members works, and further grants would only queue behind its own.
      int owedMask = links.getOwedGrantMask();
      int memberMask = links.getMemberMask();
      int count = Thresholds.QUORUM - Integer.bitCount(owedMask & memberMask);
      candidateMask =
          (candidateMask & ~memberMask & ~owedMask)
              | Slots.selectSlots(memberMask & ~owedMask, nextSlot, count);
    }
    int slotMask = 0;
    for (int slot = 0; slot < repeatAtNanos.length; slot++) {

      if (Slots.contains(candidateMask, slot) && nowNanos >= repeatAtNanos[slot]) {
        slotMask |= 1 << slot;
        repeatAtNanos[slot] = nowNanos + REPEAT_DELAY_NANOS;
      }
    }
    if (slotMask != 0) {
      sendRequest(slotMask, true, nowNanos);
    }
    retryAtNanos = nowNanos + retryDelayNanos;
    renewAtNanos = retryAtNanos;
    retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_NANOS);
  }

  /** A grant is signed, so one member's suffices. The first two attempts reach a correct one. */
  private void requestFromNext(int memberCount, boolean urgent, long nowNanos) {
    int slotMask = 0;
    while (Integer.bitCount(slotMask) < memberCount) {
      slotMask |= links.getActiveMask() & (1 << nextSlot);
      nextSlot = (nextSlot + 1) % Thresholds.SLOT_COUNT;
    }
    sendRequest(slotMask, urgent, nowNanos);
    renewAtNanos = nowNanos + RENEWAL_TIMEOUT_NANOS;
    retryDelayNanos = MIN_RETRY_NANOS;
  }

  private void sendRequest(int slotMask, boolean urgent, long nowNanos) {
    attemptCount++;
    links.requestLease(
        slotMask, new ClientFrame.LeaseRequest(lease.createNonce(nowNanos), urgent), nowNanos);
  }
}
