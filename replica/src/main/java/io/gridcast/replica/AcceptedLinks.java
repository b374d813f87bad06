package io.gridcast.replica;

import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.VersionMismatch;
import io.gridcast.protocol.link.Link;
import io.gridcast.replica.clients.Clients;
import io.gridcast.replica.ordering.Authenticator;
import io.gridcast.replica.peers.Peers;
import io.gridcast.replica.placement.PlacementLinks;
import io.gridcast.replica.placement.PlacementTracker;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Holds accepted links until their first frame has proved them a client's or a peer's. */
final class AcceptedLinks {
  private static final int MAX_LINKS = 1024;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * The {@code claimedSlot} of a client that was told its group's shard or the protocol version,
   * and is to close the link.
   */
  private static final int REDIRECTED = -2;

  /** {@code claimedSlot} is set while the link waits for a view that names its key. */
  private record Candidate(long openedNanos, int claimedSlot) {}

  private final ReplicaContext context;
  private final Peers peers;
  private final Clients clients;
  private final PlacementTracker placements;
  private final PlacementLinks placementLinks;
  private final Authenticator authenticator;
  private byte[] placementFrame;
  private long nextWarningNanos = Long.MIN_VALUE;
  private final Map<Link, Candidate> candidates = new LinkedHashMap<>();

  AcceptedLinks(
      ReplicaContext context,
      Peers peers,
      Clients clients,
      PlacementTracker placements,
      Authenticator authenticator) {
    this.context = context;
    this.peers = peers;
    this.clients = clients;
    this.placements = placements;
    this.authenticator = authenticator;
    placementLinks = new PlacementLinks(context, authenticator, placements);
    placementFrame = new ReplicaFrame.PlacementUpdate(placements.getPlacement()).encode();
    placements.addListener(this::announcePlacement);
  }

  /**
   * Sends {@code next} to the clients whose addresses or trusted keys it changes, and to those
   * whose group begins to move, so that they notice a long pause.
   */
  private void announcePlacement(Placement previous, Placement next) {
    placementFrame = new ReplicaFrame.PlacementUpdate(next).encode();
    boolean affectsAll =
        !next.hosts().equals(previous.hosts()) || !next.keys().equals(previous.keys());
    clients.closeRetiredLinks(next.keys());
    List<Integer> previousGroups = previous.getShard(context.getSettings().shard()).groups();
    clients.sendToGroups(
        group -> previousGroups.contains(group) && (affectsAll || !isRoutedHere(group)),
        placementFrame);
  }

  private boolean isRoutedHere(int group) {
    return placements
        .getPlacement()
        .getShard(context.getSettings().shard())
        .groups()
        .contains(group);
  }

  void addLink(Link link, long nowNanos) {
    if (candidates.size() == MAX_LINKS) {
      rejectLink(candidates.keySet().iterator().next(), ReplicaCounter.REJECTED_UNAUTHORIZED);
    }
    candidates.put(link, new Candidate(nowNanos, -1));
  }

  void removeLink(Link link) {
    placementLinks.removeLink(link);
    candidates.remove(link);
  }

  void handleHello(Link link, byte[] frame, long nowNanos) {
    Candidate candidate = candidates.remove(link);
    if (candidate == null) {
      placementLinks.handleFrame(link, frame);
      return;
    }
    VersionMismatch mismatch = VersionMismatch.detectMismatch(frame);
    try {
      if (mismatch != null) {
        refuseVersion(link, mismatch, nowNanos);
      } else if (frame.length > 0 && frame[0] == PeerFrame.HELLO_TYPE) {
        int slot = ((PeerFrame.Hello) Decoder.decode(frame, PeerFrame::readFrom)).slot();
        if (!peers.adoptLink(link, slot, nowNanos)) {
          link.setReading(false); // The dialer may have seen its view before this replica has.
          candidates.put(link, new Candidate(candidate.openedNanos, slot));
        }
      } else if (!admitLink(link, Decoder.decode(frame, ClientFrame::readFrom), nowNanos)) {
        peers.restrictKey(link.getRemoteKey());
        rejectLink(link, ReplicaCounter.REJECTED_UNAUTHORIZED);
      }
    } catch (MalformedDataException e) {
      peers.restrictKey(link.getRemoteKey());
      rejectLink(link, ReplicaCounter.REJECTED_MALFORMED);
    }
  }

