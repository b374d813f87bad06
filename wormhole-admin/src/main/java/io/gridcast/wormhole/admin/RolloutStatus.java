package io.gridcast.wormhole.admin;

import io.gridcast.base.Digest;

/**
 * The cell's image.
 *
 * @param pinnedImage the image that rebuilds install
 * @param application the application version that the pinned image activates
 * @param halted whether a failure has stopped the rollout, until the next pin
 * @param pinCount how many pins have been proposed
 * @param pinPending whether the hosts are still checking the last of them
 * @param refusal why the last decided pin was refused, or empty
 */
public record RolloutStatus(
    Digest pinnedImage,
    Digest application,
    boolean halted,
    long pinCount,
    boolean pinPending,
    String refusal) {}
