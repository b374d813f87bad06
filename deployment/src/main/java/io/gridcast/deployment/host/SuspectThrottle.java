package io.gridcast.deployment.host;

import io.gridcast.wormhole.admin.AdminClient;
import io.gridcast.wormhole.admin.GroupStatus;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Member;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Leaves a host's suspects an eighth of a CPU share, since their rebuilds can wait long for the
 * cell's budget. A replica that merely timed out is spared: it may be correct, and short of CPU.
 */
final class SuspectThrottle implements AutoCloseable {
  private static final long POLL_INTERVAL_SECONDS = 1;
  private static final double SUSPECT_SHARE = 0.125;
  private static final Set<String> THROTTLED_REASONS =
      Set.of(
          AccusationReason.FLOODING.name(),
          AccusationReason.EQUIVOCATING.name(),
          AccusationReason.BAD_DATA.name());

  /** Gives the replica of {@code group} a fraction of one share. */
  interface ShareSetter {
    void setShare(int group, double fraction) throws IOException;
  }

  private final ShareSetter shares;
  private final Set<Integer> throttledGroups = new HashSet<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread thread = new Thread(task, "suspect-throttle");
            thread.setDaemon(true);
            return thread;
          });

  SuspectThrottle(ShareSetter shares) {
    this.shares = shares;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the timer.
  void startPolling(AdminClient adminClient) {
    timer.scheduleWithFixedDelay(
        () -> pollStatus(adminClient),
        POLL_INTERVAL_SECONDS,
        POLL_INTERVAL_SECONDS,
        TimeUnit.SECONDS);
  }

  void updateReplica(int group, Member.State state, String suspicion) throws IOException {
    boolean isSuspect = state == Member.State.MEMBER && THROTTLED_REASONS.contains(suspicion);
    if (isSuspect && !throttledGroups.contains(group)) {
      shares.setShare(group, SUSPECT_SHARE);
      throttledGroups.add(group);
    } else if (!isSuspect && throttledGroups.contains(group)) {
      shares.setShare(group, 1);
      throttledGroups.remove(group);
    }
  }

  @Override
  public void close() {
    timer.shutdown();
  }

  private void pollStatus(AdminClient adminClient) {
    try {
      WormholeStatus status = adminClient.getStatus();
      for (GroupStatus group : status.cell().groups()) {
        GroupStatus.Slot slot = group.slots().get(status.host());
        updateReplica(group.group(), slot.state(), slot.suspicion());
      }
    } catch (IOException | RefusedException ignored) {
      // The wormhole is down or busy, and the next call tries again.
    }
  }
}
