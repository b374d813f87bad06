package io.gridcast.storage;

import io.gridcast.wormhole.api.VerificationKey;

/**
 * Lets an administrator's {@code key} read one group's files, and supply those that it lacks.
 *
 * @param checkpointIndex the synced checkpoint to retain and report, or {@link #NO_CHECKPOINT}
 * @param indexOffset a group index minus the shard's
 */
public record TransferGrant(
    VerificationKey key, long transferId, long checkpointIndex, long indexOffset) {
  public static final long NO_CHECKPOINT = -1;
}
