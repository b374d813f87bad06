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

  /** Batches up to this age have the following limits instead. */
  private static final long RECENT_MICROS = TimeUnit.SECONDS.toMicros(20);

  /** Loading a group fills it in 4 s. */
  private static final long MAX_RECENT_BYTES = 512 << 20;

  /** It covers 8,000 batches a second. Each takes about 300 bytes of the heap. */
  private static final int MAX_RECENT_COUNT = 160_000;

  private record Applied(LogEntry.BatchCommitted entry, int byteCount) {}

  /** For each digest that is kept, its last position in the log. */
  private final Map<Digest, Long> lastIndexes = new HashMap<>();

  /** For each kept digest that has been fetched, a bit for each peer id that got its batch. */
  private final Map<Digest, Integer> suppliedPeerMasks = new HashMap<>();

  private final ArrayDeque<Applied> applied = new ArrayDeque<>();
  private long appliedBytes;

  void onCommitted(LogEntry.BatchCommitted entry) {
    lastIndexes.put(entry.digest(), entry.index());
  }

  void onApplied(LogEntry.BatchCommitted entry, int byteCount) {
    applied.add(new Applied(entry, byteCount));
    appliedBytes += byteCount;
  }

  /** Forgets a batch that the restored checkpoint includes. */
  void onSkipped(LogEntry.BatchCommitted entry) {
    removeEntry(entry);
  }

  /** Returns whether {@code digest} is kept, and {@code peerId} has not got its batch before. */
  boolean markSupplied(Digest digest, int peerId) {
    int mask = suppliedPeerMasks.getOrDefault(digest, 0);
    boolean isFirstCopy = isKept(digest) && (mask & 1 << peerId) == 0;
    if (isFirstCopy) {
      suppliedPeerMasks.put(digest, mask | 1 << peerId);
    }
    return isFirstCopy;
  }

  /** Releases batches that no restart needs. Returns false if over {@code maxCount} were due. */
  boolean releaseThrough(long obsoleteIndex, long nowMicros, int maxCount) {
    int releasedCount = 0;
    for (Applied oldest; (oldest = applied.peek()) != null; applied.remove()) {
      long ageMicros = nowMicros - oldest.entry.timestampMicros();
      boolean isRecent = ageMicros < RECENT_MICROS;
      boolean isOverLimit =
          appliedBytes > (isRecent ? MAX_RECENT_BYTES : MAX_BYTES)
              || applied.size() > (isRecent ? MAX_RECENT_COUNT : MAX_COUNT)
              || ageMicros > MAX_AGE_MICROS;
      if (oldest.entry.index() > obsoleteIndex || !isOverLimit) {
        return true;
      }
      if (releasedCount++ == maxCount) {
        return false;
      }
      removeEntry(oldest.entry);
      appliedBytes -= oldest.byteCount;
    }
    return true;
  }

  /** Returns the last index of a kept {@code digest}, or 0. */
  long getLastIndex(Digest digest) {
    return lastIndexes.getOrDefault(digest, 0L);
  }

  boolean isKept(Digest digest) {
    return lastIndexes.containsKey(digest);
  }

  private void removeEntry(LogEntry.BatchCommitted entry) {
    if (lastIndexes.remove(entry.digest(), entry.index())) {
      suppliedPeerMasks.remove(entry.digest());
    }
  }
}
