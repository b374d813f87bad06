package io.gridcast.storage;

import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stores of a shard's groups, their joint checkpoints and the transfer of those, as the
 * ordering thread sees them. Background work wakes that thread when it has a result to poll.
 *
 * <p>A checkpoint's root is the digest of a {@link io.gridcast.storage.lsm.ShardManifest}. A method
 * that meets data that does not match its digest throws {@link DamagedStateException}.
 */
public interface ShardStore {
  /**
   * The progress of a restore, and the size of all groups' states.
   *
   * @param fetchedBytes verified bytes that came over the network
   * @param rejectedCount responses that were malformed or did not match their digest
   */
  record Statistics(long stateBytes, long fetchedBytes, long remainingBytes, long rejectedCount) {}

  /** Returns the groups in ascending order. */
  List<Integer> listGroups();

  /**
   * Adds an empty group to a restored store. It takes part in all later checkpoints, but changes no
   * root until it has a row. A restore adds the groups of its checkpoint.
   */
  void addGroup(int group);

  StateStore getGroupStore(int group);

  TransferStore getTransferStore(int group);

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

  /** Returns whether all groups are complete and synced. Reads and writes need that. */
  boolean isRestored();

  /** Returns the metadata with which the restored checkpoint was started. */
  byte[] getRestoredMetadata();

  /** Returns whether the restore needs a file that the peers and the replaced directory lack. */
  boolean isRestoreBlocked();

  /** Returns, once each, the slots that have served wrong data, or -1. */
  int pollFaultySlot();

  /**
   * Adds the shard's own replicated {@code metadata} to the checkpoint at {@code index}. The
   * checkpoint also needs {@link StateStore#startCheckpoint} of every group, before or after this
   * call. The shard and each group must pass the same ascending indexes.
   */
  void startCheckpoint(long index, byte[] metadata);

  /** Permits skipping the checkpoints before {@code index}, which the shard has committed. */
  void setCommittedCheckpointIndex(long index);

  /**
   * Returns, once each and in order, the started checkpoints that are synced, or null. It skips one
   * before the committed checkpoint that still lacks the output of a compaction when a newer one is
   * complete. A skipped checkpoint needs no release. It also frees the groups' written memtables.
   */
  @Nullable Checkpoint pollSyncedCheckpoint();

  /**
   * Returns, once, a group whose {@link StateStore#pollCompactionRecord} had a record at the last
   * {@link #pollSyncedCheckpoint}, or -1.
   */
  int pollCompactedGroup();

  /** Frees a synced or restored checkpoint, which is never the newest. Until then it is served. */
  void releaseCheckpoint(long index);

  Statistics getStatistics();

  /** Returns the size of the files of all retained checkpoints together. */
  long getRetainedBytes();
}
