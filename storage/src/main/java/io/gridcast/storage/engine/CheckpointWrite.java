package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.lsm.RunWriter;
import io.gridcast.storage.memtable.Memtable;
import io.gridcast.storage.table.TableInfo;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.ArrayList;
import java.util.List;

/** Writes a group's memtable and its next manifest. An unchanged group writes nothing. */
final class CheckpointWrite {
  private final long index;
  private final Memtable memtable;
  private final long liveBytes;
  private final ManagedCatalog files;
  private final ManifestHistory history;
  private final Runnable onFinished;
  private final Manifest baseManifest;
  private final Manifest previousManifest;
  private Digest root;
  private List<TableInfo> tables = List.of();

  /** {@code history} must get no other checkpoint or record until {@code onFinished} runs. */
  CheckpointWrite(
      long index,
      Memtable memtable,
      long liveBytes,
      ManagedCatalog files,
      ManifestHistory history,
      Runnable onFinished) {
    this.index = index;
    this.memtable = memtable;
    this.liveBytes = liveBytes;
    this.files = files;
    this.history = history;
    this.onFinished = onFinished;
    baseManifest = history.getNewestManifest();
    previousManifest = history.getNewestCheckpoint().manifest();
    root = history.getNewestCheckpoint().checkpoint().root();
  }

  long getIndex() {
    return index;
  }

  /** Returns the group's root to later jobs of the publisher, and once the job has finished. */
  Digest getRoot() {
    return root;
  }

  FilePublisher.Job createJob(Runnable onPublished) {
    return files.createJob(
        this::writeFiles,
        () -> {
          history.addCheckpoint(new Checkpoint(index, root), tables, liveBytes);
          onFinished.run();
          onPublished.run();
        });
  }

  private List<BlockFile> writeFiles() {
    FileCatalog catalog = files.getCatalog();
    List<BlockFile> newFiles = new ArrayList<>();
    tables = RunWriter.writeMemtable(catalog, memtable, newFiles);
    Manifest manifest = baseManifest.addCheckpoint(tables, liveBytes, catalog.getOptions());
    if (!manifest.equals(previousManifest)) {
      root = manifest.writeFile(catalog, newFiles);
    }
    return newFiles;
  }
}
