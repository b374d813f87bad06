package io.gridcast.wormhole.admin;

import io.gridcast.wormhole.Image;

/**
 * One request on the admin socket. Fields that its operation does not use are zero.
 *
 * @param force whether a rebuild that would cost the quorum waits instead of being refused, a
 *     rollout continues after a failure, a recovery may lose data, or the host is fenced
 * @param image with the manifest, which the caller has read from the verified image
 */
public record AdminRequest(Operation operation, int shard, int slot, boolean force, Image image) {

  /** The methods of {@code AdminClient}. */
  public enum Operation {
    GET_STATUS,
    ORDER_REBUILD,
    PIN_IMAGE,
    FORCE_COLD_START,
    ORDER_REPLAY,
    SET_FENCE,
    RECOVER_SHARD,
    RELOAD_KEYS
  }
}
