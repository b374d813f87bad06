package io.gridcast.replica.ordering;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate of one proposer's large batches that other members fetch from this one. Two
 * hostile proposers that send theirs to only two correct members would outrun the other three.
 */
final class WithheldBatches {
  /** A second of one proposer's batches, since a member that lags fetches the oldest. */
  private static final int MAX_BATCH_COUNT = 256;

  /** The sizes of the large batches that this member has voted for, oldest first. */
  private final Map<Digest, Integer> byteCounts = new LinkedHashMap<>();

  /** By the slot that fetches. */
  private final CostRateLimiter[] limiters = new CostRateLimiter[Thresholds.SLOT_COUNT];

  WithheldBatches() {
    Arrays.setAll(limiters, slot -> new CostRateLimiter());
  }

  /** Returns when the hostile members alone could explain the limiters that are in debt. */
  long getReadyNanos(EncodedBatch batch) {
    return isLarge(batch)
        ? Arrays.stream(limiters)
            .mapToLong(CostRateLimiter::getReadyNanos)
            .sorted()
            .toArray()[limiters.length - Thresholds.MAX_HOSTILE - 1]
        : CostRateLimiter.NEVER;
  }

  void recordVote(EncodedBatch batch) {
    if (isLarge(batch)) {
      byteCounts.put(batch.digest(), batch.bytes().length);
      if (byteCounts.size() > MAX_BATCH_COUNT) {
        byteCounts.remove(byteCounts.keySet().iterator().next());
      }
    }
  }

  /** The debt is bounded, so that members that catch up after an outage delay little. */
  void recordFetch(int slot, Digest digest, long nowNanos) {
    Integer byteCount = byteCounts.get(digest);
    if (byteCount != null
        && limiters[slot].getReadyNanos() < nowNanos + OrderingLimits.MAX_READ_DEBT_NANOS) {
      limiters[slot].charge(
          TimeUnit.SECONDS.toNanos(byteCount) / OrderingLimits.WITHHELD_BYTES_PER_SECOND, nowNanos);
    }
  }

  private static boolean isLarge(EncodedBatch batch) {
    return batch.bytes().length > OrderingLimits.MAX_UNCHECKED_BYTES;
  }
}
