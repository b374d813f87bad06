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

  /**
   * Returns whether the group has committed since its outage. The absence of a reason does not show
   * that, since a new client has none at first.
   */
  boolean hasRecovered() {
    return client.getProgress().commitNanos() > outageAtNanos;
  }

  /**
   * Returns why the group is unreachable, or null if it does not count as that. A stall counts only
   * if the client watches the group's progress.
   */
  @Nullable String pollReason() {
    long nowNanos = BootClock.getNanos();
    String reason = pollLinks();
    if (reason == null && wasReady && nowNanos >= client.getProgress().stallDeadlineNanos()) {
      reason = SILENCE_REASON;
    }
    outageAtNanos = reason == null ? outageAtNanos : nowNanos;
    return reason;
  }

  private @Nullable String pollLinks() {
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
