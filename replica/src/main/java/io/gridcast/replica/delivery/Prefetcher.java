package io.gridcast.replica.delivery;

import io.gridcast.api.StateMachine;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.ReadPredictor;
import io.gridcast.storage.StateStore;
import io.gridcast.wormhole.api.LogEntry;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Loads what queued entries will read, on workers, while the state is not in memory. Otherwise the
 * group would wait for one read at a time. No result depends on it.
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

  Prefetch startPrefetch(LogEntry entry, List<SignedRequest> requests, boolean hasCommand) {
    StateMachine application = executor.findDirectApplication(); // A worker predicts for itself.
    List<byte[]> keys =
        application == null ? List.of() : ReadPredictor.predictKeys(application, entry, requests);
    creditKeys -= Math.max(1, keys.size());
    keys = keys.subList(0, Math.min(keys.size(), MAX_KEYS_PER_ENTRY));
    pendingEntryCount++;
    pendingKeyCount += keys.size();
    return new Prefetch(keys.size(), store.startPrefetch(keys, hasCommand));
  }

  /** Follows the application of the entry of {@code prefetch}. */
  void releasePrefetch(Prefetch prefetch) {
    pendingEntryCount--;
    pendingKeyCount -= prefetch.keyCount;
  }
}
