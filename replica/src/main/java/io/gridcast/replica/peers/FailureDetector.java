package io.gridcast.replica.peers;

import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Pings the peers and accuses those that time out, flood or are marked faulty. It counts ticks, not
 * time, so a pause of this replica adds at most one to any count.
 *
 * <p>A late answer is no reason to accuse: an overloaded host causes it too, and a rebuild would
 * add to that load. Hedging skips such a peer, and it gets a longer timeout.
 */
final class FailureDetector {
  private static final int SILENT_TICKS = 4;
  private static final int EXTENDED_TIMEOUT_TICKS = 30;
  private static final int FLOOD_TICKS = 3;
  private static final int LAGGING_TICKS = 3;
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ReplicaContext context;

  FailureDetector(ReplicaContext context) {
    this.context = context;
  }

  /** A new incarnation still has to compile its code, which is slow on a busy host. */
  void onPeerAdded(Peer peer) {
    peer.extendedTimeoutTicks = context.isMember() ? EXTENDED_TIMEOUT_TICKS : 0;
  }

  void onPong(Peer peer, long token, long nowNanos) {
    if (peer.pingSentNanos != Long.MAX_VALUE && token == peer.pingToken) {
      peer.silentTickCount = 0;
      peer.roundTripNanos = nowNanos - peer.pingSentNanos;
      if (isOverdue(peer, nowNanos)) {
        peer.extendedTimeoutTicks = EXTENDED_TIMEOUT_TICKS;
      } else {
        peer.slowTickCount = 0;
        peer.extendedTimeoutTicks = Math.max(0, peer.extendedTimeoutTicks - 1);
      }
      peer.pingSentNanos = Long.MAX_VALUE;
    }
  }

  boolean isResponsive(Peer peer, long nowNanos) {
    return peer.isOpen
        && peer.faultReason == null
        && !peer.isThrottled
        && peer.slowTickCount <= 1
        && !isOverdue(peer, nowNanos);
  }

  void runTick(List<Peer> peers, boolean isHostSaturated, long nowNanos) {
    // A cell's hosts carry the same groups, so a slower one is saturated too.
    int minTimeoutTicks = isHostSaturated ? EXTENDED_TIMEOUT_TICKS : SILENT_TICKS;

    int promptCount = 0;
    for (Peer peer : peers) {
      promptCount +=
          peer.slowTickCount == 0 && peer.isOpen && peer.isMemberOf(context.getView()) ? 1 : 0;
    }
    // A replica that hears no quorum is more likely to be cut off itself than to be right.
    boolean hearsQuorum = promptCount + 1 >= Thresholds.QUORUM;
    long maxRoundTripNanos =
        2 * getMedianRoundTripNanos(peers) + context.getSettings().hedgeDelayNanos();
    for (Peer peer : peers) {
      peer.laggingTickCount =
          peer.roundTripNanos > maxRoundTripNanos ? peer.laggingTickCount + 1 : 0;
      peer.floodTickCount = peer.wasThrottledInTick ? peer.floodTickCount + 1 : 0;
      peer.wasThrottledInTick = false;
      if (!hearsQuorum || !peer.isMemberOf(context.getView())) {
        peer.slowTickCount = Math.min(peer.slowTickCount, 1);
      }
      if (peer.faultReason != null) {
        accuse(peer, peer.faultReason);
      } else if (isFlooding(peer)) {
        accuse(peer, AccusationReason.FLOODING);
      } else if (Math.min(peer.slowTickCount, peer.silentTickCount)
          >= Math.max(minTimeoutTicks, peer.extendedTimeoutTicks)) {
        accuse(
            peer,
            peer.extendedTimeoutTicks > SILENT_TICKS
                ? AccusationReason.SLOW
                : AccusationReason.SILENT);
      }
      peer.restrictedTickCount = Math.max(0, peer.restrictedTickCount - 1);
      peer.silentTickCount++;
      peer.slowTickCount++;
      if (peer.isOpen && peer.silentTickCount % (2 * SILENT_TICKS) == 0) {
        peer.closeLink(); // After a partition a new connection is quicker than TCP's backoff.
      }
      sendPing(peer, nowNanos);
    }
  }

  /** Returns whether a hedge would overtake the proposals of {@code peer} anyway. */
  static boolean isLagging(Peer peer) {
    return peer.laggingTickCount >= LAGGING_TICKS;
  }

  static boolean isFlooding(Peer peer) {
    return peer.floodTickCount >= FLOOD_TICKS;
  }

  /** Returns whether {@code peer} has done more than fail to answer. */
  static boolean isMisbehaving(Peer peer) {
    return peer.faultReason != null
        || peer.wasThrottledInTick
        || peer.floodTickCount > 0
        || peer.restrictedTickCount > 0;
  }

  void sendPing(Peer peer, long nowNanos) {
    if (peer.link != null && peer.isOpen && peer.pingSentNanos == Long.MAX_VALUE) {
      peer.pingToken = context.getPorts().random().getAsLong();
      peer.pingSentNanos = nowNanos;
      peer.link.send(new PeerFrame.Ping(peer.pingToken).encode());
    }
  }

  void accuse(Peer peer, AccusationReason reason) {
    if (context.isMember() && peer.isMemberOf(context.getView())) {
      context
          .getPorts()
          .wormhole()
          .send(new WormholeCall.Accusation(peer.slot, peer.member.incarnation(), reason));
      context.getCounters().increment(ReplicaCounter.ACCUSATIONS);
    }
  }

  private static long getMedianRoundTripNanos(List<Peer> peers) {
    long[] nanos = peers.stream().mapToLong(peer -> peer.roundTripNanos).sorted().toArray();
    return nanos.length == 0 ? 0 : nanos[nanos.length / 2];
  }

  private boolean isOverdue(Peer peer, long nowNanos) {
    return peer.pingSentNanos < nowNanos - SLOW_NANOS - 4 * context.getSettings().hedgeDelayNanos();
  }
}
