package io.gridcast.replica.placement;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Placement;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall.FirstPlacement;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes the shards of a new cell agree, through the cell log, on the shard in which each group
 * begins. The hosts' placements may differ after a format, and the newest should win. So a member
 * votes once all peers have offered theirs, and without an absent peer only for a waiting client.
 */
public final class FirstPlacementVoter {
  /** How long a member waits for all peers' placements, even if a client is waiting. */
  private static final long OFFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ReplicaContext context;
  private @Nullable FirstPlacement decision;
  private long votedVersion = Placement.NO_VERSION;
  private int offeringSlotMask;
  private long offerDeadlineNanos = Long.MAX_VALUE;
  private boolean hasSeenClient;

  FirstPlacementVoter(ReplicaContext context) {
    this.context = context;
  }

  /** Records that an authenticated client needs this shard. */
  public void recordClient() {
    hasSeenClient = true;
  }

  /** Takes the value that the cell log has committed. */
  public void handleDecision(FirstPlacement committed) {
    decision = committed;
  }

  void recordOffer(int slot) {
    offeringSlotMask |= 1 << slot;
  }

  boolean isAwaitingClient() {
    return decision == null && !hasSeenClient;
  }

  /** A member of a shard without groups calls it in each poll, with its newest placement. */
  void updateVote(Placement placement, long nowNanos) {
    offerDeadlineNanos = Math.min(offerDeadlineNanos, nowNanos + OFFER_TIMEOUT_NANOS);
    boolean hasAllOffers = Integer.bitCount(offeringSlotMask) == Thresholds.SLOT_COUNT - 1;
    if (decision == null
        && placement.version() != votedVersion
        && (hasAllOffers || (hasSeenClient && context.isDue(offerDeadlineNanos, nowNanos)))) {
      votedVersion = placement.version();
      context
          .getPorts()
          .wormhole()
          .send(new FirstPlacement(votedVersion, computeMovesDigest(placement, votedVersion)));
    }
  }

  /**
   * Returns the id up to which the moves in {@code placement} are those of the cell's first
   * placement, which is 0 if one of them has changed since. It is empty while the shard must wait:
   * an older placement may lack a move, and the hosts of the deciding quorum pass theirs on.
   */
  OptionalLong findMaxMoveId(Placement placement) {
    if (decision == null || placement.version() < decision.version()) {
      return OptionalLong.empty();
    }
    boolean hasEqualMoves =
        computeMovesDigest(placement, decision.version()).equals(decision.movesDigest());
    return OptionalLong.of(hasEqualMoves ? decision.version() : 0);
  }

  private static Digest computeMovesDigest(Placement placement, long maxMoveId) {
    Encoder encoder = new Encoder(256);
    placement.assignments().stream()
        .filter(assignment -> assignment.isMove() && assignment.id() <= maxMoveId)
        .forEach(encoder::put);
    return Digest.compute(encoder.toBytes());
  }
}
