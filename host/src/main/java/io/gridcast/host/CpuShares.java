package io.gridcast.host;

import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Gives a replica one CPU share, or more if its group commits more often than the mean of the
 * host's groups. With equal shares, a busy host would starve the groups that carry the most
 * messages. See journal/background-cpu.md.
 *
 * <p>A suspect gets an eighth of a share, since its rebuild can wait long for the cell's budget. A
 * replica that merely timed out is spared: it may be correct, and short of CPU.
 *
 * <p>A state transfer needs one or two cores to meet its deadline. The joiners and sources of a
 * host divide additional shares, so that together they get at most a third of a saturated host.
 */
final class CpuShares implements AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 1000;
  private static final double SUSPECT_SHARE = 0.125;
  private static final Set<String> THROTTLED_REASONS =
      Set.of(AccusationReason.FLOODING.name(), AccusationReason.BAD_DATA.name());

  /** What a replica needs without any traffic, in entries per poll. */
  private static final double BASE_LOAD = 40;

  /** Bounds the share that a group gets through hostile traffic. */
  private static final double MAX_LOAD = 8 * BASE_LOAD;

  /** A load falls slowly, since a group that is short of CPU commits fewer and larger batches. */
  private static final double LOAD_DECAY = 0.9;

  /** The additional shares of all transfers together, for each group of the host. */
  private static final double TRANSFER_SHARES_PER_GROUP = 0.5;

  /** At least 4 correct sources divide the work that one joiner causes. */
  private static final double SOURCE_DEMAND = 0.25;

  /** A smaller relative change is not worth a write, which takes every run queue's lock. */
  private static final double MIN_CHANGE = 0.2;

  /** Gives the replica on {@code endpoint} a multiple of one share. */
  interface ShareSetter {
    void setShare(ReplicaEndpoint endpoint, double share) throws IOException;
  }

  /** Sets the additional shares of the group in which all replicas spend their first seconds. */
  interface BackgroundSetter {
    void raiseShare(double additionalShare) throws IOException;
  }

  /**
   * What the host's wormhole reports about one group and its local replica.
   *
   * @param joinerEndpoint the endpoint of the local joiner that is within its deadline, or -1
   * @param hasJoiner whether any host has such a joiner
   * @param isOrdered whether the local slot is within the deadline of an operator's rebuild
   */
  record Observation(
      int group,
      long lastIndex,
      int endpoint,
      Member.State state,
      String suspicion,
      int joinerEndpoint,
      boolean hasJoiner,
      boolean isOrdered) {
    /** Returns the transfer work on {@code localEndpoint}, as a fraction of a joiner's. */
    double getTransferDemand(int localEndpoint) {
      if (localEndpoint == joinerEndpoint) {
        return 1;
      }
      return hasJoiner && localEndpoint == endpoint && state == Member.State.MEMBER
          ? SOURCE_DEMAND
          : 0;
    }
  }

  private static final class Account {
    long lastIndex;
    double load = BASE_LOAD;
    final double[] sharesByEndpoint = {1, 1};

    Account(long lastIndex) {
      this.lastIndex = lastIndex;
    }
  }

  private final ShareSetter setter;
  private final BackgroundSetter backgroundSetter;
  private final Map<Integer, Account> accounts = new HashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread thread = new Thread(task, "cpu-shares");
            thread.setDaemon(true);
            return thread;
          });

  private double backgroundShare;

  CpuShares(ShareSetter setter, BackgroundSetter backgroundSetter) {
    this.backgroundSetter = backgroundSetter;
    this.setter = setter;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the timer.
  void startPolling(AdminClient adminClient) {
    timer.scheduleWithFixedDelay(
        () -> pollStatus(adminClient),
        POLL_INTERVAL_MILLIS,
        POLL_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  void updateShares(List<Observation> observations) throws IOException {
    double totalLoad = 0;
    double totalDemand = 0;
    int orderedCount = 0;
    for (Observation observation : observations) {
      Account account = getAccount(observation);
      long entryCount = observation.lastIndex - account.lastIndex;
      account.lastIndex = observation.lastIndex;
      account.load =
          Math.max(LOAD_DECAY * account.load, Math.min(MAX_LOAD, BASE_LOAD + entryCount));
      totalLoad += account.load;
      orderedCount += observation.isOrdered ? 1 : 0;
      totalDemand += observation.getTransferDemand(0) + observation.getTransferDemand(1);
    }
    double joinerShare = TRANSFER_SHARES_PER_GROUP * observations.size() / Math.max(1, totalDemand);
    // An operator waits for these, so their start-up counts as a transfer too.
    if (Math.abs(joinerShare * orderedCount - backgroundShare) > MIN_CHANGE * backgroundShare) {
      backgroundSetter.raiseShare(joinerShare * orderedCount);
      backgroundShare = joinerShare * orderedCount;
    }
    for (Observation observation : observations) {
      Account account = getAccount(observation);
      boolean isSuspect =
          observation.state == Member.State.MEMBER
              && THROTTLED_REASONS.contains(observation.suspicion);
      double loadShare = Math.max(1, account.load * observations.size() / totalLoad);
      for (int endpoint = 0; endpoint < Member.ENDPOINT_COUNT; endpoint++) {
        double share =
            isSuspect && endpoint == observation.endpoint
                ? SUSPECT_SHARE
                : loadShare + joinerShare * observation.getTransferDemand(endpoint);
        double oldShare = account.sharesByEndpoint[endpoint];
        if (Math.abs(share - oldShare) > MIN_CHANGE * oldShare) {
          setter.setShare(new ReplicaEndpoint(observation.group, endpoint), share);
          account.sharesByEndpoint[endpoint] = share;
        }
      }
    }
  }

  @Override
  public void close() {
    timer.shutdown();
  }

  private Account getAccount(Observation observation) {
    return accounts.computeIfAbsent(observation.group, group -> new Account(observation.lastIndex));
  }

  private void pollStatus(AdminClient adminClient) {
    try {
      WormholeStatus status = adminClient.getStatus();
      updateShares(
          status.cell().shards().stream()
              .map(group -> createObservation(group, group.slots().get(status.host())))
              .toList());
    } catch (IOException | RefusedException ignored) {
      // The wormhole is down or busy, and the next call tries again.
    }
  }

  private static Observation createObservation(ShardStatus group, ShardStatus.Slot slot) {
    int joinerEndpoint = slot.successor().isPresent() ? 1 - slot.endpoint() : slot.endpoint();
    return new Observation(
        group.shard(),
        group.lastIndex(),
        slot.endpoint(),
        slot.state(),
        slot.suspicion(),
        hasTimelyJoiner(slot) ? joinerEndpoint : -1,
        group.slots().stream().anyMatch(CpuShares::hasTimelyJoiner),
        slot.rebuildKind() == RebuildKind.ORDERED && !slot.overdue());
  }

  /** A hostile joiner could otherwise keep the additional shares by never finishing. */
  private static boolean hasTimelyJoiner(ShardStatus.Slot slot) {
    return !slot.overdue()
        && (slot.state() == Member.State.JOINING || slot.rebuildKind() != RebuildKind.NONE);
  }
}
