package io.gridcast.wormhole.core;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.core.Command.StopCause;
import org.jspecify.annotations.Nullable;

/** Decides, for one scan of the shards, whether one host has room for another joiner. */
final class TransferAdmission {
  /** The rate of a host that has not measured its own: about 1 Gbit/s. */
  private static final long DEFAULT_BYTES_PER_SECOND = 100_000_000;

  private static final int MAX_SLOWDOWN = 8;

  /** Not every scan asks for a waiting rebuild, so its wait ends only after this long. */
  private static final long MAX_REFUSAL_GAP_MICROS = 5_000_000;

  private final int maxJoinerCount;
  private final long bytesPerSecond;
  private final long deadlineMicros;

  /** What the host transfers in a third of T_D. More at once would only delay the first to end. */
  private final long maxBytes;

  private final long scanMicros;

  /** Since when the scans have refused rebuilds, or {@code Long.MAX_VALUE}. */
  private long firstRefusalMicros = Long.MAX_VALUE;

  private long lastRefusalMicros = Long.MIN_VALUE;
  private int joinerCount;
  private long pendingBytes;

  TransferAdmission(
      CoreSettings settings,
      long measuredBytesPerSecond,
      @Nullable TransferAdmission previousScan,
      long scanMicros) {
    this.scanMicros = scanMicros;
    if (previousScan != null
        && previousScan.lastRefusalMicros > scanMicros - MAX_REFUSAL_GAP_MICROS) {
      firstRefusalMicros = previousScan.firstRefusalMicros;
      lastRefusalMicros = previousScan.lastRefusalMicros;
    }
    deadlineMicros = settings.rebuildDeadline().toMillis() * 1000;
    bytesPerSecond = measuredBytesPerSecond > 0 ? measuredBytesPerSecond : DEFAULT_BYTES_PER_SECOND;
    maxJoinerCount = settings.maxTransfersPerHost();
    maxBytes = (long) (bytesPerSecond * (deadlineMicros / 3e6)); // The cast saturates.
  }

  /**
   * Returns whether the slot has a joiner that runs or is about to, and has not stalled. Progress
   * is the joiner's own claim, so it counts for a limited time, which its own exit does not renew.
   * A member that exits while a rebuild waits does not count, or members could block it in turn.
   */
  boolean isTransferring(ShardState shard, int slot, long nowMicros) {
    ReplicaInstance joiner = shard.slots[slot].getNewest();
    boolean isFirstAttempt = followsHostFailure(joiner) || joiner.stopCause == StopCause.DISK_FULL;
    long startMicros =
        Math.max(
            shard.slots[slot].deadlineStartMicros,
            isFirstAttempt ? Math.max(joiner.createdAtMicros, joiner.launchedAtMicros) : 0);
    boolean bypassesAdmissionQueue =
        !isFirstAttempt
            && shard.slots[slot].rebuildKind == RebuildKind.NONE
            && startMicros > firstRefusalMicros;
    return shard.awaitsJoiner(slot)
        && !bypassesAdmissionQueue
        && (joiner.bootId != 0 || joiner.incarnation == 0)
        && joiner.progress == Progress.ACTIVE
        && nowMicros - startMicros < getMaxTransferMicros(shard.getStateBytes());
  }

  /**
   * A host that returns with an empty disk fetches all its shards at once, so each takes longer.
   */
  boolean mayBeRefilling(ShardState shard, int slot, long nowMicros) {
    ReplicaInstance joiner = shard.slots[slot].getNewest();
    long elapsedMicros = nowMicros - shard.slots[slot].deadlineStartMicros;
    return followsHostFailure(joiner)
        && isTransferring(shard, slot, nowMicros)
        && elapsedMicros < getMaxTransferMicros(shard.getStateBytes());
  }

  private static boolean followsHostFailure(ReplicaInstance joiner) {
    return joiner.stopCause == StopCause.HOST_RESTARTED
        || joiner.stopCause == StopCause.HOST_UNREACHABLE;
  }

  /** Returns for how long a state of {@code stateBytes} explains that its joiner is not ready. */
  private long getMaxTransferMicros(long stateBytes) {
    double transferMicros = 1e6 * stateBytes / bytesPerSecond;
    return deadlineMicros
        + (long) (MAX_SLOWDOWN * Math.min((double) deadlineMicros, transferMicros));
  }

  void addJoiner(long stateBytes) {
    joinerCount++;
    pendingBytes += isSmall(stateBytes) ? 0 : stateBytes;
  }

  /** A refusal also holds for later calls, so that smaller states cannot starve a large one. */
  boolean tryReserveCapacity(long stateBytes) {
    if (!isSmall(stateBytes) && pendingBytes > 0 && pendingBytes + stateBytes > maxBytes) {
      pendingBytes = maxBytes;
    } else if (joinerCount < maxJoinerCount) {
      return true;
    }
    firstRefusalMicros = Math.min(firstRefusalMicros, scanMicros);
    lastRefusalMicros = scanMicros;
    return false;
  }

  /** The start of the process dominates such a rebuild, so it waits for no large transfer. */
  private boolean isSmall(long stateBytes) {
    return stateBytes <= maxBytes / 16;
  }
}
