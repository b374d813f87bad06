package io.gridcast.wormhole.admin;

import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The facts from which the reader of a status derives its alarms.
 *
 * @param forkEvidence why this wormhole halted, or empty
 * @param coldStart the disks that keep this host from a cold start
 * @param unreachableHosts the cause for each host that is not reachable, or does not keep up
 * @param rolloutFailure why the rollout halted, or empty
 * @param transferRates each host's measured bytes per second, or 0
 * @param shards in the order of {@link CellStatus#shards}
 */
public record Diagnostics(
    int host,
    long maxClockSkewMillis,
    String forkEvidence,
    String coldStart,
    Map<Integer, String> unreachableHosts,
    String rolloutFailure,
    List<Long> transferRates,
    List<Shard> shards) {
  /**
   * One shard. {@code imageError} and {@code failure} concern this host's replica.
   *
   * @param isViewCheckpointed whether a committed checkpoint includes the entry of the current view
   * @param hasRecentCommit whether a batch has committed in the last 2 s
   * @param divergence how the checkpoint votes differ, or empty
   */
  public record Shard(
      long stateBytes,
      boolean isViewCheckpointed,
      boolean hasRecentCommit,
      String imageError,
      String divergence,
      Optional<WormholeCall.FailureReport> failure,
      List<Slot> slots) {}

  /** One slot. {@code waitSeconds} counts from the start of its last rebuild or restart. */
  public record Slot(
      long waitSeconds, String lastStop, int crashCount, boolean hasRecentCrashLoop) {}
}
