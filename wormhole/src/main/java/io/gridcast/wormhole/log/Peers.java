package io.gridcast.wormhole.log;

import io.gridcast.wormhole.HostState;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Ping;
import io.gridcast.wormhole.log.ControlMessage.Probe;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What was last heard from each host of the cell. */
final class Peers {
  /** One boot of a host. The local host's entry has only its boot id. */
  static final class Peer {
    long bootId;
    long term;
    long heardAtNanos;
    long probedAtNanos;
    long reportNumber;
    long linksLostAtNanos = Long.MAX_VALUE;
    @Nullable Probe probe;

    /** From the probes, which may be reordered. */
    HostState hostState = HostState.INITIAL;

    long hostHeardAtNanos = Long.MIN_VALUE;
    @Nullable Ping ping;
    long pingedAtNanos;

    long roundTripNanos;

    /** The least of the recent round trips, which leaves out pauses, or 0 before the first. */
    long baseRoundTripNanos;

    /** The requests to repeat lost records or reports since the last ping. */
    int lossCount;

    /** Why the last frame did not update {@code heardAtNanos}, or empty. */
    String failure = "";
  }

  final int[] otherHosts;
  Supplier<HostState> hostStateSource = () -> HostState.INITIAL;

  private final Peer[] peers = new Peer[Thresholds.SLOT_COUNT];

  Peers(int localHost, long bootId, long nowNanos) {
    otherHosts = IntStream.range(0, peers.length).filter(host -> host != localHost).toArray();
    for (int host = 0; host < peers.length; host++) {
      peers[host] = new Peer();
      peers[host].heardAtNanos = nowNanos;
    }
    peers[localHost].bootId = bootId;
  }

  Peer get(int host) {
    return peers[host];
  }

  long getHighestTerm() {
    return Arrays.stream(peers).mapToLong(peer -> peer.term).max().orElseThrow();
  }

  /** Records a frame, and returns whether it comes from another boot than the last one did. */
  boolean recordFrame(int host, ControlFrame frame, long nowNanos) {
    boolean bootChanged = peers[host].bootId != frame.senderBootId();
    Peer peer = bootChanged ? new Peer() : peers[host];
    peer.heardAtNanos = peers[host].heardAtNanos;
    peers[host] = peer;
    peer.bootId = frame.senderBootId();
    peer.term = frame.senderTerm();
    if (frame.message() instanceof Probe probe) {
      peer.probe = probe;
      peer.probedAtNanos = nowNanos;
      if (probe.hostState().endedConnectionCount() >= peer.hostState.endedConnectionCount()) {
        peer.hostState = probe.hostState();
        peer.hostHeardAtNanos = nowNanos - probe.hostState().silenceNanos();
      }
    }
    if (peer.probe != null && peer.probe.halted()) {
      peer.failure = "has halted with the alarm fork";
    } else {
      peer.failure = "";
      peer.heardAtNanos = nowNanos;
    }
    return bootChanged;
  }

  /** Returns the last probe of each host that has sent one since {@code sinceNanos}. */
  NavigableMap<Integer, Probe> getProbesSince(long sinceNanos) {
    NavigableMap<Integer, Probe> probes = new TreeMap<>();
    for (int host = 0; host < peers.length; host++) {
      Probe probe = peers[host].probe;
      if (probe != null && peers[host].probedAtNanos >= sinceNanos) {
        probes.put(host, probe);
      }
    }
    return probes;
  }

  /**
   * Returns the median wall clock. The peers' last readings are extrapolated on the monotonic
   * clock, so a jump of the local wall clock shows at once.
   */
  long getMedianWallMicros(long wallMicros, long nowNanos) {
    long[] offsets = new long[peers.length];
    int count = 1; // The local clock, with offset 0.
    for (Peer peer : peers) {
      Probe probe = peer.probe;
      if (probe != null) {
        offsets[count++] = probe.wallMicros() + (nowNanos - peer.probedAtNanos) / 1000 - wallMicros;
      }
    }
    Arrays.sort(offsets, 0, count);
    long lower = offsets[(count - 1) / 2];
    long upper = offsets[count / 2];
    return wallMicros + (Math.abs(lower) < Math.abs(upper) ? lower : upper);
  }
}
