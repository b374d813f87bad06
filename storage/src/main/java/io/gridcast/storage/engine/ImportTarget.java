package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.Set;

/** A catalog that lacks files: a group's, or that of the shard's manifests. */
public interface ImportTarget {
  ManagedCatalog getFiles();

  /** Returns whether local directories may hold missing files. Nothing is deleted until then. */
  boolean isRestoring();

  Set<Digest> getMissingFiles();

  /** Returns whether the file belongs to a manifest that the group may adopt, or just has. */
  default boolean isStaged(Digest file) {
    return false;
  }

  /** Returns whether the administrator with {@code key} may read the files. */
  default boolean hasGrant(VerificationKey key) {
    return false;
  }

  /** Records a file that the own directory did not hold. */
  default void onFileFetched(Digest digest) {}

  /** Records that the peers lack one of the missing files. */
  default void onFileUnsupplied() {}
}
