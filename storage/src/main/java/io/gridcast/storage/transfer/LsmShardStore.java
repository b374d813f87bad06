package io.gridcast.storage.transfer;

import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.TransferStore;
import io.gridcast.storage.ViewLease;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.engine.GroupEngine;
import io.gridcast.storage.engine.LsmStateStore;
import io.gridcast.storage.engine.ShardEngine;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The ordering thread's half of an {@link LsmService}. */
final class LsmShardStore implements ShardStore {
  private final TransferContext context;
  private final ShardEngine engine;
  private final TransferServer server;
  private final FileImporter importer;
  private final DeferredVerifier deferredVerifier;
  private final Map<Integer, LsmStateStore> stores = new TreeMap<>();
  private final TreeSet<Integer> compactedGroups = new TreeSet<>();
  private long viewNumber = View.INITIAL.number();
  private @Nullable Checkpoint restoreTarget;
  private @Nullable ShardManifest restoredManifest;
  private long lastStartedIndex;
  private long newestSyncedIndex;

  LsmShardStore(
      TransferContext context,
      ShardEngine engine,
      TransferServer server,
      FileImporter importer,
      DeferredVerifier deferredVerifier) {
    this.deferredVerifier = deferredVerifier;
    this.context = context;
    this.engine = engine;
    this.server = server;
    this.importer = importer;
    engine.listGroups().forEach(this::openStore);
  }

  private LsmStateStore openStore(GroupEngine group) {
    return stores.computeIfAbsent(
        group.getGroup(), unused -> new LsmStateStore(group, context.ports().seed()));
  }

  @Override
  public void addGroup(int group) {
    if (!stores.containsKey(group)) {
      Objects.requireNonNull(restoredManifest, "the state is not restored");
      openStore(engine.addLiveGroup(group, lastStartedIndex)).openEmptyRows(lastStartedIndex);
    }
  }

  @Override
  public List<Integer> listGroups() {
    return List.copyOf(stores.keySet());
  }

  @Override
  public StateStore getGroupStore(int group) {
    return Objects.requireNonNull(
        stores.get(group), () -> "group=" + group + " is not stored here");
  }

  @Override
  public TransferStore getTransferStore(int group) {
    return Objects.requireNonNull(stores.get(group)).getTransferStore();
  }

  @Override
  public void updateView(View view) {
    if (view.number() < viewNumber) {
      return; // A joiner replays views that are older than the one that welcomed it.
    }
    viewNumber = view.number();
    context
        .mailbox()
        .postAction(
            nowNanos -> {
              server.updateView(view);
              importer.updateView(view, nowNanos);
            });
  }

  @Override
  public void updateLease(ViewLease lease) {
    context.mailbox().postAction(nowNanos -> server.updateLease(lease));
  }

  @Override
  public long getRequiredLeaseStartNanos() {
    return context.counters().requiredLeaseStartNanos;
  }

  @Override
  public void startRestore(Checkpoint checkpoint) {
    if (restoredManifest != null) {
      throw new IllegalStateException(
          "a restored state cannot restore index=" + checkpoint.index());
    }
    restoreTarget = checkpoint;
    lastStartedIndex = checkpoint.index();
    newestSyncedIndex = checkpoint.index();
    engine.setRestoreTarget(checkpoint);
  }

  @Override
  public boolean isRestored() {
    while (restoredManifest == null) {
      context.tasks().throwIfFailed();
      ShardEngine.RestoredShard restored = engine.pollRestoredShard();
      if (restored == null) {
        return false;
      }
      if (restored.checkpoint().equals(restoreTarget)) {
        restoredManifest = restored.manifest();
        engine.listGroups().forEach(this::openStore);
        stores.forEach(
            (group, store) -> store.openRows(lastStartedIndex, restored.getGroup(group)));
        engine.confirmRestore(restored);
      }
    }
    return true;
  }

  @Override
  public byte[] getRestoredMetadata() {
    return Objects.requireNonNull(restoredManifest, "the state is not restored").metadata();
  }

  @Override
  public boolean isRestoreBlocked() {
    return context.counters().isRestoreBlocked;
  }

  @Override
  public int pollFaultySlot() {
    return context.counters().pollFaultySlot();
  }

  @Override
  public void startCheckpoint(long index, byte[] metadata) {
    ShardManifest.checkMetadata(metadata);
    LsmStateStore.checkCheckpointIndex(index, isRestored(), lastStartedIndex);
    lastStartedIndex = index;
    engine.setMetadata(index, metadata);
  }

  @Override
  public void setCommittedCheckpointIndex(long index) {
    engine.setCommittedIndex(index);
  }

  @Override
  public @Nullable Checkpoint pollSyncedCheckpoint() {
    Checkpoint checkpoint = engine.pollSyncedCheckpoint();
    context.tasks().throwIfFailed();
    // Afterwards, so that the memtables of the checkpoint are freed.
    for (Integer group; (group = engine.pollReportingGroup()) != null; ) {
      if (Objects.requireNonNull(stores.get(group)).receiveReports()) {
        compactedGroups.add(group);
      }
    }
    if (checkpoint != null) {
      newestSyncedIndex = checkpoint.index();
    }
    return checkpoint;
  }

  @Override
  public int pollCompactedGroup() {
    return Objects.requireNonNullElse(compactedGroups.pollFirst(), -1);
  }

  @Override
  public void releaseCheckpoint(long index) {
    if (index >= newestSyncedIndex) {
      throw new IllegalStateException(
          "released index=" + index + " is not below newestSyncedIndex=" + newestSyncedIndex);
    }
    engine.releaseCheckpoint(index);
  }

  @Override
  public Statistics getStatistics() {
    long stateBytes = 0;
    long remainingBytes = deferredVerifier.getUnverifiedBytes();
    for (GroupEngine group : engine.listGroups()) {
      stateBytes += group.getStateBytes();
      remainingBytes += group.getRemainingBytes();
    }
    TransferCounters counters = context.counters();
    return new Statistics(
        stateBytes, counters.fetchedBytes.get(), remainingBytes, counters.rejectedCount.get());
  }

  @Override
  public long getRetainedBytes() {
    return engine.streamCatalogs().mapToLong(FileCatalog::getStoredBytes).sum();
  }
}
