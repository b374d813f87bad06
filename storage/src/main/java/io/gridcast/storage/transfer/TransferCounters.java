package io.gridcast.storage.transfer;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What the transfer thread reports to the ordering thread. */
final class TransferCounters {
  final AtomicLong fetchedBytes = new AtomicLong();

  final AtomicLong rejectedCount = new AtomicLong();
  volatile long requiredLeaseStartNanos = Long.MIN_VALUE;
  volatile boolean isRestoreBlocked;
  private final AtomicInteger faultySlotMask = new AtomicInteger();

  void reportFaultySlot(int slot) {
    faultySlotMask.updateAndGet(mask -> mask | 1 << slot);
  }

  /** Withdraws an unread report, which must not be held against the slot's next incarnation. */
  void clearFaultySlot(int slot) {
    faultySlotMask.updateAndGet(mask -> mask & ~(1 << slot));
  }

  int pollFaultySlot() {
    int mask = faultySlotMask.getAndUpdate(slots -> slots & (slots - 1));
    return mask == 0 ? -1 : Integer.numberOfTrailingZeros(mask);
  }
}
