package io.gridcast.storage;

import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated key-value state, its checkpoints and their transfer, as the ordering thread sees
 * them. Background work wakes that thread when it has a result to poll. Keys sort as unsigned
 * bytes. Arrays are shared, not copied, and nobody changes them.
 *
 * <p>Equal writes with checkpoints and compaction records at equal positions give equal roots, also
 * after a restore. A method that meets data that does not match its digest throws {@link
 * DamagedStateException}.
 */
public interface StateStore extends RowStore, StateCompaction {
  int MAX_KEY_BYTES = 320;
  int MAX_VALUE_BYTES = 544 * 1024;

  /**
   * The progress of a restore, and the size of the state.
   *
   * @param fetchedBytes verified bytes that came over the network
   * @param rejectedCount responses that were malformed or did not match their digest
   */
  record Statistics(long stateBytes, long fetchedBytes, long remainingBytes, long rejectedCount) {}

  /** Returns the smallest key that is greater than {@code key}. */
  static byte[] getNextKey(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Throws {@link IllegalArgumentException} if the key or the value is too long. */
  static void checkLengths(byte[] key, byte[] value) {
    checkLength("keyBytes", key, MAX_KEY_BYTES);
    checkLength("valueBytes", value, MAX_VALUE_BYTES);
  }

  private static void checkLength(String name, byte[] bytes, int maxLength) {
    if (bytes.length > maxLength) {
      throw new IllegalArgumentException(name + "=" + bytes.length + " exceeds max=" + maxLength);
    }
  }

  /** Sets whom state is served to and fetched from: the members and joiners of {@code view}. */
  void updateView(View view);

  /** Requests for state wait while the last {@code lease} does not cover the view. */
  void updateLease(ViewLease lease);

  /** Returns a time at or after which a lease must begin for all requests to be served. */
  long getRequiredLeaseStartNanos();

  /**
   * Starts to make {@code checkpoint} the state, from what can be verified locally and from peers.
   * Whatever is verified is served to peers in the meantime. Until {@link #isRestored} has returned
   * true, another call moves the restore to a newer checkpoint, and keeps the files that it shares.
   */
  void startRestore(Checkpoint checkpoint);

  /** Returns whether the restored checkpoint is complete and synced. Reads and writes need that. */
  boolean isRestored();

  /** Returns whether the restore needs a file that the peers and the replaced directory lack. */
  boolean isRestoreBlocked();

  /** Returns, once each, the slots that have served wrong data, or -1. */
  int pollFaultySlot();

  /** Returns how many reads of the state, by any thread, have waited for the device. */
  long getDeviceReadCount();

  /** Returns how many deleted keys scans have stepped over. It differs between replicas. */
  long getSkippedKeyCount();

  /**
   * Starts to load {@code keys} into the cache, in the background. Returns a condition that holds
   * once that has ended.
   */
  BooleanSupplier startPrefetch(List<byte[]> keys);

  /**
   * Returns the size of the writes that the next checkpoint would take. It depends on the state and
   * the calls since the last checkpoint alone, never on their layout in memory, so it is equal on
   * all replicas.
   */
  long getMemtableBytes();

  /** Returns false while so much is waiting to be written that the caller must not write more. */
  boolean canStartCheckpoint();

  /** Freezes the writes so far, in constant time, and builds their checkpoint in the background. */
  void startCheckpoint(long index);

  /** Permits skipping the checkpoints before {@code index}, which the group has committed. */
  void setCommittedCheckpointIndex(long index);

  /**
   * Returns, once each and in order, the started checkpoints that are synced, or null. It skips one
   * before the committed checkpoint that still lacks the output of a compaction when a newer one is
   * complete. A skipped checkpoint needs no release.
   */
  @Nullable Checkpoint pollSyncedCheckpoint();

  /** Frees a synced or restored checkpoint, which is never the newest. Until then it is served. */
  void releaseCheckpoint(long index);

  Statistics getStatistics();

  /** Returns the disk space of all retained checkpoints together. */
  long getRetainedBytes();
}
