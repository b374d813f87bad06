package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import java.util.Set;

/** A catalog that lacks files: a group's, or that of the shard's manifests. */
public interface ImportTarget {
  ManagedCatalog getFiles();

  /** Returns whether local directories may hold missing files. Nothing is deleted until then. */
  boolean isRestoring();

  Set<Digest> getMissingFiles();

  /** Records a file that the own directory did not hold. */
  default void onFileFetched(Digest digest) {}

  /** Records that the peers lack one of the missing files. */
  default void onFileUnsupplied() {}
}
