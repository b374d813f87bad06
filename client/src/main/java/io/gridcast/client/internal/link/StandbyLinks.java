package io.gridcast.client.internal.link;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * For each slot, the link to the endpoint that the client does not use. It is dialed while the slot
 * has a successor, so that the swap needs no handshake, and while the client <em>searches</em>:
 * with fewer than a quorum of active slots, its view may name the wrong endpoints.
 */
final class StandbyLinks {
  private final ReplicaLink[] links = new ReplicaLink[Thresholds.SLOT_COUNT];
  private View view = View.INITIAL;
  private boolean isSearching = true;
  private int requiredMask = (1 << Thresholds.SLOT_COUNT) - 1;

  StandbyLinks(List<VerificationKey> hostKeys, RandomGenerator random, RedialLimiter limiter) {
    Arrays.setAll(links, slot -> new ReplicaLink(1, hostKeys.get(slot), random, limiter));
  }

  ReplicaLink getLink(int slot) {
    return links[slot];
  }

  /** Returns the slot whose standby link is {@code link}, or -1. */
  int findSlot(Link link) {
    for (int slot = 0; requiredMask != 0 && slot < links.length; slot++) {
      if (links[slot].isFor(link)) {
        return slot;
      }
    }
    return -1;
  }

  boolean isCurrent(View newView, boolean searches) {
    return view.equals(newView) && isSearching == searches;
  }

  /**
   * Returns whether the standby link is more likely than {@code used} to reach the slot's member.
   */
  boolean isPreferred(int slot, ReplicaLink used, View newView, boolean searches) {
    Member member = newView.slots().get(slot);
    if (!searches) {
      return member.state() != Member.State.DOWN && member.endpoint() != used.endpoint;
    }
    VerificationKey key = links[slot].getRemoteKey();
    return key != null
        && (used.getRemoteKey() == null
            || (member.hasKey(key) && !key.equals(used.getRemoteKey())));
  }

  /** Makes {@code used} the slot's standby link, and returns the present one. */
  ReplicaLink exchangeLink(int slot, ReplicaLink used) {
    ReplicaLink standby = links[slot];
    links[slot] = used;
    return standby;
  }

  /** Closes the links that are not required, and schedules the dialing of new successors. */
  void updateView(View newView, boolean searches, long nowNanos) {
    requiredMask = 0;
    for (int slot = 0; slot < links.length; slot++) {
      Member successor = newView.successors().get(slot);
      if (!searches && !newView.hasSuccessor(slot)) {
        links[slot].redialWithin(1, nowNanos);
        continue;
      }
      requiredMask |= 1 << slot;
      if (!successor.equals(view.successors().get(slot))
          && !successor.key().equals(links[slot].getRemoteKey())) {
        links[slot].redialWithin(Budgets.SUCCESSOR_DIAL_NANOS, nowNanos);
      }
    }
    view = newView;
    isSearching = searches;
  }

  void dialDueLinks(Network network, LinkListener listener, long nowNanos) {
    for (int slot = 0; requiredMask != 0 && slot < links.length; slot++) {
      if (Slots.contains(requiredMask, slot)) {
        links[slot].dialIfDue(slot, network, listener, nowNanos);
      }
    }
  }

  long getDeadlineNanos() {
    long deadlineNanos = Long.MAX_VALUE;
    for (int slot = 0; requiredMask != 0 && slot < links.length; slot++) {
      if (Slots.contains(requiredMask, slot)) {
        deadlineNanos = Math.min(deadlineNanos, links[slot].getDialAtNanos());
      }
    }
    return deadlineNanos;
  }

  void closeLinks(long nowNanos) {
    Arrays.stream(links).forEach(link -> link.close(0, nowNanos));
  }
}
