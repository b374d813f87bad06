package io.gridcast.host;

import io.gridcast.base.BootClock;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives a replica CPU shares in proportion to the groups of its shard, one on average. See
 * journal/shard-placement.md. A shard well above the median load gets shares in proportion to that
 * load instead. See journal/cpu-of-a-cell.md.
 *
 * <p>A suspect gets an eighth of a share, since its rebuild can wait long for the cell's budget. A
 * replica that merely timed out is spared: it may be correct, and short of CPU.
 *
 * <p>A starting JVM uses several cores for seconds. While its shard can spare it, it yields them to
 * the host's members. An unused endpoint has that small share already.
 *
 * <p>A longer state transfer needs one or two cores to meet its deadline. The joiners and sources
 * of a host divide additional shares, so that together they get at most a third of a saturated
 * host.
 */
final class CpuShares {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the time for which a new member keeps {@link #STARTING_SHARE}. */
  private static final Duration STARTING_POLL_INTERVAL = Duration.ofMillis(100);

  private static final Duration MAX_STARTING_TIME = Duration.ofSeconds(5);
  private static final double STARTING_SHARE = 0.25;
  private static final double SUSPECT_SHARE = 0.125;
  private static final Set<String> THROTTLED_REASONS =
      Set.of(AccusationReason.FLOODING.name(), AccusationReason.BAD_DATA.name());

  /** The additional shares of all transfers together, for each shard of the host. */
  private static final double TRANSFER_SHARES_PER_SHARD = 0.5;

  /** At least 4 correct sources divide the work that one joiner causes. */
  private static final double SOURCE_DEMAND = 0.25;

  /** A smaller relative change is not worth a write, which takes every run queue's lock. */
  private static final double MIN_CHANGE = 0.2;

  /** Gives the replica on {@code endpoint} a multiple of one share. */
  interface ShareSetter {
    void setShare(ReplicaEndpoint endpoint, double share) throws IOException;
  }

  /**
   * What the host's wormhole reports about one shard and its local replica.
   *
   * @param joinerEndpoint the endpoint of the local joiner that is within its deadline, or -1
   * @param hasJoiner whether any host has such a joiner
   * @param canDelayJoiner whether the local slot is not overdue, and the correct members are a
   *     quorum
   */
  record Observation(
      int shard,
      int groupCount,
      int endpoint,
      Member.State state,
      String suspicion,
      int joinerEndpoint,
      boolean hasJoiner,
      boolean canDelayJoiner) {
    Observation {
      groupCount = Math.max(1, groupCount); // An empty shard still adopts groups, and is rebuilt.
    }

    /** Returns whether no message waits for the replica on {@code localEndpoint}. */
    boolean isDispensable(int localEndpoint) {
      return (localEndpoint != endpoint || state != Member.State.MEMBER) && canDelayJoiner;
    }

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

  private final ShareSetter setter;
  private final Map<ReplicaEndpoint, Double> shares = new HashMap<>();

  private final ShardLoads loads = new ShardLoads();
  private final long startingNanos;

  /** By shard, when its local joiner stops counting as starting. */
  private final Map<Integer, Long> startingEndNanos = new HashMap<>();

  private boolean hasStartingJoiner;

  CpuShares(ShareSetter setter, Duration rebuildDeadline) {
    this.setter = setter;
    startingNanos = Math.min(MAX_STARTING_TIME.toNanos(), rebuildDeadline.toNanos() / 8);
  }

  Duration getPollInterval() {
    return hasStartingJoiner ? STARTING_POLL_INTERVAL : POLL_INTERVAL;
  }

  void updateShares(HostBundle bundle, CellStatus status) throws IOException {
    long nowNanos = BootClock.getNanos();
    loads.addSample(
        status.shards().stream()
            .collect(Collectors.toMap(ShardStatus::shard, CpuShares::getTotals)),
        nowNanos);
    updateShares(
        status.shards().stream().map(shard -> createObservation(bundle, shard)).toList(), nowNanos);
  }

  ShardLoads getLoads() {
    return loads;
  }

  void updateShares(List<Observation> observations, long nowNanos) throws IOException {
    hasStartingJoiner = false;
    double totalGroupCount = 0;
    double totalDemand = 0;
    for (Observation observation : observations) {
      totalGroupCount += observation.groupCount;
      totalDemand += observation.getTransferDemand(0) + observation.getTransferDemand(1);
    }
    double joinerShare = TRANSFER_SHARES_PER_SHARD * observations.size() / Math.max(1, totalDemand);

    for (Observation observation : observations) {
      boolean isSuspect =
          observation.state == Member.State.MEMBER
              && THROTTLED_REASONS.contains(observation.suspicion);
      double baseShare =
          Math.max(
              observation.groupCount / (totalGroupCount / observations.size()),
              loads.getExcessLoad(observation.shard));
      boolean isStarting = updateStarting(observation, nowNanos);
      for (int index = 0; index < Member.ENDPOINT_COUNT; index++) {
        ReplicaEndpoint endpoint = new ReplicaEndpoint(observation.shard, index);
        double share =
            isSuspect && index == observation.endpoint
                ? SUSPECT_SHARE
                : baseShare + joinerShare * observation.getTransferDemand(index);
        if (isStarting && observation.isDispensable(index)) {
          share = STARTING_SHARE * baseShare;
        }
        double oldShare = shares.getOrDefault(endpoint, 1.0);
        if (Math.abs(share - oldShare) > MIN_CHANGE * oldShare) {
          setter.setShare(endpoint, share);
          shares.put(endpoint, share);
        }
      }
    }
  }

  /** Returns false once the shard's local joiner has run for the starting time. */
  private boolean updateStarting(Observation observation, long nowNanos) {
    if (observation.joinerEndpoint < 0) {
      startingEndNanos.remove(observation.shard);
      return true;
    }
    boolean isStarting =
        nowNanos
            < startingEndNanos.computeIfAbsent(
                observation.shard, unused -> nowNanos + startingNanos);
    hasStartingJoiner |= isStarting;
    return isStarting;
  }

  private static ShardLoads.Totals getTotals(ShardStatus shard) {
    List<Long> counters = shard.local().counters();
    int index = ReplicaCounter.APPLIED_MESSAGES.ordinal();
    return new ShardLoads.Totals(
        shard.lastIndex(), index < counters.size() ? counters.get(index) : 0);
  }

  private static Observation createObservation(HostBundle bundle, ShardStatus shard) {
    ShardStatus.Slot slot = shard.slots().get(bundle.getSlot());
    int joinerEndpoint = slot.successor().isPresent() ? 1 - slot.endpoint() : slot.endpoint();
    return new Observation(
        shard.shard(),
        bundle.getShard(shard.shard()).groups().size(),
        slot.endpoint(),
        slot.state(),
        slot.suspicion(),
        hasTimelyJoiner(slot) ? joinerEndpoint : -1,
        shard.slots().stream().anyMatch(CpuShares::hasTimelyJoiner),
        !slot.overdue()
            && shard.slots().stream().filter(other -> other.state() == Member.State.MEMBER).count()
                >= Thresholds.QUORUM + Thresholds.MAX_HOSTILE);
  }

  /** A hostile joiner could otherwise keep the additional shares by never finishing. */
  private static boolean hasTimelyJoiner(ShardStatus.Slot slot) {
    return !slot.overdue()
        && (slot.state() == Member.State.JOINING || slot.rebuildKind() != RebuildKind.NONE);
  }
}
