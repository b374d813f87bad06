package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.CompactionRecord;
import io.gridcast.storage.lsm.CompactionStep;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.table.TableInfo;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's manifests and checkpoints that still matter. The newest manifest follows the log at
 * once. Reads use an older one while the output of a committed step is missing: compaction changes
 * no value, so with the later checkpoints' runs added it has the same content.
 */
final class ManifestHistory {
  private final FileCatalog catalog;

  /** From the readable manifest to the newest. Each follows the previous by one record. */
  private final List<Manifest> manifests = new ArrayList<>();

  /** The steps between the entries of {@code manifests}. */
  private final List<CommittedStep> steps = new ArrayList<>();

  private final List<RetainedCheckpoint> unsyncedCheckpoints = new ArrayList<>();
  private final Map<Long, RetainedCheckpoint> syncedCheckpoints = new HashMap<>();
  private RetainedCheckpoint newestCheckpoint;
  private long recordCount;
  private long committedIndex;

  record CommittedStep(CompactionStep step, CompactionRecord record) {}

  /** A checkpoint, and the number of records that were applied before it. */
  record RetainedCheckpoint(Checkpoint checkpoint, Manifest manifest, long recordCount) {}

  ManifestHistory(FileCatalog catalog, Checkpoint restored, Manifest manifest) {
    this.catalog = catalog;
    manifests.add(manifest);
    newestCheckpoint = new RetainedCheckpoint(restored, manifest, 0);
    syncedCheckpoints.put(restored.index(), newestCheckpoint);
  }

  Manifest getNewestManifest() {
    return manifests.get(manifests.size() - 1);
  }

  Manifest getReadableManifest() {
    return manifests.get(0);
  }

  RetainedCheckpoint getNewestCheckpoint() {
    return newestCheckpoint;
  }

  void addCheckpoint(Checkpoint checkpoint, List<TableInfo> tables, long liveBytes) {
    manifests.replaceAll(
        manifest -> manifest.addCheckpoint(tables, liveBytes, catalog.getOptions()));
    newestCheckpoint = new RetainedCheckpoint(checkpoint, getNewestManifest(), recordCount);
    unsyncedCheckpoints.add(newestCheckpoint);
  }

  void applyRecord(CompactionRecord record) {
    CompactionStep step = getNewestManifest().getOpenStep();
    if (step != null && step.id().equals(record.stepId())) {
      manifests.add(getNewestManifest().applyRecord(record, catalog.getOptions()));
      steps.add(new CommittedStep(step, record));
      recordCount++;
    }
  }

  /** Continues from a foreign manifest, unless a step or a checkpoint is incomplete. */
  boolean tryReplaceManifest(Manifest manifest) {
    if (!steps.isEmpty() || !unsyncedCheckpoints.isEmpty()) {
      return false;
    }
    manifests.set(0, manifest);
    return true;
  }

  @Nullable RetainedCheckpoint findSyncedCheckpoint(long index) {
    return syncedCheckpoints.get(index);
  }

  void setCommittedIndex(long index) {
    committedIndex = index;
  }

  void releaseCheckpoint(long index) {
    syncedCheckpoints.remove(index);
  }

  boolean isSynced(long index) {
    return syncedCheckpoints.containsKey(index);
  }

  /** Returns whether the checkpoint at {@code index} is written, and waits for a step's output. */
  boolean isUnsynced(long index) {
    return unsyncedCheckpoints.stream().anyMatch(retained -> retained.checkpoint.index() == index);
  }

  /**
   * Marks the checkpoints whose last file has arrived. Older incomplete ones are dropped, so that a
   * replica that lags does not rebuild files that the group has already merged again. The committed
   * checkpoint and later ones are never dropped: a restart needs the first, and members that
   * dropped different ones of the others might have no checkpoint in common to vote for.
   */
  void markSyncedCheckpoints() {
    for (RetainedCheckpoint retained : List.copyOf(unsyncedCheckpoints)) {
      if (catalog.hasAllFiles(retained.manifest.listFiles())) {
        long index = retained.checkpoint.index();
        unsyncedCheckpoints.removeIf(older -> older.checkpoint.index() <= index);
        syncedCheckpoints.put(index, retained);
      } else if (retained.checkpoint.index() >= committedIndex) {
        break;
      }
    }
  }

  /**
   * Makes the newest complete manifest the readable one. It does not pass an unsynced checkpoint:
   * if no peer has that one's files, they can be computed only from the manifests before it.
   */
  void advanceReadableManifest() {
    long blockedCount =
        unsyncedCheckpoints.isEmpty() ? 0 : recordCount - unsyncedCheckpoints.get(0).recordCount;
    for (int index = steps.size() - (int) blockedCount; index > 0; index--) {
      if (catalog.hasAllFiles(manifests.get(index).listFiles())) {
        manifests.subList(0, index).clear();
        steps.subList(0, index).clear();
        return;
      }
    }
  }

  /** Returns the committed steps whose output is missing. All inputs of the first are stored. */
  List<CommittedStep> listIncompleteSteps() {
    return steps.stream()
        .filter(committed -> !catalog.hasAllFiles(committed.record.listOutputFiles()))
        .toList();
  }

  /** Returns the files that the newest manifest and the unsynced checkpoints lack. */
  Set<Digest> listMissingFiles() {
    Set<Digest> files = new LinkedHashSet<>(getNewestManifest().listFiles());
    unsyncedCheckpoints.forEach(retained -> files.addAll(retained.manifest.listFiles()));
    files.removeIf(catalog::hasFile);
    return files;
  }

  void addRetainedFiles(Set<Digest> files) {
    manifests.forEach(manifest -> files.addAll(manifest.listFiles()));
    // The next checkpoint reuses the newest one's root if the group has not changed.
    Stream.of(unsyncedCheckpoints, syncedCheckpoints.values(), List.of(newestCheckpoint))
        .flatMap(Collection::stream)
        .forEach(
            retained -> {
              files.add(retained.checkpoint.root());
              files.addAll(retained.manifest.listFiles());
            });
  }
}
