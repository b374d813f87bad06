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
  /** The part of the frame counts that each ping keeps. */
  private static final double COUNT_DECAY = 0.75;

  private static final int MAX_SILENT_INTERVALS = 5;

  /**
   * Loss counts only beyond this multiple of the other hosts', whose few frames measure it
   * coarsely.
   */
  private static final int COMMON_LOSS_FACTOR = 3;

  /**
   * What losing every frame would count as. Loss shows in the slowest commits long before the mean.
   */
  private static final int LOSS_COST_TIMEOUTS = 8;

  private static final int PAUSE_FACTOR = 10;
  private static final int MAX_TIMEOUT_FACTOR = 12;

  /** What is known of the link to one boot of a peer. */
  private static final class Link {
    @Nullable Ping ping;
    long pingedAtNanos;
    long framesSincePing;
    double expectedFrames;
    double lostFrames;
    long lastSampleNanos;

    /** The mean of two samples. A longer memory would make one pause look like a lasting delay. */
    long roundTripNanos;

    double getLossFraction() {
      return Math.max(0, lostFrames) / Math.max(1, expectedFrames);
    }
  }

  final long intervalNanos;

  /** The median round trip, plus this host's sync time and a cost for its loss. */
  long quorumDelayNanos;

  /** The peers with which pings pass in both directions. */
  int linkCount;

  /** The configured timeout, or more after slow round trips or a pause of this host. */
  long electionTimeoutNanos;

  /** Until then the peers' silence may be due to a pause of this host. */
  long graceUntilNanos = Long.MIN_VALUE;

  /** The highest quorum delay that recent coordinators have reported. It halves in about 9 s. */
  long coordinatorDelayNanos;

  long pingAtNanos;

  private final long timeoutNanos;
  private final Link[] links = new Link[Thresholds.SLOT_COUNT];
  private double meanInboundLoss;

  LinkMonitor(long timeoutNanos, long nowNanos) {
    this.timeoutNanos = timeoutNanos;
    intervalNanos = 4 * timeoutNanos;
    pingAtNanos = nowNanos;
    electionTimeoutNanos = timeoutNanos;
    Arrays.setAll(links, host -> new Link());
  }

  void onFrame(int sender, boolean bootChanged) {
    if (bootChanged) {
      links[sender] = new Link();
    }
    links[sender].framesSincePing++;
  }

  void onPing(int sender, Ping ping, long nowNanos) {

    Link link = links[sender];
    Ping previous = findRecentPing(sender, nowNanos);
    long sampleNanos = Math.max(0, Math.min(nowNanos - ping.echoNanos(), 2 * timeoutNanos));
    if (previous == null) { // An outage says nothing about the link as it is now.
      link.roundTripNanos = sampleNanos;
    } else {
      long sentCount = ping.frameCount() - previous.frameCount();
      if (sentCount <= 0) {
        return;
      }
      link.roundTripNanos = (sampleNanos + link.lastSampleNanos) / 2;
      link.expectedFrames = link.expectedFrames * COUNT_DECAY + sentCount;
      link.lostFrames = link.lostFrames * COUNT_DECAY + sentCount - link.framesSincePing;
    }
    link.ping = ping;
    link.lastSampleNanos = sampleNanos;
    link.pingedAtNanos = nowNanos;
    link.framesSincePing = 0;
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
  }

  void recordCoordinatorDelay(long delayNanos) {
    coordinatorDelayNanos = Math.max(delayNanos, coordinatorDelayNanos * 63 / 64);
  }

  /** Returns the host's last ping, if the link works in both directions. */
  @Nullable Ping findRecentPing(int host, long nowNanos) {
    Ping ping = links[host].ping;
    return ping != null && ping.echoNanos() != 0 && isHeard(links[host], nowNanos) ? ping : null;
  }

  /** Updates the measurements before a round of pings. */
  void beginRound(long syncNanos, long randomValue, long nowNanos) {
    // The random part keeps the pings from always missing a periodic pause.
    pingAtNanos = nowNanos + intervalNanos + randomValue % (intervalNanos / 4);
    updateQuorumDelay(syncNanos, nowNanos);
  }

  Ping createPing(int host, long sentFrameCount, long nowNanos) {
    Link link = links[host];
    long echoNanos =
        link.ping != null && isHeard(link, nowNanos)
            ? link.ping.sentAtNanos() + nowNanos - link.pingedAtNanos
            : 0;
    return new Ping(
        nowNanos,
        echoNanos,
        sentFrameCount,
        estimateLoss(link, nowNanos),
        meanInboundLoss,
        quorumDelayNanos,
        linkCount);
  }

  /** Only a ping updates the frame counts, and a full queue can drop several pings in a row. */
  private double estimateLoss(Link link, long nowNanos) {
    boolean hasLostPings =
        link.ping != null
            && link.framesSincePing > 0
            && nowNanos - link.pingedAtNanos > 5 * intervalNanos / 2;
    return hasLostPings ? 1 : link.getLossFraction();
  }

  private boolean isHeard(Link link, long nowNanos) {
    return nowNanos - link.pingedAtNanos < MAX_SILENT_INTERVALS * intervalNanos;
  }

  private void updateQuorumDelay(long syncNanos, long nowNanos) {
    long[] roundTrips = new long[links.length];
    double inboundLoss = 0;
    double outboundLoss = 0;
    double commonLoss = 0;
    long peerDelayNanos = 0;
    linkCount = 0;
    for (int host = 0; host < links.length; host++) {
      Ping ping = findRecentPing(host, nowNanos);
      roundTrips[host] = ping == null ? 2 * timeoutNanos : links[host].roundTripNanos;
      if (ping != null) {
        linkCount++;
        peerDelayNanos += ping.linkCount() < Thresholds.QUORUM ? 0 : ping.quorumDelayNanos();
        inboundLoss += links[host].getLossFraction();
        outboundLoss += ping.linkLoss();
        commonLoss += ping.inboundLoss();
      }
    }
    // A quorum needs 3 peers, and the votes need more while some members withhold theirs.
    Arrays.sort(roundTrips);
    long medianNanos = (roundTrips[Thresholds.QUORUM - 2] + roundTrips[Thresholds.QUORUM - 1]) / 2;
    // The peers' delays tell a slow cell from a pause of this host.
    long roundTripNanos =
        Math.min(roundTrips[Thresholds.QUORUM - 2], peerDelayNanos / Math.max(1, linkCount));
    // An extension lasts while the cell is slow, but must not delay a failover after that.
    long keptNanos = electionTimeoutNanos * (3 * roundTripNanos > timeoutNanos ? 31 : 16) / 32;
    electionTimeoutNanos = Math.max(timeoutNanos, Math.max(3 * roundTripNanos, keptNanos));
    double excessLoss = Math.max(inboundLoss, outboundLoss) - COMMON_LOSS_FACTOR * commonLoss;
    double lossNanos =
        Math.max(0, excessLoss) / Math.max(1, linkCount) * LOSS_COST_TIMEOUTS * timeoutNanos;
    quorumDelayNanos = medianNanos + Math.min((long) lossNanos, timeoutNanos / 2) + syncNanos;
    meanInboundLoss = inboundLoss / Math.max(1, linkCount);
  }
}
