package io.gridcast.storage.transfer;

import io.gridcast.base.MalformedDataException;
import io.gridcast.base.TokenBucket;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.storage.ViewLease;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves state to the keys of the current view, under its lease. Each endpoint has one link, a
 * bounded number of requests and reads, and its own rate limit, so no peer can delay another or
 * ordering.
 *
 * <p>A link replaces its endpoint's earlier one only at its first request. A handshake alone proves
 * nothing, since a hostile source can forward a joiner's connection to another source.
 *
 * <p>A new link waits for a lease that began after it opened. This thread can run while the
 * ordering thread is seconds behind the log, so its view may still name a removed key.
 */
final class TransferServer implements LinkListener {
  private static final int MAX_CONCURRENT_READS = 2;

  /** The least that one piece costs, so that requests for absent ones are limited too. */
  private static final int MIN_COST_BYTES = 4096;

  /** A correct member has its state, so it gets only a fraction of a joiner's rate. */
  private static final int MEMBER_COST_FACTOR = 64;

  /** Each lease costs the wormhole a signature, so reconnecting must not cause many. */
  private static final int LEASES_PER_SECOND = 1;

  private static final int LEASE_BURST = 4;

  private static final int MAX_IDLE_LINKS = 8;

  private static final long MIN_DRAIN_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int ENDPOINT_COUNT = Member.ENDPOINT_COUNT * Thresholds.SLOT_COUNT;
  private static final int MAX_ADMINISTRATOR_LINKS = 4;

  /** For all administrators together. With 4 sources, 4 GB take 10 s. */
  private static final int ADMINISTRATOR_BYTES_PER_SECOND = 96 << 20;

  private final TransferContext context;
  private final FileExporter exporter;

  /** The endpoints by address index, and then the administrators. */
  private final @Nullable Peer[] peers = new Peer[ENDPOINT_COUNT + MAX_ADMINISTRATOR_LINKS];

  private View view = View.INITIAL;
  private ViewLease lease = ViewLease.NONE;

  /** One endpoint. Its limits outlive its links, so that reconnecting does not reset them. */
  private static final class Peer {
    final int addressIndex;
    final TokenBucket byteBudget;
    final TokenBucket leaseBudget;
    final Deque<FileExporter.Request> requests = new ArrayDeque<>();
    final Deque<Link> idleLinks = new ArrayDeque<>();
    final FrameBuffers buffers;
    @Nullable Link link;
    long openedNanos;
    int readCount;
    long lastSentNanos;

    Peer(int addressIndex, TokenBucket byteBudget, FrameBuffers buffers, long nowNanos) {
      leaseBudget = new TokenBucket(LEASES_PER_SECOND, LEASE_BURST, nowNanos);
      this.buffers = buffers;
      this.addressIndex = addressIndex;
      this.byteBudget = byteBudget;
    }

    void closeLink() {
      if (link != null) {
        link.close();
      }
      link = null;
      requests.clear();
      buffers.discardIdleBuffers();
    }
  }

  TransferServer(TransferContext context, FileExporter exporter) {
    this.exporter = exporter;
    this.context = context;
  }

  void updateView(View newView) {
    view = newView;
    for (Peer peer : peers) {
      if (peer == null) {
        continue;
      }
      if (peer.link != null && !hasKey(peer.addressIndex, peer.link.getRemoteKey())) {
        peer.closeLink();
      }
      for (Link link : List.copyOf(peer.idleLinks)) {
        if (!hasKey(peer.addressIndex, link.getRemoteKey())) {
          peer.idleLinks.remove(link);
          link.close();
        }
      }
    }
  }

  void updateLease(ViewLease newLease) {
    lease = newLease;
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    for (int addressIndex = 0; addressIndex < ENDPOINT_COUNT; addressIndex++) {
      if (hasKey(addressIndex, link.getRemoteKey())) {
        Peer peer = getOrCreatePeer(addressIndex, nowNanos);
        if (peer.idleLinks.size() == MAX_IDLE_LINKS) {
          peer.idleLinks.remove().close();
        }
        peer.idleLinks.add(link);
        link.setMaxFrameBytes(PieceRequest.FRAME_BYTES);
        return;
      }
    }
    link.close();
  }

  /** Serves an administrator's link from its next frame on, if necessary in place of the oldest. */
  void addAdministratorLink(Link link, long nowNanos) {
    Peer peer =
        IntStream.range(ENDPOINT_COUNT, peers.length)
            .mapToObj(index -> getOrCreatePeer(index, nowNanos))
            .min(
                Comparator.comparingLong(
                    other -> other.link == null ? Long.MIN_VALUE : other.openedNanos))
            .orElseThrow();
    peer.idleLinks.add(link);
  }

  /** Closes the links of keys that are no longer in the view, or whose grants have ended. */
  void closeUnauthorizedLinks() {
    updateView(view);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    Peer peer = findPeer(link);
    if (peer == null) {
      return;
    }
    if (peer.idleLinks.remove(link)) {
      peer.closeLink();
      peer.link = link;
      peer.openedNanos = nowNanos;
    }
    try {
      FileExporter files =
          peer.addressIndex < ENDPOINT_COUNT ? exporter : exporter.restrictTo(link.getRemoteKey());
      peer.requests.add(files.decodeRequest(frame));
      if (peer.requests.size() > RequestWindow.MAX_SIZE) {
        peer.closeLink();
      }
    } catch (MalformedDataException e) {
      peer.closeLink();
    }
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    Peer peer = findPeer(link);
    if (peer != null && !peer.idleLinks.remove(link)) {
      peer.closeLink();
    }
  }

