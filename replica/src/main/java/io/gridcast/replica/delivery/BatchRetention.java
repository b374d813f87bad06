package io.gridcast.replica.delivery;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Decides which committed batches stay in the batch log. */
final class BatchRetention {
  /** Obsolete batches are kept within these bounds, so that a slow member can still fetch them. */
  private static final long MAX_AGE_MICROS = TimeUnit.SECONDS.toMicros(120);

  private static final long MAX_BYTES = 128 << 20;
  private static final int MAX_COUNT = 8192;

  /**
   * A joiner multiplies the limits on bytes and count by this, and leaves the age limit. It fetches
   * batches during its restore, so only one that has stalled needs more, and that one restarts.
   */
  private static final int JOINER_FACTOR = 4;

  /** Younger batches count like a joiner's: loading fills the usual limit in under 4 s. */
  private static final long RECENT_MICROS = TimeUnit.SECONDS.toMicros(15);

  private record Applied(LogEntry.BatchCommitted entry, int byteCount) {}

  /** For each digest that is kept, its last position in the log. */
  private final Map<Digest, Long> lastIndexes = new HashMap<>();

  private final ArrayDeque<Applied> applied = new ArrayDeque<>();
  private long appliedBytes;

  void onCommitted(LogEntry.BatchCommitted entry) {
    lastIndexes.put(entry.digest(), entry.index());
  }

  void onApplied(LogEntry.BatchCommitted entry, int byteCount) {
    applied.add(new Applied(entry, byteCount));
    appliedBytes += byteCount;
  }

  /** Releases batches that no restart needs. A joiner may need those after {@code joinerIndex}. */
  void releaseThrough(long obsoleteIndex, long joinerIndex, long nowMicros) {
    for (Applied oldest; (oldest = applied.peek()) != null; applied.remove()) {
      long ageMicros = nowMicros - oldest.entry.timestampMicros();
      int factor =
          oldest.entry.index() > joinerIndex || ageMicros < RECENT_MICROS ? JOINER_FACTOR : 1;
      boolean isOverLimit =
          appliedBytes > factor * MAX_BYTES
              || applied.size() > factor * MAX_COUNT
              || ageMicros > MAX_AGE_MICROS;
      if (oldest.entry.index() > obsoleteIndex || !isOverLimit) {
        return;
      }
      lastIndexes.remove(oldest.entry.digest(), oldest.entry.index());
      appliedBytes -= oldest.byteCount;
    }
  }

  boolean isKept(Digest digest) {
    return lastIndexes.containsKey(digest);
  }
}
