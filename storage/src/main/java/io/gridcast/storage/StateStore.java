package io.gridcast.storage;

import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One group's replicated rows in a {@link ShardStore}, as the ordering thread sees them.
 *
 * <p>Every replica computes the open step of the group's compaction in the background. Its result
 * enters the state when the log commits its record. So equal writes, checkpoints and records in
 * equal order give equal roots, also after a restore. A method that meets data that does not match
 * its digest throws {@link DamagedStateException}.
 */
public interface StateStore extends RowStore {
  int MAX_KEY_BYTES = 320;
  int MAX_VALUE_BYTES = 544 * 1024;
  long UNKNOWN_LIVE_BYTES = Long.MAX_VALUE;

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

  /** Returns how many reads of the state, by any thread, have waited for the device. */
  long getDeviceReadCount();

  /** Returns how often a {@link NonBlockingReader} has had to load. It differs between replicas. */
  default long getMissCount() {
    return 0;
  }

  /** Returns how many deleted keys scans have stepped over. It differs between replicas. */
  long getSkippedKeyCount();

  /** Returns whether {@link #get} would find {@code key}, or its absence, in memory. */
  default boolean isCached(byte[] key) {
    return true;
  }

  /**
   * Starts to load {@code keys} into the cache, in the background. Returns a condition that holds
   * once that has ended. If it was found false, the store then wakes the ordering thread. Groups
   * take turns, and those that wait for a command go first.
   */
  BooleanSupplier startPrefetch(List<byte[]> keys, boolean hasCommand);

  /**
   * Starts to keep a copy of the rows whose keys start with one of {@code firstBytes}, which are
   * below 127, in memory. It has an effect only between a restore or adoption and the next write.
   */
  default void keepInMemory(List<Integer> firstBytes) {}

  /** Returns whether a load of a {@link NonBlockingReader} has ended since the last call. */
  default boolean pollFinishedLoad() {
    return false;
  }

  /**
   * Returns the size of the writes that the next checkpoint would take. It depends on the state and
   * the calls since the last checkpoint alone, never on their layout in memory, so it is equal on
   * all replicas.
   */
  long getMemtableBytes();

  /** Returns false while so much is waiting to be written that the caller must not write more. */
  boolean canStartCheckpoint();

  /**
   * Freezes the writes so far, in constant time, as this group's part of a shard's checkpoint.
   *
   * @param liveBytes about the size of the rows, or {@link #UNKNOWN_LIVE_BYTES}. Files far above it
   *     start a merge, so it must be equal on all replicas.
   */
  void startCheckpoint(long index, long liveBytes);

  default void startCheckpoint(long index) {
    startCheckpoint(index, UNKNOWN_LIVE_BYTES);
  }

  /** Returns the size of the files of the newest manifest. */
  long getStateBytes();

  /**
   * Returns, once, the record of a step whose output this replica has computed and synced, or null.
   * A member votes only for records from here, until one for that step commits. A newer record
   * replaces all earlier ones.
   */
  byte @Nullable [] pollCompactionRecord();

  /**
   * Applies a committed record, in log order, and ignores it unless it names the open step. It
   * never waits: reads use the step's inputs until its output has been fetched or computed.
   *
   * @throws MalformedDataException with nothing changed, if {@code record} is no record
   */
  void applyCompactionRecord(byte[] record);

  /**
   * Returns whether writes have outrun compaction, so that members should delay their votes for the
   * group's requests. Committed writes are still taken, and each committed step admits more.
   */
  boolean isWriteThrottled();

  /** Returns whether the backlog has reached twice its limit, so that commands must wait too. */
  boolean isWriteReserveExhausted();
}
