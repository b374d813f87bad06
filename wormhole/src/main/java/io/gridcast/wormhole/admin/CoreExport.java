package io.gridcast.wormhole.admin;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a core knows, uninterpreted. {@code StatusBuilder} derives the status outside the wormhole.
 *
 * @param state the replicated state, without the shards' entries
 * @param unreachableHosts the cause for each host that is not reachable, or does not keep up
 * @param shards in the order of the settings
 */
@SuppressWarnings("ArrayRecordComponent") // It is only encoded and decoded.
public record CoreExport(
    CoreSettings settings,
    LogStatus log,
    long nowMicros,
    byte[] state,
    String forkEvidence,
    String coldStart,
    Map<Integer, String> unreachableHosts,
    List<Shard> shards) {
  /** Starts a shard's evidence of a divergence that the hostile members alone could have caused. */
  public static final String UNDECIDED_PREFIX = "undecided,";

  /**
   * {@code pendingOrderMask} has the slots whose rebuild was ordered here, and is not committed.
   */
  public record Shard(
      int shard,
      long lastIndex,
      long viewIndex,
      int pendingOrderMask,
      String imageError,
      Optional<WormholeCall.FailureReport> failure,
      List<LocalStatus> endpoints) {}
}
