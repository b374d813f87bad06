package io.gridcast.wormhole;

import io.gridcast.wormhole.api.Digest;

/**
 * The order to start one incarnation.
 *
 * @param wipeId 0 to keep the data directory. Otherwise the replica starts on an empty one, and the
 *     present one becomes the previous directory. If the previous directory already stems from this
 *     {@code wipeId} it is kept instead, because no member has used the present one.
 * @param image the digest of the image to verify and run
 */
public record ReplicaLaunch(int group, long incarnation, long wipeId, Digest image) {}
