package io.gridcast.wormhole.log;

import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.WormholePorts;
import java.util.ArrayList;
import java.util.List;

/** Divides a host's byte budget, so that no kind of traffic can use another's share. */
public final class ChannelBudget {
  /** What a frame adds to its content: headers of the log, of authentication, UDP and IP. */
  public static final int FRAME_OVERHEAD_BYTES = 200;

  private static final double BURST_SECONDS = 0.05;

  /** A kind of traffic, with its fraction of the budget. */
  public enum Share {
    /** Views, rebuilds, checkpoints and certificates. */
    MEMBERSHIP(0.25),
    VOTES(0.5),
    /** Committed records and snapshots for a host that is behind. */
    CATCH_UP(0.25);

    public final double fraction;

    Share(double fraction) {
      this.fraction = fraction;
    }
  }

  private final WormholePorts ports;
  private final List<TokenBucket> buckets = new ArrayList<>();

  ChannelBudget(long bytesPerSecond, WormholePorts ports) {
    this.ports = ports;
    for (Share share : Share.values()) {
      double rate = bytesPerSecond * share.fraction;
      buckets.add(new TokenBucket(rate, rate * BURST_SECONDS, ports.getNanos()));
    }
  }

  TokenBucket getBucket(Share share) {
    return buckets.get(share.ordinal());
  }

  /** Returns whether the share is out of debt. */
  public boolean isAvailable(Share share) {
    return getBucket(share).getWaitNanos(0, ports.getNanos()) == 0;
  }

  public void chargeBytes(Share share, int byteCount) {
    getBucket(share).take(byteCount, ports.getNanos());
  }
}
