package io.gridcast.storage;

import io.gridcast.base.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Exports one group's checkpoints, and adopts a foreign manifest. For the ordering thread. */
public interface TransferStore {
  /** Replaces all grants. A checkpoint must be named before it is released. */
  void setGrants(List<TransferGrant> grants);

  /**
   * Permits the deletion of the group's complete files that the restored checkpoint does not list.
   * An earlier incarnation may have voted for their adoption, which a later entry commits.
   */
  void releaseUnknownFiles();

  /** Fetches and retains the files of {@code root}, in place of the last call's. Null is none. */
  void stageManifest(@Nullable Digest root);

  /**
   * Returns the size of the staged files that are not yet verified and synced, or {@code
   * Long.MAX_VALUE} if that is unknown.
   */
  long getUnstagedBytes();

  /**
   * Returns whether {@link #finishAdoption} may follow. From the first call until then, the group
   * must get no write, checkpoint, record or other staged manifest.
   */
  boolean prepareAdoption();

  /** Replaces all rows with those of the staged manifest. */
  void finishAdoption();
}
