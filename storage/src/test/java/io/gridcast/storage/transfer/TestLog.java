package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.lsm.CompactionRecord;
import io.gridcast.wormhole.api.Checkpoint;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A group's log of writes, checkpoints and compaction records, which LSM stores follow at their own
 * pace. It checks their reads against a model, and that their roots and records are equal.
 */
final class TestLog {
  private final TestCluster cluster;
  private final StateModel model;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Long, Digest> roots = new HashMap<>();
  private final Map<Digest, byte[]> records = new HashMap<>();
  private final Set<Digest> committedSteps = new HashSet<>();

  private record Entry(
      Consumer<TestCluster.Replica> action, boolean isCheckpoint, StateModel expected) {}

  /** One incarnation, and how far it has applied the log. */
  final class Follower {
    final TestCluster.Replica replica;
    final ShardStore shard;
    final StateStore store;
    final NavigableMap<Long, Checkpoint> syncedCheckpoints = new TreeMap<>();

    /** The newest record that this follower would vote for, or null. */
    byte[] record;

    boolean isRestored;
    private int appliedCount;

    private Follower(TestCluster.Replica replica, Checkpoint restored) {
      this.replica = replica;
      shard = replica.shard;
      store = replica.store;
      appliedCount = (int) restored.index();
      syncedCheckpoints.put(restored.index(), restored);
    }

    Checkpoint getNewestCheckpoint() {
      return syncedCheckpoints.lastEntry().getValue();
    }

    /**
     * Collects results, applies up to {@code maxCount} entries, and returns whether none is left.
     */
    boolean applyEntries(int maxCount) {
      isRestored = shard.isRestored();
      if (!isRestored) {
        return false;
      }
      collectResults();
      for (int count = 0; count < maxCount && appliedCount < entries.size(); count++) {
        Entry entry = entries.get(appliedCount);
        if (entry.isCheckpoint && !store.canStartCheckpoint()) {
          break;
        }
        entry.action.accept(replica);
        appliedCount++;
        entry.expected.assertRandomReadsMatch(store);
      }
      return appliedCount == entries.size();
    }

    void releaseCheckpointsBelow(long index) {
      Set<Long> obsolete =
          syncedCheckpoints.headMap(Math.min(index, syncedCheckpoints.lastKey())).keySet();
      obsolete.forEach(shard::releaseCheckpoint);
      obsolete.clear();
    }

    /** Applies the log, which must end in a checkpoint, and keeps only that checkpoint. */
    Checkpoint syncLastCheckpoint() {
      cluster.runUntil(
          () -> applyEntries(Integer.MAX_VALUE) && syncedCheckpoints.lastKey() == entries.size());
      releaseCheckpointsBelow(entries.size());
      return getNewestCheckpoint();
    }

    private void collectResults() {
      for (Checkpoint synced; (synced = shard.pollSyncedCheckpoint()) != null; ) {
        assertThat(synced.index()).isGreaterThan(syncedCheckpoints.lastKey());
        roots.putIfAbsent(synced.index(), synced.root());
        assertThat(synced.root()).isEqualTo(roots.get(synced.index()));
        syncedCheckpoints.put(synced.index(), synced);
      }
      byte[] polled = store.pollCompactionRecord();
      if (polled != null) {
        record = polled;
        records.putIfAbsent(getStepId(record), record);
        assertThat(record).isEqualTo(records.get(getStepId(record)));
      }
    }
  }

  TestLog(TestCluster cluster, int keyCount) {
    this.cluster = cluster;
    model = new StateModel(cluster.random, keyCount);
  }

  StateModel getModel() {
    return model;
  }

  int getCommittedStepCount() {
    return committedSteps.size();
  }

  Follower startFollower(int slot, MemoryDisk disk, Disk predecessorDisk, Checkpoint checkpoint) {
    return new Follower(cluster.startReplica(slot, disk, predecessorDisk, checkpoint), checkpoint);
  }

  Follower startEmptyFollower(int slot) {
    return startFollower(slot, new MemoryDisk(), null, Checkpoint.INITIAL);
  }

  /** Appends the puts and deletions that {@code writer} makes on the model and a store. */
  void appendWrites(BiConsumer<StateModel, StateStore> writer) {
    List<Consumer<StateStore>> writes = new ArrayList<>();
    InvocationHandler recorder =
        (proxy, method, arguments) ->
            writes.add(
                method.getName().equals("put")
                    ? store -> store.put((byte[]) arguments[0], (byte[]) arguments[1])
                    : store -> store.delete((byte[]) arguments[0]));
    Class<?>[] interfaces = {StateStore.class};
    writer.accept(
        model,
        (StateStore) Proxy.newProxyInstance(getClass().getClassLoader(), interfaces, recorder));
    appendEntry(replica -> writes.forEach(write -> write.accept(replica.store)), false);
  }

  void appendCheckpoint() {
    long index = entries.size() + 1L;
    appendEntry(
        replica -> {
          replica.startCheckpoint(index);
          replica.shard.setCommittedCheckpointIndex(index);
        },
        true);
  }

  void appendRecord(byte[] record) {
    committedSteps.add(getStepId(record));
    appendEntry(replica -> replica.store.applyCompactionRecord(record), false);
  }

  /** Commits the steps that {@code leader} computes until none is open, and then a checkpoint. */
  Checkpoint finishCompaction(Follower leader) {
    while (true) {
      appendCheckpoint();
      Checkpoint checkpoint = leader.syncLastCheckpoint();
      cluster.runFor(TestCluster.SECOND / 10);
      leader.applyEntries(0);
      if (leader.record == null) {
        return checkpoint;
      }
      appendRecord(leader.record);
      leader.record = null;
    }
  }

  private void appendEntry(Consumer<TestCluster.Replica> action, boolean isCheckpoint) {
    entries.add(new Entry(action, isCheckpoint, model.copyModel()));
  }

  private static Digest getStepId(byte[] record) {
    return Decoder.decode(record, CompactionRecord::readFrom).stepId();
  }
}
