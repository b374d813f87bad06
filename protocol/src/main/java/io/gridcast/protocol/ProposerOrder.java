package io.gridcast.protocol;

import io.gridcast.api.ClientId;
import io.gridcast.wormhole.api.Thresholds;

/**
 * The order in which the slots propose a client's requests. It rotates by group and client, which
 * spreads the signature checks, and gives a hostile member a seventh of the clients.
 */
public final class ProposerOrder {
  private ProposerOrder() {}

  /** Returns the slot that has {@code rank}, counted from 0. */
  public static int getSlot(int group, ClientId client, int rank) {
    return Math.floorMod((long) group + client.index() + rank, Thresholds.SLOT_COUNT);
  }

  public static int getSlot(Request request, int rank) {
    return getSlot(request.credential().group(), request.getClient(), rank);
  }
}
