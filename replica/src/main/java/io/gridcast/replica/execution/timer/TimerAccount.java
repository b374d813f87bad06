package io.gridcast.replica.execution.timer;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.replica.execution.Effects;
import io.gridcast.storage.RowStore;
import org.jspecify.annotations.Nullable;

/** Adds one call's changes of timers to its effects, and counts them toward the quotas. */
public final class TimerAccount {
  private final TimerChanges changes = new TimerChanges();
  private final TimerRows rows;
  private final @Nullable ClientId sender;
  private final Effects effects;
  private final long initialOwnCount;
  private long ownCount;
  private long totalCount;

  public TimerAccount(RowStore store, @Nullable ClientId sender, Effects effects) {
    this.sender = sender;
    this.effects = effects;
    effects.timerChanges = changes;
    rows = new TimerRows(store);
    initialOwnCount = rows.readOwnerCount(sender);
    ownCount = initialOwnCount;
    totalCount = rows.readTotalCount();
  }

  /** Returns the reason for rejecting the call, or null if the sender may have the timer. */
  public @Nullable String changeTimer(byte[] key, long dueMicros) {
    Long earlierMicros = changes.putChange(key, dueMicros);
    PendingTimer previous =
        earlierMicros == null
            ? rows.findTimer(key)
            : TimerChanges.createTimer(key, earlierMicros, sender);
    if (previous != null) {
      countTimer(previous, -1);
      ClientId owner = previous.owner();
      if (owner != null && !owner.equals(sender)) {
        effects.addCredit(owner, previous.getRowBytes());
      }
    }
    PendingTimer timer = TimerChanges.createTimer(key, dueMicros, sender);
    if (timer != null) {
      countTimer(timer, 1);
    }
    // Moving or repeating an own timer works however many the other owners have added.
    return ownCount <= Math.max(initialOwnCount, DueTimer.MAX_COUNT - totalCount)
        ? null
        : "timer quota exceeded: "
            + (sender == null ? "views" : sender)
            + " would have timerCount="
            + ownCount
            + ", which is more than the group's totalCount="
            + totalCount
            + " leaves of maxCount="
            + DueTimer.MAX_COUNT;
  }

  private void countTimer(PendingTimer timer, long delta) {
    effects.growthBytes += delta * timer.getRowBytes();
    totalCount += delta;
    ownCount += timer.hasOwner(sender) ? delta : 0;
  }
}
