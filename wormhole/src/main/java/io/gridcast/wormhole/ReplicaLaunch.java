package io.gridcast.wormhole;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.config.ReplicaEndpoint;

/**
 * The order to start one incarnation. A shard has one directory and at most one process on each
 * endpoint.
 *
 * @param wipesDirectory whether the endpoint's directory is first replaced by an empty one
 * @param readsKeptDirectory whether the replica gets the other endpoint's directory, read-only, if
 *     it exists. Its predecessor may still run there.
 * @param image the digest of the image to verify and run
 */
public record ReplicaLaunch(
    int shard,
    long incarnation,
    int endpoint,
    boolean wipesDirectory,
    boolean readsKeptDirectory,
    Digest image) {
  public ReplicaEndpoint getEndpoint() {
    return new ReplicaEndpoint(shard, endpoint);
  }
}
