package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives a replica CPU shares in proportion to the groups of its shard, one on average. See
 * journal/shard-placement.md.
 *
 * <p>A suspect gets an eighth of a share, since its rebuild can wait long for the cell's budget. A
 * replica that merely timed out is spared: it may be correct, and short of CPU.
 *
 * <p>A state transfer needs one or two cores to meet its deadline. The joiners and sources of a
 * host divide additional shares, so that together they get at most a third of a saturated host.
 */
final class CpuShares {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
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
   */
  record Observation(
      int shard,
      int groupCount,
      int endpoint,
      Member.State state,
      String suspicion,
      int joinerEndpoint,
      boolean hasJoiner) {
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

  CpuShares(ShareSetter setter) {
    this.setter = setter;
  }

  void updateShares(HostBundle bundle, CellStatus status) throws IOException {
    updateShares(status.shards().stream().map(shard -> createObservation(bundle, shard)).toList());
  }

  void updateShares(List<Observation> observations) throws IOException {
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
      double baseShare = observation.groupCount / (totalGroupCount / observations.size());
      for (int index = 0; index < Member.ENDPOINT_COUNT; index++) {
        ReplicaEndpoint endpoint = new ReplicaEndpoint(observation.shard, index);
        double share =
            isSuspect && index == observation.endpoint
                ? SUSPECT_SHARE
                : baseShare + joinerShare * observation.getTransferDemand(index);
        double oldShare = shares.getOrDefault(endpoint, 1.0);
        if (Math.abs(share - oldShare) > MIN_CHANGE * oldShare) {
          setter.setShare(endpoint, share);
          shares.put(endpoint, share);
        }
      }
    }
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
        shard.slots().stream().anyMatch(CpuShares::hasTimelyJoiner));
  }

  /** A hostile joiner could otherwise keep the additional shares by never finishing. */
  private static boolean hasTimelyJoiner(ShardStatus.Slot slot) {
    return !slot.overdue()
        && (slot.state() == Member.State.JOINING || slot.rebuildKind() != RebuildKind.NONE);
  }
}
