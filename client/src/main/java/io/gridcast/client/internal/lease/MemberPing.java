package io.gridcast.client.internal.lease;

import io.gridcast.client.internal.link.ReplicaLinks;
import io.gridcast.client.internal.request.Completions;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Tests whether a quorum of members answers, without a commit. It asks for a lease renewal, which a
 * replica serves with one certificate for all clients, and only while the wormholes have a quorum.
 */
public final class MemberPing {
  private final Lease lease;
  private final ReplicaLinks links;
  private final Completions completions;
  private final List<Consumer<Boolean>> listeners = new ArrayList<>();
  private int askedMask;
  private int answeredMask;

  public MemberPing(Lease lease, ReplicaLinks links, Completions completions) {
    this.lease = lease;
    this.links = links;
    this.completions = completions;
  }

  /** Starts a ping, or joins the one in progress. {@code listener} gets false if it is closed. */
  public void addListener(Consumer<Boolean> listener) {
    listeners.add(listener);
  }

  public void poll(long nowNanos) {
    if (listeners.isEmpty()) {
      return;
    }
    int activeMask = links.getActiveMask();
    int owedMask = links.getOwedGrantMask();
    askedMask &= activeMask; // A new link owes no grant, and has not answered either.
    answeredMask |= askedMask & ~owedMask;
    int unaskedMask = activeMask & ~askedMask & ~answeredMask;
    askedMask |= unaskedMask;
    if (Integer.bitCount(answeredMask) >= Thresholds.QUORUM) {
      finishPing(true);
    } else if ((unaskedMask & ~owedMask) != 0) { // A second nonce would replace the first.
      links.requestLease(
          unaskedMask & ~owedMask,
          new ClientFrame.LeaseRequest(lease.createNonce(nowNanos), false),
          nowNanos);
    }
  }

  public void finishPing(boolean isAnswered) {
    listeners.forEach(listener -> completions.addCall(() -> listener.accept(isAnswered)));
    listeners.clear();
    askedMask = 0;
    answeredMask = 0;
  }
}
