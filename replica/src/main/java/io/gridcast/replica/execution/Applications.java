package io.gridcast.replica.execution;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.replica.execution.verified.Worker;
import org.jspecify.annotations.Nullable;

/** The application versions of a replica's image. */
public interface Applications {
  /**
   * Returns the state machine of a version that runs directly on the ordering thread, or null if
   * the version is verified. The mode decides results, so it must depend on the jar alone. Throws
   * if the image lacks {@code version}, which ends the incarnation.
   */
  @Nullable StateMachine findDirectApplication(int group, Digest version);

  /** See {@link io.gridcast.worker.CodeVersion}. */
  default Digest getCodeVersion(Digest version) {
    return version;
  }

  /** Returns what a backup and a move record for a direct or an extended {@code version}. */
  default Digest getGridDigest(Digest version) {
    return StateSummary.GRID_APPLICATION;
  }

  /** Returns whether the direct application of {@code version} defers some calls to a worker. */
  default boolean isExtended(Digest version) {
    return false;
  }

  /**
   * Starts a worker of a verified version for {@code group} alone, and returns without waiting for
   * it to load. An extended version's worker is shared, and is the group's until its release.
   */
  default Worker startWorker(int group, Digest version, Worker.Listener listener) {
    throw new IllegalStateException("version=" + version + " is direct, and has no worker");
  }
}
