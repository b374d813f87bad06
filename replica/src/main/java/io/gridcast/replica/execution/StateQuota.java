package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.storage.RowStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the application's rows within {@code state_mib}. A sender's usage is the net growth that
 * its calls have caused. It may use as much as it leaves free, so one sender gets at most half and
 * many together nearly all, without the group having to know how many there are.
 */
public final class StateQuota {
  /** The two lengths that a tree node stores with each row. */
  private static final int ROW_OVERHEAD_BYTES = 8;

  /** Counted toward the next checkpoint for each changed usage. */
  private static final int CHANGED_USAGE_BYTES = 128;

  /** The last sixteenth of the capacity is for senders that use at most a 32nd of that. */
  private static final int SMALL_POOL_DIVISOR = 16;

  private static final int SMALL_POOL_SENDERS = 32;

  /**
   * Up to its peak, a sender may use this many times the free room, so that it can reuse what it
   * has deleted after others have grown.
   */
  private static final int REUSE_FACTOR = 4;

  /** What one sender's essential calls may add beyond its quota. */
  private static final long MIN_RESERVE_BYTES = 16 << 20;

  private static final int RESERVE_DIVISOR = 64;

  /** What a call may add beyond its sender's quota. */
  enum Reserve {
    NONE,
    LIMITED,
    UNLIMITED
  }

  /**
   * The usage of one sender, or of all.
   *
   * @param reserveBytes the part of {@code usedBytes} that was admitted beyond the quota
   * @param peakBytes the highest usage so far, without the reserve
   */
  public record Usage(long usedBytes, long reserveBytes, long peakBytes) implements Encodable {
    public Usage addBytes(long deltaBytes, long reserveDeltaBytes) {
      long newUsedBytes = Math.max(0, usedBytes + deltaBytes);
      long newReserveBytes = Math.min(newUsedBytes, Math.max(0, reserveBytes + reserveDeltaBytes));
      return new Usage(
          newUsedBytes, newReserveBytes, Math.max(peakBytes, newUsedBytes - newReserveBytes));
    }

    /** Leaves out the reserve, which is on top of the capacity. */
    long getQuotaBytes() {
      return Math.max(0, usedBytes - reserveBytes);
    }

    /** A sender whose rows others delete would otherwise accumulate usage without bound. */
    Usage limitTo(Usage total) {
      return new Usage(
          Math.min(usedBytes, total.usedBytes),
          Math.min(reserveBytes, total.reserveBytes),
          peakBytes);
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putLong(usedBytes).putLong(reserveBytes).putLong(peakBytes);
    }
  }

  private final RowStore store;
  private final Supplier<GroupLimits> limits;

  // The usages that have changed since the last checkpoint.
  private final Map<@Nullable ClientId, Usage> changedUsages = new LinkedHashMap<>();
  private @Nullable Usage changedTotal;

  public StateQuota(RowStore store, Supplier<GroupLimits> limits) {
    this.store = store;
    this.limits = limits;
  }

  /** Returns what a row counts as, or 0 if {@code value} is null. */
  public static int getRowBytes(byte[] storeKey, byte @Nullable [] value) {
    return value == null ? 0 : getRowBytes(storeKey, value.length);
  }

  static int getRowBytes(byte[] storeKey, int valueLength) {
    return ROW_OVERHEAD_BYTES + storeKey.length + valueLength;
  }

  /**
   * Records that a call changes the size of the state. {@code sender} is null for a view.
   *
   * @throws RejectedMessageException with nothing recorded, if the growth does not fit
   */
  void chargeGrowth(@Nullable ClientId sender, long deltaBytes, boolean isEssential) {
    chargeGrowth(sender, deltaBytes, isEssential ? Reserve.LIMITED : Reserve.NONE);
  }

