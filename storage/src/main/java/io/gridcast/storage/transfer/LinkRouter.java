package io.gridcast.storage.transfer;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.transfer.TransferStatus;
import io.gridcast.storage.engine.GroupEngine;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Routes the links of the transfer port. A key with a grant is an administrator's, and its first
 * frame selects the link's use: a {@link PieceRequest}, or one of the two bytes here.
 */
final class LinkRouter implements LinkListener {
  /** The replica sends each {@link TransferStatus} of the key when it changes. */
  static final byte STATUS_HELLO = 0x40;

  /** The replica sends requests, and the administrator serves them. Replicas cannot dial it. */
  static final byte UPLOAD_HELLO = 0x41;

  private static final int MAX_IDLE_LINKS = 32;
  private static final int MAX_STATUS_LINKS = 4;
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final List<GroupEngine> groups;
  private final TransferServer server;
  private final PeerSource source;
  private final Deque<Link> idleLinks = new ArrayDeque<>();
  private final Map<Link, List<TransferStatus>> sentStatuses = new LinkedHashMap<>();

  /** The keys that may have a link here, at the server or at the source. */
  private final Set<VerificationKey> connectedKeys = new HashSet<>();

  private long nextStatusNanos = Long.MIN_VALUE;

  LinkRouter(List<GroupEngine> groups, TransferServer server, PeerSource source) {
    this.groups = groups;
    this.server = server;
    this.source = source;
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    if (!hasGrant(link.getRemoteKey())) {
      server.onOpen(link, nowNanos);
      return;
    }
    if (idleLinks.size() == MAX_IDLE_LINKS) {
      idleLinks.remove().close();
    }
    idleLinks.add(link);
    connectedKeys.add(link.getRemoteKey());
    link.setMaxFrameBytes(PieceRequest.FRAME_BYTES);
  }

  /** Only an upload has frames that are longer than a request. */
  @Override
  public byte[] allocateBuffer(int frameBytes) {
    return frameBytes > PieceRequest.FRAME_BYTES && source.findLink() != null
        ? source.allocateBuffer(frameBytes)
        : new byte[frameBytes];
  }

  @Override
  public void onBuffer(Link link, byte[] buffer, int frameBytes, long nowNanos) {
    if (link.equals(source.findLink())) {
      source.onBuffer(link, buffer, frameBytes, nowNanos);
    } else {
      onFrame(link, Arrays.copyOf(buffer, frameBytes), nowNanos);
    }
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    if (link.equals(source.findLink())) {
      source.onFrame(link, frame, nowNanos);
    } else if (idleLinks.remove(link)) {
      handleFirstFrame(link, frame, nowNanos);
    } else if (sentStatuses.containsKey(link)) {
      closeLink(link, nowNanos);
    } else {
      server.onFrame(link, frame, nowNanos);
    }
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    idleLinks.remove(link);
    sentStatuses.remove(link);
    if (link.equals(source.findLink())) {
      source.onClose(link, nowNanos);
    }
    server.onClose(link, nowNanos);
  }

  /** Closes the links whose grants have ended, sends statuses, and returns when to poll again. */
  long poll(long nowNanos) {
    if (connectedKeys.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (nowNanos >= nextStatusNanos) {
      nextStatusNanos = nowNanos + STATUS_INTERVAL_NANOS;
      if (connectedKeys.removeIf(key -> !hasGrant(key))) {
        closeUnauthorizedLinks(nowNanos);
      }
      sentStatuses.replaceAll(this::sendStatuses);
    }
    return nextStatusNanos;
  }

  private void handleFirstFrame(Link link, byte[] frame, long nowNanos) {
    if (frame.length != 1) {
      server.addAdministratorLink(link, nowNanos);
      server.onFrame(link, frame, nowNanos);
    } else if (frame[0] == STATUS_HELLO) {
      if (sentStatuses.size() == MAX_STATUS_LINKS) {
        closeLink(sentStatuses.keySet().iterator().next(), nowNanos);
      }
      sentStatuses.put(link, List.of());
    } else if (frame[0] != UPLOAD_HELLO || !source.tryAdoptLink(link)) {
      link.close();
    }
  }

  private void closeUnauthorizedLinks(long nowNanos) {
    server.closeUnauthorizedLinks();
    List<Link> links = new ArrayList<>(idleLinks);
    links.addAll(sentStatuses.keySet());
    Optional.ofNullable(source.findLink()).ifPresent(links::add);
    links.stream()
        .filter(link -> !connectedKeys.contains(link.getRemoteKey()))
        .forEach(link -> closeLink(link, nowNanos));
  }

  private List<TransferStatus> sendStatuses(Link link, List<TransferStatus> sent) {
    if (link.getQueuedBytes() > 0) {
      return sent;
    }
    List<TransferStatus> statuses = new ArrayList<>();
    for (GroupEngine group : groups) {
      statuses.addAll(group.getTransfers().listStatuses(group.getGroup(), link.getRemoteKey()));
    }
    statuses.stream()
        .filter(status -> !sent.contains(status))
        .forEach(status -> link.send(status.encode()));
    return statuses;
  }

  private void closeLink(Link link, long nowNanos) {
    link.close();
    onClose(link, nowNanos);
  }

  private boolean hasGrant(VerificationKey key) {
    return groups.stream().anyMatch(group -> group.hasGrant(key));
  }
}
