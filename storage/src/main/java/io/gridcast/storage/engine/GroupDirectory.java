package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Adds and deletes one group's files for the transfer thread, which never waits for the disk. */
public final class GroupDirectory {
  private final EngineContext context;
  private final FileCatalog catalog;
  private final Executor groupActions;
  private int openPublicationCount;
  private int openImportCount;

  GroupDirectory(EngineContext context, int group, Executor groupActions) {
    this.context = context;
    this.groupActions = groupActions;
    catalog = new FileCatalog(context.disk(), group, context.options());
  }

  public FileCatalog getCatalog() {
    return catalog;
  }

  /** A worker runs {@code work}. Once its files are in the catalog, this thread runs the action. */
  public void publishFiles(Supplier<List<BlockFile>> work, Runnable onPublished) {
    openPublicationCount++;
    context
        .publisher()
        .submitJob(
            catalog,
            work,
            () ->
                groupActions.execute(
                    () -> {
                      openPublicationCount--;
                      onPublished.run();
                    }));
  }

  public void beginImport() {
    openImportCount++;
  }

  /** Records that an import's file has been published or deleted. */
  public void endImport() {
    groupActions.execute(() -> openImportCount--);
  }

  boolean hasOpenImports() {
    return openImportCount > 0;
  }

  /**
   * Deletes the files that are not retained. It does nothing during a publication, whose files are
   * in the catalog, and may have been before, but are not yet retained by anything.
   */
  void collectGarbage(Supplier<Set<Digest>> retainedFiles) {
    if (openPublicationCount > 0) {
      return;
    }
    Set<Digest> garbage = new LinkedHashSet<>(catalog.listDigests());
    garbage.removeAll(retainedFiles.get());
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
    context.publisher().submitJob(catalog, deletion, () -> {});
  }
}
