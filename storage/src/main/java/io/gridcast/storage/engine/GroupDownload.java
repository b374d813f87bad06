package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.FileCatalog;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Imports a group's manifest into a directory that no replica uses. It deletes no complete file.
 */
public final class GroupDownload implements ImportTarget {
  private final ManagedCatalog files;
  private @Nullable StagedManifest staged;
  private Set<Digest> missingFiles = Set.of();
  private boolean hasChanged;

  public GroupDownload(EngineContext context, int group) {
    Executor actions =
        action ->
            context
                .transferThread()
                .execute(
                    () -> {
                      hasChanged = true;
                      action.run();
                    });
    files = new ManagedCatalog(context, new FileCatalog(context.packs(), group), actions);
  }

  /** Replaces the earlier root, whose complete files are not fetched again. */
  public StagedManifest setRoot(Digest root) {
    hasChanged = true;
    staged = new StagedManifest(root);
    return staged;
  }

  /** Returns whether {@link #getMissingFiles} may have changed. */
  public boolean pollChanges() {
    if (!hasChanged || staged == null) {
      return false;
    }
    hasChanged = false;
    missingFiles = staged.updateMissingFiles(files.getCatalog());
    return true;
  }

  @Override
  public ManagedCatalog getFiles() {
    return files;
  }

  @Override
  public boolean isRestoring() {
    return true;
  }

  @Override
  public Set<Digest> getMissingFiles() {
    return missingFiles;
  }
}
