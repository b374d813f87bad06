package io.gridcast.client.internal.link;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.VerificationKey;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The shard that holds a client's group, and the addresses at which the client dials it. */
public final class ShardRoute {
  /** No certificate names it. */
  public static final int NO_SHARD = -1;

  private final CellPlacement cell;
  private final Network network;
  private GroupDescriptor descriptor;
  private long placementVersion = Placement.NO_VERSION;
  private int shardId = NO_SHARD;

  private long waitEndNanos = Long.MIN_VALUE;

  public ShardRoute(GroupDescriptor descriptor, CellPlacement cell, Network network) {
    this.descriptor = descriptor;
    this.cell = cell;
    this.network = network;
  }

  Network getNetwork() {
    return network;
  }

  int getShardId() {
    return shardId;
  }

  List<VerificationKey> getWormholeKeys() {
    return descriptor.getCurrentWormholeKeys();
  }

  long getPlacementVersion() {
    return cell.getVersion();
  }

  /** See {@link CellPlacement#acceptPlacement}. */
  void acceptPlacement(Placement placement) {
    if (!placement.keys().includesAuthorities(descriptor.rotatedKeys())
        && placement.version() > cell.getVersion()) {
      throw new MalformedDataException(
          "placement with version="
              + placement.version()
              + " is signed by a replaced authority key");
    }
    cell.acceptPlacement(placement, descriptor.group());
  }

  /** Returns whether to dial nothing yet, since another group's links may bring the placement. */
  boolean isWaiting(long nowNanos) {
    long dialAtNanos = cell.reserveFirstDial(descriptor.group(), nowNanos);
    waitEndNanos = nowNanos < dialAtNanos ? dialAtNanos : Long.MIN_VALUE;
    return nowNanos < dialAtNanos;
  }

  /** Returns {@code Long.MIN_VALUE} unless the last {@link #isWaiting} was true. */
  long getWaitEndNanos() {
    return waitEndNanos;
  }

  boolean isCurrent() {
    return placementVersion == cell.getVersion();
  }

  /**
   * Follows the newest placement, and returns the slots whose addresses have changed. An address at
   * which the shard listens stays, since a firewall may admit no other.
   */
  int followPlacement() {
    Placement placement = Objects.requireNonNull(cell.findPlacement());
    placementVersion = placement.version();

    Placement.Shard shard = placement.findShardOfGroup(descriptor.group());
    if (shard == null) {
      return 0;
    }
    shardId = shard.id();
    List<InetSocketAddress> addresses = new ArrayList<>(descriptor.addresses());
    int changedMask = 0;
    for (int slot = 0; slot < addresses.size(); slot++) {
      if (!shard.equals(placement.findShardAt(slot, addresses.get(slot)))) {
        addresses.set(slot, placement.listAddresses(shard).get(slot));
        changedMask |= 1 << slot;
      }
    }
    descriptor =
        descriptor
            .withAddresses(addresses)
            .withRotatedKeys(descriptor.rotatedKeys().selectNewer(placement.keys()));
    network.setAddresses(descriptor.listEndpointAddresses());
    return changedMask;
  }
}
