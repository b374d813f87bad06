package io.gridcast.replica.delivery;

import io.gridcast.base.Digest;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.storage.StateStore;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tracks this replica's checkpoints against the committed ones: which to vote for and to keep. */
public final class Checkpoints {
  /** With the batch log, this stays below the disk limit at which a host kills its replica. */
  private static final double MAX_STATE_COPIES = 2.5;

  private static final long EXTRA_DISK_BYTES = 512 << 20;

  private final ReplicaContext context;
  private final StateStore store;

  /** The checkpoints that the store holds. */
  private final TreeMap<Long, Digest> syncedRoots = new TreeMap<>();

  /** By the address index of each joiner, the checkpoint that it restores. */
  private final Map<Integer, Long> pinnedIndexes = new TreeMap<>();

  private Checkpoint latestCommitted;
  private long olderCommittedIndex;
  private long verifiedIndex;
  private long votedIndex;
  private int unsyncedCount;

  /** A release frees space in the background, so each commit permits only one of a pinned root. */
  private boolean mayReleasePinned;

  /** The view in which {@link #advance} last ran, or -1 if its input has changed since. */
  private long advancedViewNumber = -1;

  /** Committed roots that this replica has not yet computed. */
  private final TreeMap<Long, Digest> expectedRoots = new TreeMap<>();

  public Checkpoints(ReplicaContext context, Checkpoint restored) {
    this.context = context;
    this.store = context.getPorts().stateStore();
    this.latestCommitted = restored;
    this.olderCommittedIndex = restored.index();
    this.verifiedIndex = restored.index();
    syncedRoots.put(restored.index(), restored.root());
  }

  void onCommitted(Checkpoint checkpoint) {
    if (checkpoint.index() <= latestCommitted.index()) {
      return; // The entry that committed the restored checkpoint, or an earlier one.
    }
    olderCommittedIndex = latestCommitted.index();
    latestCommitted = checkpoint;
    mayReleasePinned = true;
    advancedViewNumber = -1;
    expectedRoots.put(checkpoint.index(), checkpoint.root());
  }

  /**
   * Pins the latest committed checkpoint for each incarnation that starts to join in {@code view}.
   */
  void pinForJoiners(View view) {
    Set<Integer> addressIndexes = new HashSet<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      for (Member member : view.listIncarnations(slot)) {
        if (member.state() == Member.State.JOINING) {
          addressIndexes.add(Member.getAddressIndex(slot, member.endpoint()));
        }
      }
    }
    advancedViewNumber = -1;
    pinnedIndexes.keySet().retainAll(addressIndexes);
    addressIndexes.forEach(index -> pinnedIndexes.putIfAbsent(index, latestCommitted.index()));
  }

  /**
   * Returns whether another checkpoint fits. A joiner cannot vote, so it does not wait for commits:
   * after a power failure there would be nobody to make them.
   */
  boolean canStart() {
    int uncommittedCount =
        unsyncedCount + syncedRoots.tailMap(latestCommitted.index(), false).size();
    return store.canStartCheckpoint()
        && (!context.isMember()
            || uncommittedCount < (isOverDiskBudget() ? 1 : Budgets.CHECKPOINT_WINDOW));
  }

  /** Under scattered writes the retained checkpoints share few nodes. */
  private boolean isOverDiskBudget() {
    return store.getRetainedBytes() - EXTRA_DISK_BYTES
        > (long) (MAX_STATE_COPIES * (double) store.getStatistics().stateBytes());
  }

  void start(long index) {
    store.startCheckpoint(index);
    unsyncedCount++;
    advancedViewNumber = -1;
  }

  /** Collects synced checkpoints, checks them against the committed roots, votes and releases. */
  void advance() {
    for (Checkpoint synced; (synced = store.pollSyncedCheckpoint()) != null; ) {
      unsyncedCount--;
      syncedRoots.put(synced.index(), synced.root());
      advancedViewNumber = -1;
    }
    if (advancedViewNumber != context.getView().number()) {
      advancedViewNumber = context.getView().number();
      processChanges();
    }
  }

  private void processChanges() {
    while (!expectedRoots.isEmpty() && expectedRoots.firstKey() <= getSyncedIndex()) {
      Map.Entry<Long, Digest> expected = expectedRoots.pollFirstEntry();
      Digest root = syncedRoots.get(expected.getKey());
      if (!expected.getValue().equals(root)) {
        String location = "indexes=%s..%s".formatted(verifiedIndex + 1, expected.getKey());
        context.getPorts().wormhole().send(new WormholeCall.FailureReport(true, location));
        throw new DivergedStateException(
            context.getSettings().group(), location, root, expected.getValue());
      }
      verifiedIndex = expected.getKey();
    }
    if (!expectedRoots.isEmpty()) {
      store.expediteCheckpoints(); // A joiner's admission may be waiting for them.
    }
    if (context.isMember() && getSyncedIndex() > Math.max(votedIndex, latestCommitted.index())) {
      voteForOldestUncommitted();
    }
    if (syncedRoots.size() > 2 && syncedRoots.firstKey() < olderCommittedIndex) {
      releaseObsolete();
    }
  }

  long getSyncedIndex() {
    return syncedRoots.lastKey();
  }

  long getOlderCommittedIndex() {
    return olderCommittedIndex;
  }

  /** Returns the position through which no joiner needs batches. */
  long getOldestPinnedIndex() {
    return pinnedIndexes.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** All correct members hold the oldest uncommitted checkpoints, so their votes meet there. */
  private void voteForOldestUncommitted() {
    syncedRoots.tailMap(latestCommitted.index(), false).entrySet().stream()
        .limit(Budgets.CHECKPOINT_WINDOW)
        .filter(synced -> synced.getKey() > votedIndex)
        .forEachOrdered(
            synced -> {
              context
                  .getPorts()
                  .wormhole()
                  .send(
                      new WormholeCall.CheckpointVote(
                          new Checkpoint(synced.getKey(), synced.getValue())));
              votedIndex = synced.getKey();
            });
  }

  private void releaseObsolete() {
    for (long index :
        List.copyOf(
            syncedRoots.headMap(Math.min(olderCommittedIndex, getSyncedIndex())).keySet())) {
      boolean isPinned = pinnedIndexes.containsValue(index);
      if (!isPinned || (mayReleasePinned && isOverDiskBudget())) {
        mayReleasePinned &= !isPinned; // Its joiner restarts from a newer checkpoint.
        syncedRoots.remove(index);
        store.releaseCheckpoint(index);
      }
    }
  }
}
