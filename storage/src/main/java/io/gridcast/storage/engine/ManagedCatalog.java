package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Adds and deletes one catalog's files for the transfer thread, which never waits for the disk. */
public final class ManagedCatalog {
  private final EngineContext context;
  private final FileCatalog catalog;
  private final Executor ownerActions;
  private int openPublicationCount;
  private int openImportCount;
  private boolean keepsUnknownFiles;
  private boolean hasUnknownFiles;
  private Phase phase = Phase.RESTORING;

  private enum Phase {
    RESTORING,
    DELETING_UNKNOWN_FILES,
    READY
  }

  ManagedCatalog(EngineContext context, FileCatalog catalog, Executor ownerActions) {
    this.context = context;
    this.catalog = catalog;
    this.ownerActions = ownerActions;
  }

  public FileCatalog getCatalog() {
    return catalog;
  }

  /** A worker runs {@code work}. Once its files are in the catalog, this thread runs the action. */
  public void publishFiles(Supplier<List<BlockFile>> work, Runnable onPublished) {
    context.publisher().submitJobs(List.of(createJob(work, onPublished)));
  }

  /** Like {@link #publishFiles}, but the caller must submit the job. */
  FilePublisher.Job createJob(Supplier<List<BlockFile>> work, Runnable onPublished) {
    openPublicationCount++;
    Runnable completion =
        () -> {
          openPublicationCount--;
          onPublished.run();
        };
    return new FilePublisher.Job(catalog, work, () -> ownerActions.execute(completion));
  }

  /** Holds until {@link #releaseUnknownFiles}. It must precede the restore of any catalog. */
  void keepUnknownFiles() {
    keepsUnknownFiles = true;
    catalog.keepPackedFiles();
  }

  /** See {@link io.gridcast.storage.TransferStore#releaseUnknownFiles}. */
  void releaseUnknownFiles() {
    keepsUnknownFiles = false;
  }

  public void beginImport() {
    openImportCount++;
  }

  /** Records that an import's file has been published or deleted. */
  public void endImport() {
    ownerActions.execute(() -> openImportCount--);
  }

  /**
   * Deletes the files that the complete restore has not used, once the imports for its earlier
   * targets have been discarded. Until then an old file may be the last copy of its data. Returns
   * whether that has ended, so that new files may be written.
   */
  boolean tryFinishRestore() {
    boolean deletesIncomplete = phase == Phase.RESTORING;
    boolean deletesComplete = !keepsUnknownFiles;
    if (openImportCount == 0
        && (deletesIncomplete || (phase == Phase.READY && hasUnknownFiles && deletesComplete))) {
      phase = Phase.DELETING_UNKNOWN_FILES;
      hasUnknownFiles = !deletesComplete;
      publishFiles(
          () -> {
            catalog.deleteUnknownFiles(deletesComplete, deletesIncomplete);
            return List.of();
          },
          () -> phase = Phase.READY);
    }
    return phase == Phase.READY;
  }

  /**
   * Deletes the files that are not retained. It does nothing during a publication, whose files are
   * in the catalog, and may have been before, but are not yet retained by anything.
   */
  void collectGarbage(Predicate<Digest> isRetained) {
    if (openPublicationCount > 0) {
      return;
    }
    Set<Digest> garbage = new LinkedHashSet<>(catalog.listDigests());
    garbage.removeIf(isRetained);
    if (garbage.isEmpty()) {
      return;
    }
    List<BlockFile> files = garbage.stream().map(catalog::removeFile).toList();
    Supplier<List<BlockFile>> deletion =
        () -> {
          context.cache().removeFiles(garbage);
          files.forEach(catalog::deleteFile);
          return List.of();
        };
    context.publisher().submitJobs(List.of(new FilePublisher.Job(catalog, deletion, () -> {})));
  }
}
