package io.gridcast.replica.delivery;

import io.gridcast.api.StateMachine;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.GroupContext;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.ReadPredictor;
import io.gridcast.storage.StateStore;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Loads what queued entries will read, on workers, while the state is not in memory. Otherwise a
 * rebuilt member would wait for one read at a time, cast no vote meanwhile, and fall behind the
 * members that have the state cached.
 */
final class Prefetcher {
  /** What is loaded for the next entries must stay in the node cache until they are applied. */
  private static final int MAX_PENDING_KEYS = 256;

  private static final int MAX_PENDING_ENTRIES = 16;

  /** A prediction costs as much as a call, so each read from the device pays for this many keys. */
  private static final int KEYS_PER_DEVICE_READ = 16;

  private static final int MAX_CREDIT_KEYS = 4 * MAX_PENDING_KEYS;

  /** If the workers are busy for longer, the ordering thread reads for itself. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long TIMEOUT_NANOS_PER_KEY = TimeUnit.MICROSECONDS.toNanos(500);

  private record Pending(int keyCount, long deadlineNanos, BooleanSupplier isLoaded) {}

  private final ReplicaContext context;
  private final StateStore store;
  private final Executor executor;
  private final ArrayDeque<Pending> pending = new ArrayDeque<>();
  private int pendingKeyCount;
  private long deviceReadCount;
  private long creditKeys;

  Prefetcher(GroupContext group, Executor executor) {
    this.context = group.getShard();
    this.store = group.getStore();
    this.executor = executor;
  }

  /** Returns whether {@link #startPrefetch} should be called for one more entry. */
  boolean needsEntry() {
    long newReadCount = store.getDeviceReadCount() - deviceReadCount;
    deviceReadCount += newReadCount;
    creditKeys = Math.min(MAX_CREDIT_KEYS, creditKeys + newReadCount * KEYS_PER_DEVICE_READ);
    return creditKeys > 0
        && pending.size() < MAX_PENDING_ENTRIES
        && pendingKeyCount < MAX_PENDING_KEYS;
  }

  /** Starts to load for the entry that follows the pending ones. */
  void startPrefetch(
      LogEntry entry, List<SignedRequest> requests, boolean hasCommand, long nowNanos) {
    StateMachine application = executor.findDirectApplication(); // A worker predicts for itself.
    List<byte[]> keys =
        application == null ? List.of() : ReadPredictor.predictKeys(application, entry, requests);
    creditKeys -= Math.max(1, keys.size());
    keys = keys.subList(0, Math.min(keys.size(), 2 * MAX_PENDING_KEYS));
    pendingKeyCount += keys.size();
    long deadlineNanos = nowNanos + TIMEOUT_NANOS + pendingKeyCount * TIMEOUT_NANOS_PER_KEY;
    pending.add(new Pending(keys.size(), deadlineNanos, store.startPrefetch(keys, hasCommand)));
  }

  /** Returns false while the oldest unapplied entry is being loaded. The store wakes the caller. */
  boolean mayApplyOldest(long nowNanos) {
    Pending oldest = pending.peek();
    return oldest == null
        || oldest.isLoaded.getAsBoolean()
        || context.isDue(oldest.deadlineNanos, nowNanos);
  }

  void onOldestStarted() {
    if (!pending.isEmpty()) {
      pendingKeyCount -= pending.remove().keyCount;
    }
  }
}
