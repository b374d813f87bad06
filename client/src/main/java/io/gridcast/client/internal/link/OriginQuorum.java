package io.gridcast.client.internal.link;

import io.gridcast.protocol.GroupOrigin;
import io.gridcast.wormhole.api.Thresholds;
import org.jspecify.annotations.Nullable;

/** Counts the copies of the group's origin, of which each member sends one on each link. */
final class OriginQuorum {
  private OriginQuorum() {}

  /** Returns the slots whose links have carried {@code origin}. */
  static int getMatchingMask(ReplicaLink[] links, @Nullable GroupOrigin origin) {
    int mask = 0;
    for (int slot = 0; origin != null && slot < links.length; slot++) {
      mask |= origin.equals(links[slot].findOrigin()) ? 1 << slot : 0;
    }
    return mask;
  }

  /** Returns the latest origin on which 3 slots of {@code memberMask} agree, or null. */
  static @Nullable GroupOrigin findAgreedOrigin(ReplicaLink[] links, int memberMask) {
    GroupOrigin agreed = null;
    for (ReplicaLink link : links) {
      GroupOrigin origin = link.findOrigin();
      if (origin != null
          && (agreed == null || origin.isLaterThan(agreed))
          && Integer.bitCount(getMatchingMask(links, origin) & memberMask)
              >= Thresholds.MATCHING_COPIES) {
        agreed = origin;
      }
    }
    return agreed;
  }
}
