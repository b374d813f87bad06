package io.gridcast.wormhole.log;

import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Ping;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Measures how soon this host reaches a quorum, from pings that all hosts exchange. A ping echoes
 * the last one received, so a round trip includes the wait for a CPU at both ends.
 */
final class LinkMonitor {

  private static final int MAX_SILENT_INTERVALS = 5;

  /** A lost frame adds this part of the timeout to a sample, since it delays a commit. */
  private static final int LOSS_COST_DIVISOR = 5;

  private static final int PAUSE_FACTOR = 10;
  private static final int MAX_TIMEOUT_FACTOR = 12;

  final long intervalNanos;

  /** The median round trip, plus this host's sync time . */
  long quorumDelayNanos;

  /** The peers with which pings pass in both directions. */
  int linkCount;

  /** The configured timeout, or more after slow round trips or a pause of this host. */
  long electionTimeoutNanos;

  /** The highest quorum delay that recent coordinators have reported. It halves in about 9 s. */
  double coordinatorDelayNanos;

  long pingAtNanos;

  /** What this host's own lateness adds to its wait for a quorum's answers. */
  private long answerMarginNanos;

  private long coordinatorSlowUntilNanos = Long.MIN_VALUE;
  private final long timeoutNanos;
  private final Peers peers;

  LinkMonitor(Peers peers, long timeoutNanos, long nowNanos) {
    this.peers = peers;
    this.timeoutNanos = timeoutNanos;
    intervalNanos = 4 * timeoutNanos;
    pingAtNanos = nowNanos;
    electionTimeoutNanos = timeoutNanos;
  }

  void onPing(int sender, boolean isCoordinator, Ping ping, long nowNanos) {
    if (isCoordinator) {
      coordinatorDelayNanos =
          Math.max((double) ping.quorumDelayNanos(), coordinatorDelayNanos * 63 / 64);
      // The followers of an overloaded coordinator are idle, and measure no slow cell themselves.
      boolean isSlow = 2 * ping.quorumDelayNanos() > timeoutNanos;
      coordinatorSlowUntilNanos = nowNanos + (isSlow ? MAX_SILENT_INTERVALS * intervalNanos : 0);
    }
    Peers.Peer peer = peers.get(sender);
    long lossNanos = Math.min(peer.lossCount * timeoutNanos / LOSS_COST_DIVISOR, timeoutNanos / 2);
    long delayNanos = Math.max(0, Math.min(nowNanos - ping.echoNanos(), 2 * timeoutNanos));
    peer.roundTripNanos = delayNanos + lossNanos;
    if (ping.echoNanos() != 0) { // It may grow by a quarter with each ping.
      long maxNanos = peer.baseRoundTripNanos == 0 ? delayNanos : peer.baseRoundTripNanos * 5 / 4;
      peer.baseRoundTripNanos = Math.min(delayNanos, maxNanos);
    }
    peer.ping = ping;
    peer.pingedAtNanos = nowNanos;
    peer.lossCount = 0;
  }

  /**
   * Makes this host slower to suspect another, if its own timers were late by over half of the
   * timeout. That delays a failover only if 3 of the other 6 hosts were just as late, and then no
   * coordinator would do better.
   */
  void recordLateness(long latenessNanos) {
    long extendedNanos = timeoutNanos + PAUSE_FACTOR * (latenessNanos - timeoutNanos / 2);
    electionTimeoutNanos =
        Math.max(electionTimeoutNanos, Math.min(extendedNanos, MAX_TIMEOUT_FACTOR * timeoutNanos));
    long marginNanos = PAUSE_FACTOR * (latenessNanos - timeoutNanos / 25);
    answerMarginNanos = Math.max(answerMarginNanos, Math.min(marginNanos, 2 * timeoutNanos));
  }

  /**
   * Returns how long a coordinator waits for a quorum's answers. A late one waits longer, since its
   * followers are probably as busy. That delays no election, which the followers begin by
   * themselves.
   */
  long getAnswerTimeoutNanos() {
    return electionTimeoutNanos * 3 / 2 + answerMarginNanos;
  }

