package io.gridcast.replica.placement;

import io.gridcast.base.Digest;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.PlacementStatus;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.ordering.RecordVoter;
import io.gridcast.replica.peers.Peers;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the newest verified placement, which comes from the host, an administrator, a peer or the
 * log. Routing follows it at once. The shard's groups change only when its record has committed.
 */
public final class PlacementTracker {
  /** A replica's heap is sized at its start for full states, which leaves room for more groups. */
  private static final int MIN_SPARE_GROUPS = 4;

  private final ReplicaContext context;
  private final RecordVoter voter;
  private final Peers peers;
  private final int maxGroupCount;
  private final List<BiConsumer<Placement, Placement>> listeners = new ArrayList<>();
  private final FirstPlacementVoter firstPlacement;
  private Placement placement;
  private long committedVersion = Placement.FIRST_VERSION;
  private @Nullable Digest voteDigest;

  public PlacementTracker(ReplicaContext context, RecordVoter voter, Peers peers) {
    this.context = context;
    this.voter = voter;
    this.peers = peers;
    firstPlacement = new FirstPlacementVoter(context);
    placement = context.getSettings().placement();
    maxGroupCount = countStoredGroups() + Math.max(MIN_SPARE_GROUPS, countStoredGroups() / 2);
  }

  /** {@code listener} gets the replaced and the new placement, also after each commit. */
  public void addListener(BiConsumer<Placement, Placement> listener) {
    listeners.add(listener);
  }

  public Placement getPlacement() {
    return placement;
  }

  public FirstPlacementVoter getFirstPlacementVoter() {
    return firstPlacement;
  }

  /** Returns whether the shard has no group yet, since no client has asked for one. */
  public boolean isAwaitingClient() {
    return committedVersion == Placement.NO_VERSION && firstPlacement.isAwaitingClient();
  }

  public PlacementStatus getStatus() {
    return new PlacementStatus(committedVersion, placement);
  }

  /** Takes {@code candidate} if it is newer. Returns false if it is forged. */
  public boolean offerPlacement(Placement candidate) {
    if (!candidate.supersedes(placement)) {
      return true;
    }
    ReplicaSettings settings = context.getSettings();
    boolean isValid =
        candidate.findShard(settings.shard()) != null
            && candidate.isIssuedBy(settings.authorityKey(), context.getPorts().verifier());
    if (isValid) {
      replacePlacement(candidate);
    }
    return isValid;
  }

  /** Like {@link #offerPlacement}, for the offer of {@code slot}. */
  public boolean handlePeerOffer(int slot, Placement candidate) {
    firstPlacement.recordOffer(slot);
    return offerPlacement(candidate);
  }

  /** Takes the placement of the restored checkpoint, or of a later entry. */
  public void handleCommit(Placement committed) {
    committedVersion = committed.version();
    replacePlacement(placement.supersedes(committed) ? placement : committed);
  }

  /** Votes even for the first version, which otherwise needs no record. */
  public void requireCommit() {
    committedVersion = Placement.NO_VERSION;
    IntStream.range(0, Thresholds.SLOT_COUNT).forEach(this::sendOffer);
  }

  /** Sent as a link opens, so that a new shard begins with the newest placement of its members. */
  public void sendOffer(int peerId) {
    if (placement.version() > committedVersion) {
      peers.send(peerId, new PeerFrame.PlacementOffer(placement).encode());
    }
  }

  /**
   * A member calls it in each poll. With too small a heap, it leaves the vote to its successor,
   * unless the shard has no group yet: all are empty then, and none serves without the vote.
   */
  public void updateVote(long nowNanos) {
    if (placement.version() <= committedVersion || voteDigest != null) {
      return;
    }
    if (committedVersion == Placement.NO_VERSION) {
      firstPlacement.updateVote(placement, nowNanos);
      firstPlacement.findMaxMoveId(placement).ifPresent(id -> addRecord(id, nowNanos));
    } else if (countStoredGroups() <= maxGroupCount) {
      addRecord(0, nowNanos);
    }
  }

  public void runTick(long nowNanos) {
    Optional.ofNullable(context.getPorts().host().readPlacement()).ifPresent(this::offerPlacement);
    if (placement.version() > committedVersion) {
      peers.multicast(new PeerFrame.PlacementOffer(placement).encode(), nowNanos);
    }
  }

  private void addRecord(long maxMoveId, long nowNanos) {
    int shard = context.getSettings().shard();
    voteDigest =
        voter.addRecord(
            MemberRecord.create(shard, RecordHeader.Kind.PLACEMENT, maxMoveId, placement.encode()),
            nowNanos);
  }

  private void replacePlacement(Placement next) {
    Placement previous = placement;
    placement = next;
    if (voteDigest != null) {
      voter.closeRecord(voteDigest);
      voteDigest = null;
    }
    if (!next.equals(previous)) {
      context.getPorts().host().exportPlacement(next);
    }
    listeners.forEach(listener -> listener.accept(previous, next));
  }

  private int countStoredGroups() {
    return placement.listStoredGroups(context.getSettings().shard()).size();
  }
}
