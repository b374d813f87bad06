package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientStatus;
import io.gridcast.client.GroupClient;
import io.gridcast.wormhole.api.Thresholds;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides from repeated polls whether a group counts as unreachable. */
final class Reachability {
  static final long POLL_INTERVAL_MILLIS = 250;

  /** Outlasts a reconnection and an election of the wormholes. */
  static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  static final String SILENCE_REASON = "the group has not answered for 2 s";

  private final GroupClient client;
  private final long connectDeadlineNanos;
  private long readyAtNanos = BootClock.getNanos();
  private boolean wasReady;

  /** When an outage was last seen. That of a resumed subscription may last until its start. */
  private long outageAtNanos = BootClock.getNanos();

  /** The first connection may take until {@code connectDeadlineNanos}. */
  Reachability(GroupClient client, long connectDeadlineNanos) {
    this.client = client;
    this.connectDeadlineNanos = connectDeadlineNanos;
  }

  /** Like {@link #pollReason()}, and also requires that {@code probe} gets answers. */
  @Nullable String pollReason(GroupProbe probe, ShardProbes.Sender pings) {
    long nowNanos = BootClock.getNanos();
    String reason = pollReason();
    if (reason == null && wasReady) {
      probe.pollIdleRead(
          GroupProbe.createRead(client),
          client.isMoving(),
          () -> pings.pollSilenceNanos(client.getStatus().view().slots()));
      probe.recordLinkState(client.isReceivingEvents(), client.hasOverdueRequest());
      reason = probe.isSilent() ? SILENCE_REASON : null;
    }
    if (reason != null) {
      outageAtNanos = nowNanos;
    }
    return reason;
  }

  /**
   * Returns whether the group has answered since its outage. The absence of a reason does not show
   * that: a new client has none at first, and other subscriptions share {@code probe}.
   */
  boolean pollRecovery(GroupProbe probe) {
    return wasReady && probe.pollAnswer(outageAtNanos, GroupProbe.createRead(client));
  }

  /** Returns why the group is unreachable, or null if it does not count as that. */
  @Nullable String pollReason() {
    ClientStatus status = client.getStatus();
    long nowNanos = BootClock.getNanos();
    if (status.isReady()) {
      readyAtNanos = nowNanos;
      wasReady = true;
    }
    if (nowNanos - readyAtNanos < GRACE_NANOS || (!wasReady && nowNanos < connectDeadlineNanos)) {
      return null;
    }
    return status.connectedMemberCount()
        + " members are connected"
        + (status.leased() ? "" : " and none supplies a lease")
        + "; "
        + Thresholds.QUORUM
        + " and a lease are needed";
  }
}