  /** A busy coordinator gets half of the timeout, if this host's timers and links are prompt. */
  long getTimeoutNanos(boolean isCoordinatorBusy) {
    long savedNanos = timeoutNanos / 2 - answerMarginNanos - 2 * quorumDelayNanos;
    return electionTimeoutNanos - (isCoordinatorBusy ? Math.max(0, savedNanos) : 0);
  }

  /** Returns the host's last ping, if the link works in both directions. */
  @Nullable Ping findRecentPing(int host, long nowNanos) {
    Ping ping = findLastPing(host, nowNanos);
    return ping != null && ping.echoNanos() != 0 ? ping : null;
  }

  /** With 5 links, a host still reaches a quorum after 2 more faults. */
  void checkLinks(int host, boolean lacksCoordinator, long nowNanos) {
    Ping ping = findRecentPing(host, nowNanos);
    boolean isLost = lacksCoordinator || ping == null || ping.linkCount() < Math.min(linkCount, 5);
    Peers.Peer peer = peers.get(host);
    peer.linksLostAtNanos = isLost ? Math.min(peer.linksLostAtNanos, nowNanos) : Long.MAX_VALUE;
  }

  boolean requestsAcks(int host, long nowNanos) {
    Ping ping = findLastPing(host, nowNanos);
    return ping != null && ping.requestsAcks();
  }

  Ping createPing(int host, AckSources sources, long nowNanos) {
    Ping ping = findLastPing(host, nowNanos);
    long echoNanos =
        ping == null ? 0 : ping.sentAtNanos() + nowNanos - peers.get(host).pingedAtNanos;
    return new Ping(
        nowNanos,
        echoNanos,
        quorumDelayNanos,
        linkCount,
        sources.coordinatorRoundTripNanos(),
        sources.contains(host));
  }

  /** Updates the measurements before a round of pings. */
  void beginRound(long syncNanos, long randomValue, long nowNanos) {
    // The random part keeps the pings from always missing a periodic pause.
    pingAtNanos = nowNanos + intervalNanos + randomValue % (intervalNanos / 4);
    long[] roundTrips = new long[Thresholds.SLOT_COUNT];
    long peerDelayNanos = 0;
    int queuedCount = 0;
    linkCount = 0;
    for (int host = 0; host < roundTrips.length; host++) {
      Ping ping = findRecentPing(host, nowNanos);
      roundTrips[host] = ping == null ? 2 * timeoutNanos : peers.get(host).roundTripNanos;
      if (ping != null) {
        linkCount++;
        long queueNanos = roundTrips[host] - peers.get(host).baseRoundTripNanos;
        queuedCount += queueNanos > timeoutNanos / 10 ? 1 : 0;
        peerDelayNanos += ping.linkCount() < Thresholds.QUORUM ? 0 : ping.quorumDelayNanos();
      }
    }
    // A quorum needs 3 peers, and the votes need more while some members withhold theirs.
    Arrays.sort(roundTrips);
    long medianNanos = (roundTrips[Thresholds.QUORUM - 2] + roundTrips[Thresholds.QUORUM - 1]) / 2;
    // The peers' delays tell a slow cell from a pause of this host.
    long roundTripNanos =
        Math.min(roundTrips[Thresholds.QUORUM - 2], peerDelayNanos / Math.max(1, linkCount));
    // An extension lasts while the cell is slow, but must not delay a failover after that.
    boolean isQueueing = queuedCount >= Thresholds.QUORUM - 1 && 10 * roundTripNanos > timeoutNanos;
    boolean isSlow = 3 * roundTripNanos > timeoutNanos || nowNanos < coordinatorSlowUntilNanos;
    long keptNanos = electionTimeoutNanos * (isSlow || isQueueing ? 31 : 16) / 32;
    answerMarginNanos /= 2;
    electionTimeoutNanos = Math.max(timeoutNanos, Math.max(3 * roundTripNanos, keptNanos));
    quorumDelayNanos = medianNanos + syncNanos;
  }

  private @Nullable Ping findLastPing(int host, long nowNanos) {
    Peers.Peer peer = peers.get(host);
    return nowNanos - peer.pingedAtNanos < MAX_SILENT_INTERVALS * intervalNanos ? peer.ping : null;
  }
}