  void chargeGrowth(@Nullable ClientId sender, long deltaBytes, Reserve reserve) {
    if (deltaBytes == 0) {
      return;
    }
    Usage total = getTotalUsage();
    Usage own = getClientUsage(sender).limitTo(total);
    long capacityBytes = limits.get().getApplicationBytes();
    boolean exceedsQuota =
        deltaBytes > 0
            && !fitsQuota(
                own.getQuotaBytes() + deltaBytes,
                own.peakBytes,
                total.getQuotaBytes() + deltaBytes,
                capacityBytes);
    long maxReserveBytes = Math.max(MIN_RESERVE_BYTES, capacityBytes / RESERVE_DIVISOR);
    boolean fitsReserve =
        reserve == Reserve.UNLIMITED
            || (reserve == Reserve.LIMITED && own.reserveBytes + deltaBytes <= maxReserveBytes);
    if (exceedsQuota && !fitsReserve) {
      throw new RejectedMessageException(
          "state quota exceeded: "
              + sender
              + " has usedBytes="
              + own.usedBytes
              + " and cannot add "
              + deltaBytes
              + ", since the group has usedBytes="
              + total.usedBytes
              + " of capacityBytes="
              + capacityBytes
              + " and keeps room for other clients; delete data, or raise state_mib="
              + limits.get().stateMib());
    }
    long reserveDeltaBytes = exceedsQuota ? deltaBytes : 0;
    if (deltaBytes < 0) {
      // A deletion refills the sender's reserve first. Beyond its usage, the rows were others'.
      long foreignBytes = Math.max(0, -deltaBytes - own.usedBytes);
      reserveDeltaBytes = -Math.min(-deltaBytes, own.reserveBytes) - foreignBytes;
    }
    changedUsages.put(sender, own.addBytes(deltaBytes, reserveDeltaBytes));
    changedTotal = total.addBytes(deltaBytes, reserveDeltaBytes);
  }

  /**
   * Like {@link #chargeGrowth}, for a call that has removed {@code creditedBytes} of other writers.
   * They leave those writers' usages, and no longer offset what the sender has added.
   */
  void chargeGrowthWithCredits(
      @Nullable ClientId sender,
      long deltaBytes,
      Reserve reserve,
      Map<ClientId, Long> creditedBytes) {
    // The rows of an imported state are in no client's usage.
    Map<ClientId, Long> credits = new LinkedHashMap<>(creditedBytes);
    credits.replaceAll(
        (writer, byteCount) -> Math.min(byteCount, getClientUsage(writer).usedBytes));
    long totalCreditBytes = credits.values().stream().mapToLong(Long::longValue).sum();
    try {
      chargeGrowth(sender, deltaBytes + totalCreditBytes, reserve);
    } catch (RejectedMessageException e) {
      // A call that adds nothing must be applied, but may not free a writer to fill the group.
      chargeGrowth(sender, deltaBytes, reserve);
      return;
    }
    credits.forEach((writer, byteCount) -> chargeGrowth(writer, -byteCount, false));
  }

  /** Returns the size of the application's rows. */
  public long getUsedBytes() {
    return getTotalUsage().usedBytes;
  }

  /** Returns about how much {@link #flushChanges} would write. It is equal on all replicas. */
  long getUnflushedBytes() {
    return (long) changedUsages.size() * CHANGED_USAGE_BYTES;
  }

  void flushChanges() {
    if (changedTotal != null) {
      store.put(StateKeys.TOTAL_USAGE, changedTotal.encode());
      changedUsages.forEach(
          (sender, usage) -> store.put(StateKeys.getUsageKey(sender), usage.encode()));
      changedUsages.clear();
      changedTotal = null;
    }
  }

  /** Forgets the unflushed usages, since the store's rows were replaced. */
  void clearCache() {
    changedUsages.clear();
    changedTotal = null;
  }

  private static boolean fitsQuota(
      long ownBytes, long peakBytes, long totalBytes, long capacityBytes) {
    long freeBytes = capacityBytes - totalBytes;
    long smallPoolBytes = capacityBytes / SMALL_POOL_DIVISOR;
    return ownBytes <= (ownBytes <= peakBytes ? REUSE_FACTOR : 1) * (freeBytes - smallPoolBytes)
        || ownBytes <= Math.min(freeBytes, smallPoolBytes / SMALL_POOL_SENDERS);
  }

  public Usage getClientUsage(@Nullable ClientId client) {
    Usage changed = changedUsages.get(client);
    return changed != null ? changed : readUsage(StateKeys.getUsageKey(client));
  }

  public Usage getTotalUsage() {
    return changedTotal != null ? changedTotal : readUsage(StateKeys.TOTAL_USAGE);
  }

  public Usage readUsage(byte[] key) {
    byte[] stored = store.get(key);
    return stored == null
        ? new Usage(0, 0, 0)
        : Decoder.decode(stored, in -> new Usage(in.getLong(), in.getLong(), in.getLong()));
  }
}
