package io.gridcast.client.internal.admin;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.PlacementStatus;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.Verifier;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the placement of one shard's replicas, and may offer them a newer one. It has no I/O of its
 * own, and is not for applications. A placement is signed, so the replicas need no authentication.
 */
public final class PlacementExchange implements LinkListener {
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Network network;
  private final GroupAccess access;
  private final Verifier verifier;
  private final @Nullable Placement offer;

  /** The address index of each link. */
  private final Map<Link, Integer> links = new LinkedHashMap<>();

  /** The last answer from each address index. */
  private final Map<Integer, PlacementStatus> answers = new HashMap<>();

  private long dialNanos = Long.MIN_VALUE;

  /** {@code network} reaches the shard's endpoints. Only an administrator may have an offer. */
  public PlacementExchange(
      Network network, GroupAccess access, Verifier verifier, @Nullable Placement offer) {
    this.network = network;
    this.access = access;
    this.verifier = verifier;
    this.offer = offer;
  }

  /** Dials the endpoints that have no link, and returns when to poll again. */
  public long poll(long nowNanos) {
    if (nowNanos >= dialNanos) {
      dialNanos = nowNanos + REDIAL_NANOS;
      for (int index = 0; index < Member.ENDPOINT_COUNT * Thresholds.SLOT_COUNT; index++) {
        if (!links.containsValue(index)) {
          links.put(network.connect(index, this), index);
        }
      }
    }
    return dialNanos;
  }

  /** Returns whether 3 slots, and so a correct one, have answered and committed any offer. */
  public boolean isComplete() {
    Placement offered = offer;
    return offered == null
        ? findNewest() != null
        : hasCorrectAnswer(
            answer ->
                answer.committedVersion() >= offered.version()
                    && isAtLeast(answer.placement(), offered));
  }

  /** Returns whether an endpoint of {@code slot} has answered. */
  public boolean hasAnswer(int slot) {
    return answers.keySet().stream().anyMatch(index -> index % Thresholds.SLOT_COUNT == slot);
  }

  /** Returns whether every connection has failed before any answer. */
  public boolean isUnreachable() {
    return dialNanos != Long.MIN_VALUE && links.isEmpty() && answers.isEmpty();
  }

  /**
   * Returns the newest placement that continues a correct replica's. A signature is not enough: a
   * replaced key or an old copy of the administrator's directory can sign one that the cell
   * refuses.
   */
  public @Nullable Placement findNewest() {
    return answers.values().stream()
        .map(PlacementStatus::placement)
        .distinct()
        .filter(candidate -> hasCorrectAnswer(answer -> isAtLeast(candidate, answer.placement())))
        .reduce((first, second) -> second.supersedes(first) ? second : first)
        .orElse(null);
  }

  /** Returns the signed placements of all answers, for which no correct replica need vouch. */
  public List<Placement> listUnconfirmed() {
    return answers.values().stream().map(PlacementStatus::placement).distinct().toList();
  }

  public void close() {
    dialNanos = Long.MAX_VALUE;
    links.keySet().forEach(Link::close);
    links.clear();
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    link.setMaxFrameBytes(Placement.MAX_ENCODED_BYTES + 2 * Long.BYTES);
    link.send(new ClientFrame.PlacementQuery(access.credential()).encode());
    if (offer != null) {
      link.send(offer.encode());
    }
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    try {
      PlacementStatus status = Decoder.decode(frame, PlacementStatus::readFrom);
      verifyPlacement(status.placement());
      answers.put(Objects.requireNonNull(links.get(link)), status);
    } catch (MalformedDataException e) {
      link.close();
      onClose(link, nowNanos);
    }
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    links.remove(link);
  }

  private boolean hasCorrectAnswer(Predicate<PlacementStatus> condition) {
    return answers.entrySet().stream()
            .filter(answer -> condition.test(answer.getValue()))
            .map(answer -> answer.getKey() % Thresholds.SLOT_COUNT)
            .distinct()
            .count()
        >= Thresholds.MATCHING_COPIES;
  }

  private static boolean isAtLeast(Placement placement, Placement other) {
    return placement.supersedes(other) || placement.equals(other);
  }

  /** One authority signs all cells' placements, and no two cells share an address and a port. */
  private void verifyPlacement(Placement placement) {
    GroupDescriptor descriptor = access.descriptor();
    boolean isOfCell =
        IntStream.range(0, Thresholds.SLOT_COUNT)
            .anyMatch(
                slot -> placement.findShardAt(slot, descriptor.addresses().get(slot)) != null);
    if (!isOfCell || !placement.isIssuedBy(descriptor.authorityKey(), verifier)) {
      throw new MalformedDataException("invalid placement with version=" + placement.version());
    }
  }
}
