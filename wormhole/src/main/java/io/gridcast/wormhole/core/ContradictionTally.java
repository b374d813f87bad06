package io.gridcast.wormhole.core;

import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The coordinator's soft state on the members of one shard that contradict a committed checkpoint.
 * If they are enough to have answered a client, that checkpoint may have withdrawn confirmed
 * results.
 */
final class ContradictionTally {
  /** A host repeats its report at this interval, until the shard is marked. */
  static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long LIFETIME_NANOS = 3 * REPEAT_NANOS;
  private static final String EVIDENCE_PREFIX = "confirmed_results_may_be_lost,";

  private final String[] locations = new String[Thresholds.SLOT_COUNT];
  private final long[] reportedAtNanos = new long[Thresholds.SLOT_COUNT];

  /** Such a mark outlasts checkpoints. Only another version of the application clears it. */
  static boolean isMarked(ShardState shard) {
    return shard.divergence.startsWith(EVIDENCE_PREFIX);
  }

  /** Returns the evidence once the hostile members alone cannot explain the matching reports. */
  Optional<String> addReport(int sender, String location, long nowNanos) {
    locations[sender] = location;
    reportedAtNanos[sender] = nowNanos;
    List<Integer> slots =
        IntStream.range(0, Thresholds.SLOT_COUNT)
            .filter(slot -> location.equals(locations[slot]))
            .filter(slot -> nowNanos - reportedAtNanos[slot] < LIFETIME_NANOS)
            .boxed()
            .toList();
    return slots.size() > Thresholds.MAX_HOSTILE
        ? Optional.of(
            (EVIDENCE_PREFIX + location + ",contradicting_slots=" + slots).replace(" ", ""))
        : Optional.empty();
  }
}
