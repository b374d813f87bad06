package io.gridcast.replica.delivery;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.ReadPredictor;
import io.gridcast.replica.ordering.RequestCosts;
import io.gridcast.storage.StateStore;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Loads what admitted requests and queued entries will read, on workers, while the state is not in
 * memory. Otherwise the group would wait for one read at a time. No result depends on it.
 */
final class Prefetcher {
  /** What is loaded for the next entries must stay in the block cache until they are applied. */
  private static final int MAX_PENDING_KEYS = 256;

  private static final int MAX_PENDING_ENTRIES = 16;
  private static final int MAX_KEYS_PER_ENTRY = 1024;

  /** A prediction costs as much as a call, so each read that has missed pays for this many keys. */
  private static final int KEYS_PER_MISS = 16;

  private static final int MAX_CREDIT_KEYS = 4 * MAX_PENDING_KEYS;

  /** The loads of one entry. The store wakes the ordering thread when they have ended. */
  record Prefetch(int keyCount, BooleanSupplier isLoaded) {}

  private final StateStore store;
  private final Executor executor;

  /** The loads that began before their requests committed, the oldest first. */
  private final Map<Digest, Prefetch> earlyPrefetches = new LinkedHashMap<>();

  private int earlyKeyCount;
  private int pendingEntryCount;
  private int pendingKeyCount;
  private long missCount;
  private long creditKeys;

  Prefetcher(StateStore store, Executor executor) {
    this.store = store;
    this.executor = executor;
  }

  /** Returns whether {@link #startPrefetch} should be called for one more entry. */
  boolean needsEntry() {
    long newMissCount = store.getDeviceReadCount() + store.getMissCount() - missCount;
    missCount += newMissCount;
    creditKeys = Math.min(MAX_CREDIT_KEYS, creditKeys + newMissCount * KEYS_PER_MISS);
    return creditKeys > 0
        && pendingEntryCount < MAX_PENDING_ENTRIES
        && pendingKeyCount < MAX_PENDING_KEYS;
  }

  /** Overlaps the reads of an admitted request with its commit, at about the given position. */
  void startEarlyPrefetch(SignedRequest signed, long logIndex, long timestampMicros) {
    if (!needsEntry() || earlyPrefetches.containsKey(signed.digest()) || !tryLimitEarlyKeys()) {
      return;
    }
    List<byte[]> keys = predictKeys(signed, logIndex, timestampMicros);
    Prefetch prefetch = loadKeys(keys, RequestCosts.isCommand(signed));
    earlyPrefetches.put(signed.digest(), prefetch);
    earlyKeyCount += Math.max(1, prefetch.keyCount);
  }

  Prefetch startPrefetch(LogEntry entry, List<SignedRequest> requests, boolean hasCommand) {
    List<byte[]> keys = new ArrayList<>();
    List<Prefetch> parts = new ArrayList<>();
    for (SignedRequest signed : requests) {
      Prefetch early = earlyPrefetches.remove(signed.digest());
      if (early == null) {
        keys.addAll(predictKeys(signed, entry.index(), entry.timestampMicros()));
      } else {
        earlyKeyCount -= Math.max(1, early.keyCount);
        parts.add(early);
      }
    }
    parts.add(loadKeys(keys, hasCommand));
    int keyCount = 0;
    for (Prefetch part : parts) {
      keyCount += part.keyCount;
    }
    pendingEntryCount++;
    pendingKeyCount += keyCount;
    return new Prefetch(keyCount, () -> areAllLoaded(parts));
  }

  private static boolean areAllLoaded(List<Prefetch> parts) {
    for (Prefetch part : parts) {
      if (!part.isLoaded.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }

  /** A request may never commit, so the oldest finished loads are forgotten. */
  private boolean tryLimitEarlyKeys() {
    Iterator<Prefetch> prefetches = earlyPrefetches.values().iterator();
    while (earlyKeyCount >= MAX_PENDING_KEYS) {
      Prefetch oldest = prefetches.next();
      if (!oldest.isLoaded.getAsBoolean()) {
        return false;
      }
      prefetches.remove();
      earlyKeyCount -= Math.max(1, oldest.keyCount);
    }
    return true;
  }

  private List<byte[]> predictKeys(SignedRequest signed, long logIndex, long timestampMicros) {
    StateMachine application = executor.findDirectApplication(); // A worker predicts for itself.
    return application == null
        ? List.of()
        : ReadPredictor.predictKeys(application, logIndex, timestampMicros, signed);
  }

  private Prefetch loadKeys(List<byte[]> keys, boolean hasCommand) {
    creditKeys -= Math.max(1, keys.size());
    List<byte[]> firstKeys = keys.subList(0, Math.min(keys.size(), MAX_KEYS_PER_ENTRY));
    return new Prefetch(firstKeys.size(), store.startPrefetch(firstKeys, hasCommand));
  }

  /** Follows the application of the entry of {@code prefetch}. */
  void releasePrefetch(Prefetch prefetch) {
    pendingEntryCount--;
    pendingKeyCount -= prefetch.keyCount;
  }
}
