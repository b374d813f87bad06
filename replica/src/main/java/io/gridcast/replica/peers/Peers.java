package io.gridcast.replica.peers;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.base.TokenBucket;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The links to the other slots' incarnations in the newest view, with their limits. Without a lease
 * that view may name removed keys, so no link is opened, and no proposal is sent or accepted.
 */
public final class Peers implements LinkListener {
  /** A peer that reads slowly misses proposals beyond this, and fetches them later. */
  private static final int MAX_QUEUED_BYTES = 4 * Limits.MAX_BATCH_BYTES;

  /** A lone frame costs a wake-up with cold caches. */
  private static final int FRAME_COST_MICROS = 40;

  private static final int FETCH_OVERHEAD_BYTES = 10_000;
  private static final int BYTES_PER_MICRO = 1000;

  /** A peer that is accused of flooding pays this multiple, so it is hardly read until it stops. */
  private static final int FLOODER_PRICE_FACTOR = 20;

  private static final long MIN_REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_REDIAL_DOUBLINGS = 6;
  private static final int RESTRICTED_TICKS = 3;

  /** Receives the peers' frames, other than those of the link itself. */
  public interface Listener {

    void onProposal(int slot, PeerFrame.Proposal proposal, long nowNanos);

    /** {@code peerId} is a slot, or identifies a successor. {@link Peers} takes it for a slot. */
    void onFetch(int peerId, PeerFrame.Fetch fetch, long nowNanos);

    void onFetched(int slot, PeerFrame.Fetched fetched, long nowNanos);

    void onNotStored(int slot, Digest digest, long nowNanos);

    void onLinkOpened(int peerId);

    /** Returns false if {@code placement} is forged. */
    boolean onPlacement(int slot, Placement placement);
  }

  private final ReplicaContext context;
  private final Listener listener;
  private final FailureDetector detector;
  private final List<Peer> peers = new ArrayList<>();

  /** Half of what each peer lets this replica waste, since a client can cause any resend. */
  private final TokenBucket resendBudget;

  private int restrictedSlotMask;

  public Peers(ReplicaContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
    this.detector = new FailureDetector(context);
    resendBudget =
        new TokenBucket(
            Peer.WASTE_MICROS_PER_SECOND / 2.0,
            Peer.WASTE_BURST_MICROS / 2.0,
            context.getPorts().clock().getAsLong());
  }

  /** Returns what a peer charges for a frame of {@code byteCount} bytes that achieved nothing. */
  private static double getWasteMicros(int byteCount) {
    return FRAME_COST_MICROS + (double) byteCount / BYTES_PER_MICRO;
  }

