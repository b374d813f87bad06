package io.gridcast.replica.placement;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.link.Link;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ordering.Authenticator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The links on which clients read the placement, and administrators offer a newer one. */
public final class PlacementLinks {
  private static final int MAX_LINKS = 256;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ReplicaContext context;
  private final Authenticator authenticator;
  private final PlacementTracker tracker;

  /** When each link opened, oldest first. */
  private final Map<Link, Long> links = new LinkedHashMap<>();

  public PlacementLinks(
      ReplicaContext context, Authenticator authenticator, PlacementTracker tracker) {
    this.context = context;
    this.authenticator = authenticator;
    this.tracker = tracker;
    tracker.addListener((previous, next) -> links.keySet().forEach(this::sendStatus));
  }

  /** Adopts an accepted link if {@code credential} is valid for its key. */
  public boolean adoptLink(Link link, Credential credential, long nowNanos) {
    if (!credential.key().equals(link.getRemoteKey())
        || !authenticator.acceptsIssuer(credential)
        || !authenticator.isIssued(credential)) {
      return false;
    }
    if (links.size() == MAX_LINKS) {
      closeLink(links.keySet().iterator().next());
    }
    links.put(link, nowNanos);
    link.setMaxFrameBytes(Placement.MAX_ENCODED_BYTES);
    link.setReading(credential.canAdminister());
    sendStatus(link);
    return true;
  }

  /** Handles the link's only offer, if {@code link} is one of these. */
  public void handleFrame(Link link, byte[] frame) {
    if (!links.containsKey(link)) {
      return;
    }
    link.setReading(false);
    try {
      tracker.offerPlacement(Decoder.decode(frame, Placement::readFrom));
      tracker.getFirstPlacementVoter().recordClient();
    } catch (MalformedDataException e) {
      context.getCounters().increment(ReplicaCounter.REJECTED_MALFORMED);
    }
  }

  public void removeLink(Link link) {
    links.remove(link);
  }

  public void closeOverdueLinks(long nowNanos) {
    links.entrySet().stream()
        .filter(opened -> nowNanos - opened.getValue() > TIMEOUT_NANOS)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::closeLink);
  }

  private void sendStatus(Link link) {
    link.send(tracker.getStatus().encode());
  }

  private void closeLink(Link link) {
    links.remove(link);
    link.close();
  }
}
