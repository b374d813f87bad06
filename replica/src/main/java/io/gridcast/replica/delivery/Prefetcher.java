package io.gridcast.replica.delivery;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.Origin;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

  /**
   * The loads of one entry. The store wakes the ordering thread when awaited ones have ended.
   *
   * @param isPartial whether an operation was not predicted, since its type has not missed lately
   */
  record Prefetch(int keyCount, boolean isPartial, BooleanSupplier isLoaded) {}

  private final StateStore store;

  /** Supplies null for an application that runs in a worker. */
  private final Supplier<@Nullable StateMachine> directApplication;

  private final OperationTypes types = new OperationTypes();

  /** The loads that began before their requests committed, the oldest first. */
  private final Map<Digest, Prefetch> earlyPrefetches = new LinkedHashMap<>();

  private int earlyKeyCount;
  private int pendingEntryCount;
  private int pendingKeyCount;
  private long missCount;
  private long creditKeys;

  Prefetcher(StateStore store, Supplier<@Nullable StateMachine> directApplication) {
    this.store = store;
    this.directApplication = directApplication;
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
    List<byte[]> keys = new ArrayList<>();
    boolean isPartial = addUncachedKeys(keys, signed, logIndex, timestampMicros, false);
    Prefetch prefetch = loadKeys(keys, isPartial, RequestCosts.isCommand(signed));
    earlyPrefetches.put(signed.digest(), prefetch);
    earlyKeyCount += Math.max(1, prefetch.keyCount);
  }

  /** If a call of the entry {@code hasMissed}, its operations of all types are predicted. */
  Prefetch startPrefetch(
      LogEntry entry, List<SignedRequest> requests, boolean hasCommand, boolean hasMissed) {
    List<byte[]> keys = new ArrayList<>();
    List<Prefetch> parts = new ArrayList<>();
    boolean isPartial = false;
    for (SignedRequest signed : requests) {
      Prefetch early = earlyPrefetches.remove(signed.digest());
      earlyKeyCount -= early == null ? 0 : Math.max(1, early.keyCount);
      if (early == null || (hasMissed && early.isPartial)) {
        isPartial |=
            addUncachedKeys(keys, signed, entry.index(), entry.timestampMicros(), hasMissed);
      } else {
        isPartial |= early.isPartial;
        parts.add(early);
      }
    }
    parts.add(loadKeys(keys, isPartial, hasCommand));
    int keyCount = 0;
    for (Prefetch part : parts) {
      keyCount += part.keyCount;
    }
    pendingEntryCount++;
    pendingKeyCount += keyCount;
    return new Prefetch(keyCount, isPartial, () -> areAllLoaded(parts));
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

  /** Returns whether it has omitted an operation. Those of a command are always predicted. */
  private boolean addUncachedKeys(
      List<byte[]> keys,
      SignedRequest signed,
      long logIndex,
      long timestampMicros,
      boolean hasMissed) {
    StateMachine application = directApplication.get();
    if (application == null) {
      return false; // A worker predicts for itself.
    }
    Origin origin = new Origin(logIndex, timestampMicros, 0, signed.request().getClient());
    boolean isPartial = false;
    for (Operation operation : signed.request().operations()) {
      if (hasMissed) {
        types.recordMiss(operation); // The block that has missed may be cached by now.
      }
      if (!types.needsPrediction(operation) && !RequestCosts.isCommand(signed)) {
        isPartial = true;
        continue;
      }
      int previousCount = keys.size();
      List<byte[]> predictedKeys = ReadPredictor.predictKeys(application, origin, operation);
      creditKeys -= Math.max(1, predictedKeys.size());
      for (byte[] key : predictedKeys) {
        if (keys.size() >= MAX_KEYS_PER_ENTRY) {
          return isPartial;
        } else if (!store.isCached(key)) {
          keys.add(key);
        }
      }
      if (keys.size() == previousCount) {
        types.recordCached(operation);
      } else {
        types.recordMiss(operation);
      }
    }
    return isPartial;
  }

  private Prefetch loadKeys(List<byte[]> keys, boolean isPartial, boolean hasCommand) {
    return new Prefetch(keys.size(), isPartial, store.startPrefetch(keys, hasCommand));
  }

  /** Follows the application of the entry of {@code prefetch}. */
  void releasePrefetch(Prefetch prefetch) {
    pendingEntryCount--;
    pendingKeyCount -= prefetch.keyCount;
  }
}