  /** Closes the links of incarnations that have left the view, and adds those that have entered. */
  public void updateView(long nowNanos) {
    View view = context.getView();
    for (Peer peer : List.copyOf(peers)) {
      if (!view.hasKey(peer.slot, peer.member.key())) {
        peer.closeLink();
        peers.remove(peer);
      }
    }
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      for (Member member : view.listIncarnations(slot)) {
        if (slot != context.getSlot()) {
          Peer peer = findPeer(slot, member.key());
          if (peer == null) {
            peer = new Peer(slot, member, nowNanos);
            detector.onPeerAdded(peer);
            peers.add(peer);
          }
          peer.isSuccessor = member.equals(view.successors().get(slot));
        }
      }
    }
    restrictHosts();
  }

  /** Adopts an accepted link if its key is that of {@code slot} in the newest view. */
  public boolean adoptLink(Link link, int slot, long nowNanos) {
    Peer peer = findPeer(slot, link.getRemoteKey());
    if (peer == null || !mayOpenLink(peer, nowNanos) || slot < context.getSlot()) {
      return false;
    }
    peer.closeLink();
    peer.link = link;
    openLink(peer, link, nowNanos);
    return true;
  }

  /** Restricts the host of the peer that has {@code key}, if any, whose hello was refused. */
  public void restrictKey(VerificationKey key) {
    for (Peer peer : peers) {
      if (peer.member.hasKey(key)) {
        peer.restrictedTickCount = RESTRICTED_TICKS;
      }
    }
    restrictHosts();
  }

  public boolean ownsLink(Link link) {
    return findPeer(link) != null;
  }

  /** Dials the lower slots that have no link, and resumes throttled links. */
  public void maintainLinks(long nowNanos) {
    for (Peer peer : peers) {
      if (peer.link == null) {
        if (peer.slot < context.getSlot()
            && mayOpenLink(peer, nowNanos)
            && context.isDue(peer.nextDialNanos, nowNanos)) {
          peer.link =
              context
                  .getPorts()
                  .network()
                  .connect(Member.getAddressIndex(peer.slot, peer.member.endpoint()), this);
          peer.nextDialNanos =
              nowNanos
                  + (MIN_REDIAL_NANOS << Math.min(peer.failedDialCount++, MAX_REDIAL_DOUBLINGS));
        }
      } else if (peer.isThrottled) {
        peer.wasThrottledInTick = true;
        // Resume with room for many frames, so that a flood causes few wake-ups.
        if (context.isDue(
            nowNanos + peer.wasteBudget.getWaitNanos(20 * FRAME_COST_MICROS, nowNanos), nowNanos)) {
          peer.isThrottled = false;
          peer.updateReading();
        }
      } else if (peer.awaitsFetchBudget
          && context.isDue(
              nowNanos + peer.fetchBudget.getWaitNanos(20 * FETCH_OVERHEAD_BYTES, nowNanos),
              nowNanos)) {
        peer.awaitsFetchBudget = false;
        peer.updateReading();
      }
    }
  }

  public void runTick(boolean isHostSaturated, long nowNanos) {
    for (Peer peer : peers) {
      // A reachable member fetches a batch at its commit, so old credit would only serve a flood.
      peer.fetchCredit /= detector.isResponsive(peer, nowNanos) ? 2 : 1;
    }
    detector.runTick(peers, isHostSaturated, nowNanos);
    restrictHosts();
  }

  public void send(int slot, byte[] frame) {
    Peer peer = findPeer(slot);
    if (peer != null) {
      send(peer, frame);
    }
  }

  /** Returns whether a fetch for {@code slot} has to wait for the answers to earlier ones. */
  public boolean isFetchWindowFull(int slot, boolean isOldest, long nowNanos) {
    Peer peer = findPeer(slot);
    return peer != null && peer.fetchWindow.isFull(isOldest, nowNanos);
  }

  /** {@code isRepeat} says whether {@code slot} has been asked for the same batch before. */
  public void sendFetch(int slot, byte[] frame, boolean isRepeat, long nowNanos) {
    Peer peer = findPeer(slot);
    if (peer != null && peer.isOpen) {
      peer.fetchWindow.onFetchSent(isRepeat, nowNanos);
      send(peer, frame);
    }
  }

  /** {@code wasMissing} says whether this is the first copy of the batch from any source. */
  public void onBatchSupplied(int slot, boolean wasMissing) {
    Peer peer = findPeer(slot);
    if (peer != null) {
      peer.fetchWindow.onBatchSupplied(wasMissing);
    }
  }

  public void multicast(byte[] frame, long nowNanos) {
    if (context.isViewLeased(nowNanos)) {
      for (Peer peer : peers) {
        send(peer, frame);
      }
    }
  }

  /** Multicasts {@code frames} again, unless the peers could take that for a flood. */
  public void resendFrames(List<byte[]> frames, long nowNanos) {
    double wasteMicros = frames.stream().mapToDouble(frame -> getWasteMicros(frame.length)).sum();
    if (resendBudget.tryTake(wasteMicros, nowNanos)) {
      frames.forEach(frame -> multicast(frame, nowNanos));
    }
  }

  /** Returns whether {@code slot} answers promptly and is not known to misbehave. */
  public boolean isResponsive(int slot, long nowNanos) {
    Peer peer = findPeer(slot);
    return peer != null && detector.isResponsive(peer, nowNanos);
  }

  /** Returns a bit for each peer that {@link #isResponsive}. */
  public int getResponsiveSlots(long nowNanos) {
    int slots = 0;
    for (Peer peer : peers) {
      slots |= !peer.isSuccessor && detector.isResponsive(peer, nowNanos) ? 1 << peer.slot : 0;
    }
    return slots;
  }

  /** Returns a bit for each peer that answers far more slowly than the others. */
  public int getLaggingSlots() {
    int slots = 0;
    for (Peer peer : peers) {
      slots |= !peer.isSuccessor && FailureDetector.isLagging(peer) ? 1 << peer.slot : 0;
    }
    return slots;
  }

  public boolean areAllConnected() {
    return peers.stream()
        .allMatch(peer -> peer.isOpen || peer.isSuccessor || peer.faultReason != null);
  }

  public boolean isFaulty(int slot) {
    Peer peer = findPeer(slot);
    return peer != null && peer.faultReason != null;
  }

  /**
   * Records that {@code slot} did what no correct replica does. It is accused, and has no link,
   * until it is gone.
   */
  public void markFaulty(int slot, AccusationReason reason, ReplicaCounter counter) {
    context.getCounters().increment(counter);
    Peer peer = findPeer(slot);
    if (peer != null && peer.faultReason == null) {
      peer.faultReason = reason;
      peer.closeLink();
      restrictHosts();
      detector.accuse(peer, reason);
    }
  }

  /**
   * Charges {@code slot} for a frame that achieved nothing, and throttles it when it is in debt.
   */
  public void chargeUnproductiveFrame(int slot, int byteCount, long nowNanos) {
    Peer peer = findPeer(slot);
    if (peer == null || peer.link == null) {
      return;
    }
    peer.wasteBudget.take(
        (FailureDetector.isFlooding(peer) ? FLOODER_PRICE_FACTOR : 1) * getWasteMicros(byteCount),
        nowNanos);
    if (peer.wasteBudget.getWaitNanos(0, nowNanos) > 0 && !peer.isThrottled) {
      peer.isThrottled = true;
      peer.wasThrottledInTick = true;
      peer.updateReading();
      context.getCounters().increment(ReplicaCounter.REJECTED_OVER_BUDGET);
      restrictHosts();
    }
  }

  /** Returns whether {@code slot} is within its budget for repair traffic, and can take more. */
  public boolean mayServeFetch(int slot, long nowNanos) {
    Peer peer = findPeer(slot);
    return peer != null
        && peer.link != null
        && peer.link.getQueuedBytes() < MAX_QUEUED_BYTES / 2
        && peer.fetchBudget.getWaitNanos(0, nowNanos) == 0;
  }

  /**
   * {@code isFirstCopy} says whether it supplies a committed batch to {@code slot} the first time.
   */
  public void chargeFetch(int slot, int byteCount, boolean isFirstCopy, long nowNanos) {
    Peer peer = findPeer(slot);
    if (peer == null || peer.link == null) {
      return;
    }
    peer.fetchBudget.take(byteCount + FETCH_OVERHEAD_BYTES, nowNanos);
    if (!peer.isMemberOf(context.getView())) {
      // A joiner fetches every batch and sends no proposal, so its link is read at the budget's
      // rate.
      if (peer.fetchBudget.getWaitNanos(0, nowNanos) > 0) {
        peer.awaitsFetchBudget = true;
        peer.updateReading();
      }
    } else if (!isFirstCopy) {
      takeFetchCredit(peer, nowNanos);
    }
  }

  /** A fetch that a commit explains is no waste, also if it is refused or its sender is accused. */
  private void takeFetchCredit(Peer member, long nowNanos) {
    if (member.fetchCredit > 0) {
      member.fetchCredit--;
    } else {
      chargeUnproductiveFrame(member.slot, 0, nowNanos);
    }
  }

  /** Charges a fetch that {@link #mayServeFetch} has refused. A joiner's is no sign of a flood. */
  public void chargeRefusedFetch(int slot, long nowNanos) {
    Peer peer = findPeer(slot);
    if (peer != null && !peer.isMemberOf(context.getView())) {
      chargeFetch(slot, 0, false, nowNanos);
    } else if (peer != null) {
      takeFetchCredit(peer, nowNanos);
    }
  }

  /** Notes a committed batch, which each peer may have to fetch, and fetch again. */
  public void addFetchCredit() {
    for (Peer peer : peers) {
      peer.fetchCredit = Math.min(Peer.MAX_FETCH_CREDIT, peer.fetchCredit + 2);
      peer.fetchWindow.onBatchCommitted();
    }
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    Peer peer = findPeer(link);
    if (peer == null) {
      link.close();
    } else if (peer.member.key().equals(link.getRemoteKey())) {
      link.send(new PeerFrame.Hello(context.getSlot()).encode());
      openLink(peer, link, nowNanos);
    } else {
      peer.closeLink();
    }
  }

  @Override
  public void onFrame(Link link, byte[] bytes, long nowNanos) {
    Peer peer = findPeer(link);
    if (peer == null) {
      return;
    }
    PeerFrame frame;
    try {
      frame = Decoder.decode(bytes, PeerFrame::readFrom);
    } catch (MalformedDataException e) {
      markFaulty(peer.getId(), AccusationReason.BAD_DATA, ReplicaCounter.REJECTED_MALFORMED);
      chargeUnproductiveFrame(peer.getId(), bytes.length, nowNanos);
      return;
    }
    if (frame instanceof PeerFrame.Proposal proposal && !peer.isSuccessor) {
      if (context.isViewLeased(nowNanos)) {
        listener.onProposal(peer.slot, proposal, nowNanos);
      }
    } else if (frame instanceof PeerFrame.Fetch fetch) {
      listener.onFetch(peer.getId(), fetch, nowNanos);
    } else if (frame instanceof PeerFrame.Fetched fetched && !peer.isSuccessor) {
      listener.onFetched(peer.slot, fetched, nowNanos);
    } else if (frame instanceof PeerFrame.NotStored answer && !peer.isSuccessor) {
      listener.onNotStored(peer.slot, answer.digest(), nowNanos);
    } else if (frame instanceof PeerFrame.PlacementOffer offer
        && !listener.onPlacement(peer.slot, offer.placement())) {
      markFaulty(peer.getId(), AccusationReason.BAD_DATA, ReplicaCounter.REJECTED_SIGNATURE);
    } else {
      chargeUnproductiveFrame(peer.getId(), bytes.length, nowNanos);
      if (frame instanceof PeerFrame.Ping ping && link.getQueuedBytes() < 2 * MAX_QUEUED_BYTES) {
        link.send(new PeerFrame.Pong(ping.token()).encode());
      } else if (frame instanceof PeerFrame.Pong pong) {
        peer.failedDialCount = 0;
        detector.onPong(peer, pong.token(), nowNanos);
      }
    }
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    Peer peer = findPeer(link);
    if (peer != null) {
      peer.closeLink();
    }
  }

  /** Each handshake costs a millisecond, so this does not wait for an accusation or a rebuild. */
  private void restrictHosts() {
    int slotMask = 0;
    for (Peer peer : peers) {
      slotMask |= FailureDetector.isMisbehaving(peer) ? 1 << peer.slot : 0;
    }
    if (slotMask != restrictedSlotMask) {
      restrictedSlotMask = slotMask;
      context.getPorts().network().restrictHosts(slotMask);
    }
  }

  private boolean mayOpenLink(Peer peer, long nowNanos) {
    return peer.faultReason == null && context.isViewLeased(nowNanos);
  }

  private void openLink(Peer peer, Link link, long nowNanos) {
    peer.isOpen = true;
    link.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
    link.useLongTurns();
    detector.sendPing(peer, nowNanos);
    listener.onLinkOpened(peer.getId());
  }

  private static void send(Peer peer, byte[] frame) {
    if (peer.link != null && peer.isOpen && peer.link.getQueuedBytes() < MAX_QUEUED_BYTES) {
      peer.link.send(frame);
    }
  }

  private @Nullable Peer findPeer(int slot, VerificationKey key) {
    return peers.stream()
        .filter(peer -> peer.slot == slot && peer.member.hasKey(key))
        .findAny()
        .orElse(null);
  }

  private @Nullable Peer findPeer(int peerId) {
    for (Peer peer : peers) {
      if (peer.getId() == peerId) {
        return peer;
      }
    }
    return null;
  }

  private @Nullable Peer findPeer(Link link) {
    for (Peer peer : peers) {
      if (link.equals(peer.link)) {
        return peer;
      }
    }
    return null;
  }
}