  private void refuseVersion(Link link, VersionMismatch mismatch, long nowNanos) {
    peers.restrictKey(link.getRemoteKey());
    context.getCounters().increment(ReplicaCounter.REJECTED_MALFORMED);
    link.send(mismatch.answer());
    link.setReading(false);
    candidates.put(link, new Candidate(nowNanos, REDIRECTED));
    if (nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      String reason =
          VersionMismatch.formatMismatch(mismatch.clientVersion(), Limits.PROTOCOL_VERSION);
      context.getPorts().host().logWarning("refused a client: " + reason);
    }
  }

  private boolean admitLink(Link link, ClientFrame first, long nowNanos) {
    return first instanceof ClientFrame.PlacementQuery query
        ? placementLinks.adoptLink(link, query.credential(), nowNanos)
        : first instanceof ClientFrame.Hello hello && admitClient(link, hello, nowNanos);
  }

  /** Sends a newer placement, and adopts the link if this shard holds the client's group. */
  private boolean admitClient(Link link, ClientFrame.Hello hello, long nowNanos) {
    Placement placement = placements.getPlacement();
    Credential credential = hello.credential();
    boolean isPinned =
        hello.placementVersion() == Placement.PINNED_VERSION
            && credential.client().role() == Role.ADMINISTRATOR;
    boolean isRouted = isPinned || isRoutedHere(credential.group());
    if (!isRouted || !clients.adoptLink(link, credential, isPinned, nowNanos)) {
      if (!credential.key().equals(link.getRemoteKey()) || !authenticator.isIssued(credential)) {
        return false;
      }
      link.markGenuineHello();
      if (isRouted) {
        placements.getFirstPlacementVoter().recordClient();
      }
      // A client with a newer placement dials again, until this replica has caught up.
      if (isRouted
          || hello.placementVersion() > placement.version()
          || placement.findShardOfGroup(credential.group()) == null) {
        return false;
      }
      // Closing a socket with unread input resets it, which could discard the placement.
      link.setReading(false);
      candidates.put(link, new Candidate(nowNanos, REDIRECTED));
    }
    placements.getFirstPlacementVoter().recordClient();
    if (hello.placementVersion() < placement.version()) {
      link.send(placementFrame);
    }
    return true;
  }

  /** Adopts the waiting peer links whose keys the newest view names. */
  void adoptWaitingPeers(long nowNanos) {
    for (Link link : List.copyOf(candidates.keySet())) {
      int slot = Objects.requireNonNull(candidates.get(link)).claimedSlot;
      if (slot >= 0 && peers.adoptLink(link, slot, nowNanos)) {
        candidates.remove(link);
        link.setReading(true);
      }
    }
  }

  void closeOverdueLinks(long nowNanos) {
    placementLinks.closeOverdueLinks(nowNanos);
    for (Link link : List.copyOf(candidates.keySet())) {
      Candidate candidate = Objects.requireNonNull(candidates.get(link));
      if (nowNanos - candidate.openedNanos <= TIMEOUT_NANOS) {
        continue;
      }
      if (candidate.claimedSlot == REDIRECTED) {
        candidates.remove(link);
        link.close();
      } else {
        rejectLink(link, ReplicaCounter.REJECTED_UNAUTHORIZED);
      }
    }
  }

  private void rejectLink(Link link, ReplicaCounter counter) {
    candidates.remove(link);
    link.close();
    context.getCounters().increment(counter);
  }
}
