package io.gridcast.client.internal.link;

import io.gridcast.protocol.GroupOrigin;
import io.gridcast.wormhole.api.Thresholds;
import org.jspecify.annotations.Nullable;

/**
 * Counts the copies of the group's origin, of which each member sends one on each link. Only a copy
 * with the leased {@code branchId} counts, so a client knows the branch of each entry that it sees.
 */
final class OriginQuorum {
  private OriginQuorum() {}

  /** Returns the slots whose links have carried {@code origin}. */
  static int getMatchingMask(ReplicaLink[] links, long branchId, @Nullable GroupOrigin origin) {
    int mask = 0;
    for (int slot = 0; origin != null && slot < links.length; slot++) {
      mask |= origin.equals(links[slot].findOrigin(branchId)) ? 1 << slot : 0;
    }
    return mask;
  }

  /** Returns the latest origin on which 3 slots of {@code memberMask} agree, or null. */
  static @Nullable GroupOrigin findAgreedOrigin(
      ReplicaLink[] links, long branchId, int memberMask) {
    GroupOrigin agreed = null;
    for (ReplicaLink link : links) {
      GroupOrigin origin = link.findOrigin(branchId);
      if (origin != null
          && (agreed == null || origin.isLaterThan(agreed))
          && Integer.bitCount(getMatchingMask(links, branchId, origin) & memberMask)
              >= Thresholds.MATCHING_COPIES) {
        agreed = origin;
      }
    }
    return agreed;
  }
}