  /** Starts the reads that the limits allow, and returns when to poll again. */
  long poll(long nowNanos) {
    if (!lease.coversView(view, nowNanos)) {
      return Long.MAX_VALUE; // The requests wait for the renewal.
    }

    long deadlineNanos = Long.MAX_VALUE;
    for (Peer peer : peers) {
      if (peer != null && peer.link != null) {
        deadlineNanos =
            Math.min(
                deadlineNanos,
                lease.isConfirmedSince(peer.openedNanos)
                    ? startReads(peer, peer.link, nowNanos)
                    : requestLease(peer, nowNanos));
      }
    }
    return deadlineNanos;
  }

  /** Returns when to call again. */
  private long requestLease(Peer peer, long nowNanos) {
    if (context.counters().requiredLeaseStartNanos < peer.openedNanos) {
      if (!peer.leaseBudget.tryTake(1, nowNanos)) {
        return nowNanos + peer.leaseBudget.getWaitNanos(1, nowNanos);
      }
      context.counters().requiredLeaseStartNanos = nowNanos;
      context.ports().wakeOrdering().run();
    }
    return Long.MAX_VALUE;
  }

  private long startReads(Peer peer, Link link, long nowNanos) {
    while (!peer.requests.isEmpty() && peer.readCount < MAX_CONCURRENT_READS) {
      if (link.getQueuedBytes() > PieceResponse.getMaxFrameBytes(context.format())) {
        // Not every link polls when it drains. A peer that stops reading is checked ever more
        // rarely.
        return nowNanos + Math.max(MIN_DRAIN_CHECK_NANOS, (nowNanos - peer.lastSentNanos) / 4);
      }
      long waitNanos = peer.byteBudget.getWaitNanos(0, nowNanos);
      if (waitNanos > 0) {
        return nowNanos + waitNanos;
      }
      FileExporter.Request request = peer.requests.remove();
      peer.readCount++;
      context
          .tasks()
          .execute(
              () -> {
                FileExporter.Response response = request.readResponse(peer.buffers);
                context
                    .mailbox()
                    .postAction(readNanos -> sendResponse(peer, link, response, readNanos));
              });
    }
    return Long.MAX_VALUE;
  }

  private void sendResponse(Peer peer, Link link, FileExporter.Response response, long nowNanos) {
    int costBytes = MIN_COST_BYTES + Math.max(response.frameBytes(), MIN_COST_BYTES);
    boolean hasFullRate =
        peer.addressIndex >= ENDPOINT_COUNT || response.isStaged() || isJoiner(link.getRemoteKey());
    int costFactor = hasFullRate ? 1 : MEMBER_COST_FACTOR;
    peer.byteBudget.take((double) costBytes * costFactor, nowNanos);
    peer.readCount--;
    if (!link.equals(peer.link)) {
      return;
    }
    if (lease.coversView(view, nowNanos)) {
      peer.lastSentNanos = nowNanos;
      link.sendBuffer(
          response.buffer(),
          response.frameBytes(),
          () -> peer.buffers.releaseBuffer(response.buffer()));
    } else {
      peer.closeLink(); // The lease expired during the read. A joiner reconnects and asks again.
    }
  }

  /** Looks at every slot, since a hostile incarnation can announce a joiner's key as its own. */
  private boolean isJoiner(VerificationKey key) {
    return view.listJoiners().stream().anyMatch(joiner -> joiner.hasKey(key));
  }

  private boolean hasKey(int addressIndex, VerificationKey key) {
    if (addressIndex >= ENDPOINT_COUNT) {
      return !exporter.restrictTo(key).targets().isEmpty();
    }
    int slot = addressIndex % Thresholds.SLOT_COUNT;
    return view.listIncarnations(slot).stream()
        .anyMatch(
            member ->
                Member.getAddressIndex(slot, member.endpoint()) == addressIndex
                    && member.hasKey(key));
  }

  private Peer getOrCreatePeer(int addressIndex, long nowNanos) {
    Peer peer = peers[addressIndex];
    if (peer == null) {
      double burstBytes =
          (double) MAX_CONCURRENT_READS * PieceResponse.getMaxFrameBytes(context.format());
      long bytesPerSecond =
          addressIndex < ENDPOINT_COUNT
              ? context.options().serveBytesPerSecond()
              : ADMINISTRATOR_BYTES_PER_SECOND;
      TokenBucket byteBudget =
          addressIndex > ENDPOINT_COUNT
              ? getOrCreatePeer(ENDPOINT_COUNT, nowNanos).byteBudget
              : new TokenBucket((double) bytesPerSecond, burstBytes, nowNanos);
      peer = new Peer(addressIndex, byteBudget, new FrameBuffers(context.format()), nowNanos);
      peers[addressIndex] = peer;
    }
    return peer;
  }

  private @Nullable Peer findPeer(Link link) {
    for (Peer peer : peers) {
      if (peer != null && (link.equals(peer.link) || peer.idleLinks.contains(link))) {
        return peer;
      }
    }
    return null;
  }
}
