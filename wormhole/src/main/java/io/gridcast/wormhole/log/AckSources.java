package io.gridcast.wormhole.log;

import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Ping;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The hosts whose acknowledgements a follower requests. With its own sync they make a quorum, so it
 * commits without the coordinator's notice, and saves a hop between sites. The notice still comes.
 *
 * @param coordinatorRoundTripNanos this host's, for the others' choice
 * @param hostMask bit i is set if host i is a source
 */
record AckSources(long coordinatorRoundTripNanos, int hostMask) {
  /** Stands for the round trip of a host that is no voter, or has no coordinator. */
  static final long UNKNOWN_NANOS = TimeUnit.HOURS.toNanos(1);

  /** Nearer to the coordinator, the additional frames would cost more than the hop. */
  private static final long MIN_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Selects the hosts through which a record of the coordinator comes back soonest. */
  static AckSources select(Consensus consensus, LogContext context, long nowNanos) {
    int coordinatorHost = consensus.getCoordinatorHost();
    if (coordinatorHost == Consensus.NO_HOST || !consensus.isVoter()) {
      return new AckSources(UNKNOWN_NANOS, 0);
    }
    long roundTripNanos = context.peers().get(coordinatorHost).baseRoundTripNanos;
    if (roundTripNanos < MIN_ROUND_TRIP_NANOS) { // The coordinator's own is 0.
      return new AckSources(roundTripNanos, 0);
    }
    long[] pathNanos = new long[Thresholds.SLOT_COUNT];
    Arrays.fill(pathNanos, UNKNOWN_NANOS);
    for (int host : context.peers().otherHosts) {
      Ping ping = context.links().findRecentPing(host, nowNanos);
      if (ping != null) {
        pathNanos[host] =
            ping.coordinatorRoundTripNanos() + context.peers().get(host).baseRoundTripNanos;
      }
    }
    int hostMask = 0;
    for (int count = 1; count < Thresholds.QUORUM; count++) {
      int nearestHost = 0;
      for (int host = 1; host < pathNanos.length; host++) {
        nearestHost = pathNanos[host] < pathNanos[nearestHost] ? host : nearestHost;
      }
      hostMask |= pathNanos[nearestHost] < UNKNOWN_NANOS ? 1 << nearestHost : 0;
      pathNanos[nearestHost] = UNKNOWN_NANOS;
    }
    return new AckSources(roundTripNanos, hostMask);
  }

  boolean contains(int host) {
    return (hostMask >> host & 1) == 1;
  }
}
