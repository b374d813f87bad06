package io.gridcast.replica;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.link.Link;
import io.gridcast.replica.clients.Clients;
import io.gridcast.replica.peers.Peers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Holds accepted links until their first frame has proved them a client's or a peer's. */
final class AcceptedLinks {
  private static final int MAX_LINKS = 1024;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** {@code claimedSlot} is set while the link waits for a view that names its key. */
  private record Candidate(long openedNanos, int claimedSlot) {}

  private final ReplicaContext context;
  private final Peers peers;
  private final Clients clients;
  private final Map<Link, Candidate> candidates = new LinkedHashMap<>();

  AcceptedLinks(ReplicaContext context, Peers peers, Clients clients) {
    this.context = context;
    this.peers = peers;
    this.clients = clients;
  }

  void addLink(Link link, long nowNanos) {
    if (candidates.size() == MAX_LINKS) {
      rejectLink(candidates.keySet().iterator().next(), ReplicaCounter.REJECTED_UNAUTHORIZED);
    }
    candidates.put(link, new Candidate(nowNanos, -1));
  }

  void removeLink(Link link) {
    candidates.remove(link);
  }

  void handleHello(Link link, byte[] frame, long nowNanos) {
    Candidate candidate = candidates.remove(link);
    if (candidate == null) {
      return;
    }
    try {
      if (frame.length > 0 && frame[0] == PeerFrame.HELLO_TYPE) {
        int slot = ((PeerFrame.Hello) Decoder.decode(frame, PeerFrame::readFrom)).slot();
        if (!peers.adoptLink(link, slot, nowNanos)) {
          link.setReading(false); // The dialer may have seen its view before this replica has.
          candidates.put(link, new Candidate(candidate.openedNanos, slot));
        }
      } else if (!(Decoder.decode(frame, ClientFrame::readFrom) instanceof ClientFrame.Hello hello
          && clients.adoptLink(link, hello.credential(), nowNanos))) {
        peers.restrictKey(link.getRemoteKey());
        rejectLink(link, ReplicaCounter.REJECTED_UNAUTHORIZED);
      }
    } catch (MalformedDataException e) {
      peers.restrictKey(link.getRemoteKey());
      rejectLink(link, ReplicaCounter.REJECTED_MALFORMED);
    }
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
    for (Link link : List.copyOf(candidates.keySet())) {
      if (nowNanos - Objects.requireNonNull(candidates.get(link)).openedNanos > TIMEOUT_NANOS) {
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
