package io.gridcast.wormhole.admin;

import io.gridcast.wormhole.Image;

/**
 * One request on the admin socket. Fields that its operation does not use are zero.
 *
 * @param slot for {@code REPLACE_DIRECTORY}, an endpoint of this host's slot
 * @param force whether a rebuild that would cost the quorum waits instead of being refused, a
 *     rollout continues after a failure, or a recovery may lose data
 * @param image with the manifest, which the caller has read from the verified image
 */
public record AdminRequest(
    Operation operation, int shard, int slot, boolean force, Image image, long bytesPerSecond) {

  /** The methods of {@code AdminClient}. */
  public enum Operation {
    GET_STATUS,
    ORDER_REBUILD,
    PIN_IMAGE,
    FORCE_COLD_START,
    ORDER_REPLAY,
    SET_TRANSFER_RATE,
    RECOVER_SHARD,
    REPLACE_DIRECTORY,
    RELOAD_KEYS
  }
}
