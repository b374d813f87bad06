package io.gridcast.replica.delivery;

import io.gridcast.base.Digest;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.storage.ShardStore;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/** Tracks this replica's checkpoints against the committed ones: which to vote for and to keep. */
public final class Checkpoints {

  /**
   * With a quarter of the state, what old checkpoints may take. A host admits twice the state and 2
   * GiB.
   */
  private static final long JOINER_RESERVE_BYTES = 256 << 20;

  private final ReplicaContext context;
  private final ShardStore store;
  private final LongConsumer verificationListener;

  /** The checkpoints that the store holds. */
  private final TreeMap<Long, Digest> syncedRoots = new TreeMap<>();

  /** The started checkpoints that have not been compared with a committed root. */
  private final TreeSet<Long> startedIndexes = new TreeSet<>();

  private long committedIndex;
  private long olderCommittedIndex;
  private long verifiedIndex;
  private long votedIndex;

  /** The view in which {@link #advance} last ran, or -1 if its input has changed since. */
  private long advancedViewNumber = -1;

  /** Committed roots that this replica has not yet computed. */
  private final TreeMap<Long, Digest> expectedRoots = new TreeMap<>();

  /**
   * {@code verificationListener} gets each committed index whose root this replica has computed.
   */
  public Checkpoints(
      ReplicaContext context, Checkpoint restored, LongConsumer verificationListener) {
    this.verificationListener = verificationListener;
    this.context = context;
    this.store = context.getPorts().shardStore();
    startFrom(restored);
  }

  /** Takes the checkpoint that the store restores, before any entry is applied. */
  void startFrom(Checkpoint restored) {
    committedIndex = restored.index();
    olderCommittedIndex = restored.index();
    verifiedIndex = restored.index();
    expectedRoots.clear();
    syncedRoots.clear();
    syncedRoots.put(restored.index(), restored.root());
  }

  void onCommitted(Checkpoint checkpoint) {
    if (checkpoint.index() <= committedIndex) {
      return; // The entry that committed the restored checkpoint, or an earlier one.
    }
    olderCommittedIndex = committedIndex;
    committedIndex = checkpoint.index();

    advancedViewNumber = -1;
    expectedRoots.put(checkpoint.index(), checkpoint.root());
  }

  /**
   * Returns whether another checkpoint fits. A joiner cannot vote, so it does not wait for commits:
   * after a power failure there would be nobody to make them.
   */
  boolean canStart() {
    return !context.isMember() || countUncommitted() < Budgets.CHECKPOINT_WINDOW;
  }

  /** Half of the window stays free for the checkpoints that the log makes due by itself. */
  boolean hasSpareCheckpoint() {
    return countUncommitted() < Budgets.CHECKPOINT_WINDOW / 2;
  }

  void start(long index, byte[] metadata) {
    store.startCheckpoint(index, metadata);
    startedIndexes.add(index);
  }

  private int countUncommitted() {
    return startedIndexes.tailSet(committedIndex, false).size();
  }

  /** Collects synced checkpoints, checks them against the committed roots, votes and releases. */
  void advance() {
    for (Checkpoint synced; (synced = store.pollSyncedCheckpoint()) != null; ) {

      syncedRoots.put(synced.index(), synced.root());
      advancedViewNumber = -1;
    }
    if (advancedViewNumber != context.getView().number()) {
      advancedViewNumber = context.getView().number();
      processChanges();
    }
  }

  private void processChanges() {
    store.setCommittedCheckpointIndex(committedIndex);
    while (!expectedRoots.isEmpty() && expectedRoots.firstKey() <= getSyncedIndex()) {
      Map.Entry<Long, Digest> expected = expectedRoots.pollFirstEntry();
      Digest root = syncedRoots.get(expected.getKey());
      boolean isSkipped = root == null && startedIndexes.contains(expected.getKey());
      startedIndexes.headSet(expected.getKey(), true).clear();
      if (isSkipped) {
        continue; // The next root covers the whole history.
      }
      if (!expected.getValue().equals(root)) {
        String location = "indexes=%s..%s".formatted(verifiedIndex + 1, expected.getKey());
        context.getPorts().wormhole().send(new WormholeCall.FailureReport(true, location));
        throw new DivergedStateException(
            context.getSettings().shard(), location, root, expected.getValue());
      }
      verifiedIndex = expected.getKey();
      verificationListener.accept(verifiedIndex);
    }

    if (context.isMember() && getSyncedIndex() > Math.max(votedIndex, committedIndex)) {
      voteForOldestUncommitted();
    }
    if (syncedRoots.size() > 2
        && syncedRoots.firstKey() < olderCommittedIndex
        && !keepsOldCheckpoints()) {
      releaseObsolete();
    }
  }

  long getSyncedIndex() {
    return syncedRoots.lastKey();
  }

  long getOlderCommittedIndex() {
    return olderCommittedIndex;
  }

  /** All correct members hold the oldest uncommitted checkpoints, so their votes meet there. */
  private void voteForOldestUncommitted() {
    syncedRoots.tailMap(committedIndex, false).entrySet().stream()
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

  /** A joiner may still be fetching one. Their files and their number are bounded. */
  private boolean keepsOldCheckpoints() {
    long stateBytes = store.getStatistics().stateBytes();
    return context.isMember()
        && !context.getView().listJoiners().isEmpty()
        && syncedRoots.headMap(committedIndex).size() <= 2 * RestoreMovePolicy.MAX_MOVE_INTERVAL
        && store.getRetainedBytes() <= stateBytes + stateBytes / 4 + JOINER_RESERVE_BYTES;
  }

  private void releaseObsolete() {
    for (long index :
        List.copyOf(
            syncedRoots.headMap(Math.min(olderCommittedIndex, getSyncedIndex())).keySet())) {
      syncedRoots.remove(index);
      store.releaseCheckpoint(index);
    }
  }
}
