package io.gridcast.client.internal.link;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.internal.lease.Lease;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ProposerOrder;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The links to a group's 7 slots. A slot is <em>active</em> while its link is open, the link's key
 * is that of a member of the view, that member has sent the accepted origin, and the lease is
 * valid. Only active slots get requests and subscriptions, and only their copies count. The
 * <em>primary</em> is the slot with which whatever crosses the link only once is exchanged.
 */
public final class ReplicaLinks implements LinkListener {
  /** Bounds the handshakes and signature checks that a misbehaving slot can cause. */
  private static final long PENALTY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How long a key may stay connected while no view names it. */
  private static final long UNKNOWN_KEY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** About 3 handshakes. */
  private static final int REDIAL_SPACING_BYTES = 6000;

  /** Receives what passes the checks of membership and lease. */
  public interface Listener {
    void onLinkOpen(int slot, boolean isKeyInView, long nowNanos);

    /**
     * These slots may have missed frames, or sent frames that did not count. Those in {@code
     * intactMask} have only waited for a lease, and all their frames have counted.
     */
    void onSlotsActivated(int slotMask, int intactMask, long nowNanos);

    /** The incarnation that was the member in {@code slot} is no longer in the view. */
    void onMemberLeft(int slot);

    /** The lease names its first history, or another one than before. */
    void onHistoryAdopted(HistoryId historyId);

    /** The group is in another shard, and every member has left. */
    void onShardChanged();

    boolean awaitsReply(long requestId);

    void onMemberFrame(int slot, ReplicaFrame frame, byte[] frameBytes, long nowNanos);
  }

  private final Credential credential;
  private final ShardRoute route;
  private final Lease lease;
  private final LinkEstimate estimate;
  private final Listener listener;
  private final LongPredicate isAwaited;

  private final ReplicaLink[] links = new ReplicaLink[Thresholds.SLOT_COUNT];
  private final FloodDetector floodDetector = new FloodDetector();
  private final StandbyLinks standby;
  private int openMask;
  private int memberMask;
  private int knownKeyMask;
  private int activeMask;

  /** The slots that have sent the accepted origin. */
  private int originMask;

  private boolean needsOriginCount;

  /** The slots that were active, and have since lost neither their link nor a frame. */
  private int intactMask;

  private int primarySlot;

  /** When the largest recent transmission has left the link that all slots share. */
  private long deliveredAtNanos = Long.MIN_VALUE;

  /** Until when every other frame may be queued behind a copy that takes most of a lease. */
  private long blockedUntilNanos = Long.MIN_VALUE;

  /** Until when the last frame of any slot suggests that more are queued on the downlink. */
  private long busyUntilNanos = Long.MIN_VALUE;

  public ReplicaLinks(
      Credential credential,
      ShardRoute route,
      Lease lease,
      LinkEstimate estimate,
      RandomGenerator random,
      RedialLimiter limiter,
      Listener listener) {
    this.credential = credential;
    this.route = route;
    this.lease = lease;
    this.estimate = estimate;
    this.primarySlot = ProposerOrder.getSlot(credential.group(), credential.client(), 0);
    this.listener = listener;
    this.isAwaited = listener::awaitsReply;

    Arrays.setAll(
        links, slot -> new ReplicaLink(0, lease.getHostKeys().get(slot), random, limiter));
    standby = new StandbyLinks(lease.getHostKeys(), random, limiter);
  }

  public int getOpenMask() {
    return openMask;
  }

  /** Returns the slots whose open link leads to a member of the view, leased or not. */
  public int getMemberMask() {
    return memberMask;
  }

  public int getActiveMask() {
    return activeMask;
  }

  /** Returns whether every member of the view is active. */
  public boolean areAllActive() {
    return IntStream.range(0, links.length)
        .allMatch(slot -> Slots.contains(activeMask, slot) || !lease.getView().isMember(slot));
  }

  /** Returns why the replicas refuse this client, or null. */
  public @Nullable String describeRefusal() {
    return HelloRefusals.describeRefusal(links);
  }

  public int getPrimarySlot() {
    return primarySlot;
  }

  /** Makes the first slot in {@code slotMask} from the primary on the primary, or returns -1. */
  public int choosePrimary(int slotMask) {
    if (slotMask == 0) {
      return -1;
    }
    while (!Slots.contains(slotMask, primarySlot)) {
      primarySlot = (primarySlot + 1) % links.length;
    }
    int threshold = estimate.getDigestThreshold();
    for (int slot = 0; slot < links.length; slot++) {
      if (Slots.contains(activeMask, slot)) {
        links[slot].setDigestThreshold(
            slot == primarySlot ? ClientFrame.DigestThreshold.NONE : threshold);
      }
    }
    return primarySlot;
  }

  /** Returns the slots from which a frame has begun to arrive. */
  public int getReceivingMask() {
    return selectLinks(ReplicaLink::hasPartialFrame);
  }

  /** Returns the active slots that have sent a frame since {@code startNanos}. */
  public int getHeardMask(long startNanos) {
    return activeMask & selectLinks(link -> link.frameAtNanos >= startNanos);
  }

  private int selectLinks(Predicate<ReplicaLink> condition) {
    int mask = 0;
    for (int slot = 0; slot < links.length; slot++) {
      mask |= condition.test(links[slot]) ? 1 << slot : 0;
    }
    return mask;
  }

  /** Returns the sum of {@link Link#getReceivedBytes} of the slots in {@code slotMask}. */
  public long sumReceivedBytes(int slotMask) {
    long byteCount = 0;
    for (int slot = 0; slot < links.length; slot++) {
      byteCount += Slots.contains(slotMask, slot) ? links[slot].getReceivedBytes() : 0;
    }
    return byteCount;
  }

  /** Returns the slots that have not answered the last lease request on their link. */
  public int getOwedGrantMask() {
    return selectLinks(link -> link.owesGrant);
  }

  public void requestLease(int slotMask, ClientFrame.LeaseRequest request, long nowNanos) {
    for (int slot = 0; slot < links.length; slot++) {
      links[slot].owesGrant |= Slots.contains(slotMask & openMask, slot);
    }
    send(slotMask, request.encode(), true, nowNanos);
  }

  /** See {@link Link#setTailProbes}. */
  public void setTailProbes(boolean isEnabled) {
    for (ReplicaLink link : links) {
      link.setTailProbes(isEnabled);
    }
  }

  public void flushFrames() {
    route.getNetwork().flush();
  }

  /** Returns whether an answer may be queued behind other slots' frames. */
  public boolean isDownlinkBusy(long nowNanos) {
    return getReceivingMask() != 0 || nowNanos < busyUntilNanos;
  }

  /** Replaces the time until which the downlink counts as blocked. */
  void setBlockedUntil(long untilNanos) {
    blockedUntilNanos = untilNanos;
  }

  /** Returns whether a late answer says nothing about its member, so that asking more is waste. */
  public boolean isBlocked(long nowNanos) {
    return nowNanos < blockedUntilNanos;
  }

  /** Sends {@code frame} to each open link in {@code slotMask}. */
  public void send(int slotMask, byte[] frame, boolean expectsAnswer, long nowNanos) {
    deliveredAtNanos =
        Math.max(
            deliveredAtNanos,
            nowNanos + estimate.getTransferNanos((long) Integer.bitCount(slotMask) * frame.length));
    for (int slot = 0; slot < links.length; slot++) {
      // A joiner owes no answer. A dropped frame closes the link, so reconnecting resends it.
      boolean isJoiner = Slots.contains(knownKeyMask & ~memberMask, slot);
      if (Slots.contains(slotMask, slot)
          && !links[slot].send(frame, expectsAnswer && !isJoiner, deliveredAtNanos)) {
        dropLink(slot, 0, nowNanos);
      }
    }
  }

  /** Ends an expired lease, and drops and dials the links that are due. */
  public void poll(long nowNanos) {
    blockedUntilNanos = isBlocked(nowNanos) ? blockedUntilNanos : Long.MIN_VALUE;
    followPlacement(nowNanos);
    if (route.isWaiting(nowNanos)) {
      return;
    }
    updateActiveMask(nowNanos);
    for (int slot = 0; slot < links.length; slot++) {
      if (nowNanos >= links[slot].getAnswerDueNanos()) {
        links[slot].extendAnswerTimeout(getExtraTimeoutNanos(slot, nowNanos));
      }
      if (nowNanos >= getDropAtNanos(slot)) {
        dropLink(slot, 0, nowNanos);
      }
      links[slot].dialIfDue(slot, route.getNetwork(), this, nowNanos);
    }
    standby.dialDueLinks(route.getNetwork(), this, nowNanos);
  }

  public long getDeadlineNanos() {
    if (route.getWaitEndNanos() != Long.MIN_VALUE) {
      return route.getWaitEndNanos();
    }
    long deadlineNanos = activeMask != 0 ? lease.getExpiryNanos() : Long.MAX_VALUE;
    if (blockedUntilNanos != Long.MIN_VALUE) {
      deadlineNanos = Math.min(deadlineNanos, blockedUntilNanos);
    }
    for (int slot = 0; slot < links.length; slot++) {
      deadlineNanos =
          Math.min(deadlineNanos, Math.min(getDropAtNanos(slot), links[slot].getDialAtNanos()));
    }
    return Math.min(deadlineNanos, standby.getDeadlineNanos());
  }

  public void close(long nowNanos) {
    standby.closeLinks(nowNanos);
    for (ReplicaLink link : links) {
      link.close(0, nowNanos);
    }
    updateLinkMasks();
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    link.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
    link.useSparseHeartbeats();
    link.send(new ClientFrame.Hello(credential, route.getPlacementVersion()).encode());
    int standbySlot = standby.findSlot(link);
    if (standbySlot >= 0) {
      standby.getLink(standbySlot).onOpen(link.getRemoteKey(), nowNanos);
      selectEndpoints(nowNanos);
      updateActiveMask(nowNanos);
      return;
    }
    int slot = findSlot(link);

    links[slot].onOpen(link.getRemoteKey(), nowNanos);
    estimate.recordHandshake(
        Math.max(links[slot].getHandshakeNanos(), link.getSharedHandshakeNanos()));
    updateLinkMasks();
    updateActiveMask(nowNanos);
    listener.onLinkOpen(slot, Slots.contains(knownKeyMask, slot), nowNanos);
  }

  @Override
  public void onFrame(Link link, byte[] frameBytes, long nowNanos) {
    if (followPlacement(nowNanos)
        && standby.findSlot(link) < 0
        && Arrays.stream(links).noneMatch(used -> used.isFor(link))) {
      return; // The placement of another group's link has closed this one.
    }
    int standbySlot = standby.findSlot(link);
    if (ReplicaFrame.isGreeting(frameBytes)) {
      acceptGreeting(
          standbySlot >= 0 ? standby.getLink(standbySlot) : links[findSlot(link)],
          frameBytes,
          nowNanos);
      return;
    }
    if (standbySlot >= 0) {
      if (Slots.contains(activeMask, standbySlot)) {
        standby.getLink(standbySlot).close(0, nowNanos);
        return;
      }
      exchangeLinks(standbySlot, nowNanos); // Only a member sends, so the view may be obsolete.
      if (!links[standbySlot].isFor(link)) {
        return; // The lease request has overflowed its queue, which dropped it.
      }
    }
    handleFrame(link, frameBytes, nowNanos);
  }

  private void handleFrame(Link link, byte[] frameBytes, long nowNanos) {
    int slot = findSlot(link);
    links[slot].onFrame(nowNanos);
    busyUntilNanos = nowNanos + estimate.getPacketPairNanos();
    if (floodDetector.addFrame(slot, frameBytes, nowNanos)) {
      dropLink(slot, PENALTY_NANOS, nowNanos);
      return;
    }
    if (ReplicaFrame.Reply.isSuperfluous(frameBytes, isAwaited)) {
      return; // So are 4 of 7.
    }
    View oldView = lease.getView();
    int oldHistoryCount = lease.getHistoryCount();
    ReplicaFrame frame;
    try {
      frame = Decoder.decode(frameBytes, ReplicaFrame::readFrom);
      if (frame instanceof ReplicaFrame.LeaseGrant grant) {
        lease.acceptGrant(links[slot].restoreForks(grant), nowNanos);
      } else if (frame instanceof ReplicaFrame.CompactGrant grant) {
        lease.acceptGrant(links[slot].expandGrant(grant), nowNanos);
      } else if (frame instanceof ReplicaFrame.ViewUpdate update) {
        lease.acceptView(links[slot].restoreForks(update.certificate()));
      }
    } catch (MalformedDataException e) {
      dropLink(slot, PENALTY_NANOS, nowNanos);
      return;
    }
    needsOriginCount |= lease.findOrigin() == null;
    boolean isNewHistory = lease.getHistoryCount() != oldHistoryCount;
    if (isNewHistory) {
      listener.onHistoryAdopted(lease.getHistoryId());
    }
    if (isNewHistory || lease.getView().number() != oldView.number()) {
      applyView(oldView, nowNanos);
    }
    updateActiveMask(nowNanos);
    if (!links[slot].isFor(link)) {
      return; // The masks now describe the key of the link that has replaced it.
    }
    if (Slots.contains(activeMask, slot)) {
      listener.onMemberFrame(slot, frame, frameBytes, nowNanos);
    } else if (Slots.contains(memberMask, slot) && !links[slot].holdFrame(frameBytes)) {
      intactMask &= ~(1 << slot);
    }
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    int standbySlot = standby.findSlot(link);
    if (standbySlot >= 0) {
      standby.getLink(standbySlot).onClose(nowNanos);
      standby.getLink(standbySlot).close(0, nowNanos);
    } else {
      int slot = findSlot(link);
      links[slot].onClose(nowNanos);
      dropLink(slot, 0, nowNanos);
    }
  }

  /** Takes the placement or the origin. Neither is an answer, and a standby link may carry them. */
  private void acceptGreeting(ReplicaLink source, byte[] frameBytes, long nowNanos) {
    source.onGreeting();
    try {
      ReplicaFrame frame = Decoder.decode(frameBytes, ReplicaFrame::readFrom);
      if (frame instanceof ReplicaFrame.PlacementUpdate update) {
        source.countPlacement(update.placement().version());
        route.acceptPlacement(update.placement());
      } else if (frame instanceof ReplicaFrame.OriginNotice notice) {
        source.setOrigin(notice);
      } else if (frame instanceof ReplicaFrame.VersionNotice notice) {
        source.refusingVersion = notice.protocolVersion();
        source.close(PENALTY_NANOS, nowNanos);
      }
    } catch (MalformedDataException e) {
      source.close(PENALTY_NANOS, nowNanos);
    }
    followPlacement(nowNanos);
    updateLinkMasks();
    updateActiveMask(nowNanos);
  }

  /** Redials the slots that a newer placement has changed. Returns whether there was one. */
  private boolean followPlacement(long nowNanos) {
    if (route.isCurrent()) {
      return false;
    }
    int changedMask = route.followPlacement();
    lease.setSignerKeys(route.getWormholeKeys());
    boolean hasMoved = lease.enterShard(route.getShardId());
    for (int slot = 0; slot < links.length; slot++) {
      if (hasMoved || Slots.contains(changedMask, slot)) {
        links[slot].redialWithin(1, nowNanos);
        standby.getLink(slot).redialWithin(1, nowNanos);
      }
    }
    updateLinkMasks();
    if (hasMoved) {
      listener.onShardChanged();
    }
    return true;
  }

  /** Accepts the origin on which 3 members agree. The lease must be valid. */
  private void countOrigins() {
    needsOriginCount = false;
    int oldHistoryCount = lease.getHistoryCount();
    long branchId = lease.getShardBranchId();
    GroupOrigin agreed = OriginQuorum.findAgreedOrigin(links, branchId, memberMask);
    if (agreed != null) {
      lease.acceptOrigin(agreed);
    }
    originMask = OriginQuorum.getMatchingMask(links, branchId, lease.findOrigin());
    if (lease.getHistoryCount() != oldHistoryCount) {
      listener.onHistoryAdopted(lease.getHistoryId());
    }
  }

  private boolean isSearching(long nowNanos) {
    return (!lease.isValid(nowNanos) && !isBlocked(nowNanos))
        || Integer.bitCount(memberMask) < Thresholds.QUORUM;
  }

  private void selectEndpoints(long nowNanos) {
    // Exchanges may end the search, and then the view decides for every slot.
    for (boolean searches : new boolean[] {true, false}) {
      for (int slot = 0; slot < links.length && searches == isSearching(nowNanos); slot++) {
        if (standby.isPreferred(slot, links[slot], lease.getView(), searches)) {
          exchangeLinks(slot, nowNanos);
        }
      }
    }
    standby.updateView(lease.getView(), isSearching(nowNanos), nowNanos);
  }

  private void exchangeLinks(int slot, long nowNanos) {
    links[slot] = standby.exchangeLink(slot, links[slot]);
    links[slot].resetBackoff(nowNanos);
    activeMask &= ~(1 << slot);
    intactMask &= ~(1 << slot);
    updateLinkMasks();
    if (Slots.contains(openMask, slot)) {
      listener.onLinkOpen(slot, Slots.contains(knownKeyMask, slot), nowNanos);
    }
  }

  private int findSlot(Link link) {
    for (int slot = 0; slot < links.length; slot++) {
      if (links[slot].isFor(link)) {
        return slot;
      }
    }
    throw new IllegalStateException("the network reported an event of a closed link");
  }

  /** On a thin link, an answer may be behind other frames, and handshakes should not coincide. */
  private long getExtraTimeoutNanos(int slot, long nowNanos) {
    if (isDownlinkBusy(nowNanos)) {
      return estimate.getTransferNanos(Limits.MAX_REQUEST_BYTES);
    }
    return estimate.hasSample() ? estimate.getTransferNanos((long) slot * REDIAL_SPACING_BYTES) : 0;
  }

  private long getDropAtNanos(int slot) {
    long dropAtNanos = links[slot].getAnswerDueNanos();
    if (activeMask != 0 && Slots.contains(openMask & ~knownKeyMask, slot)) {
      return Math.min(dropAtNanos, links[slot].getOpenedAtNanos() + UNKNOWN_KEY_NANOS);
    }
    return dropAtNanos;
  }

  private void dropLink(int slot, long minDelayNanos, long nowNanos) {

    links[slot].close(minDelayNanos, nowNanos);
    updateLinkMasks();
  }

  private void applyView(View oldView, long nowNanos) {
    updateLinkMasks();
    selectEndpoints(nowNanos);
    for (int slot = 0; slot < links.length; slot++) {
      Member before = oldView.slots().get(slot);
      Member after = lease.getView().slots().get(slot);
      if (before.equals(after)) {
        continue;
      }
      if (before.state() == Member.State.MEMBER) {
        listener.onMemberLeft(slot);
      }
      VerificationKey key = links[slot].getRemoteKey();
      // While the slot is down, an unknown key may be the successor's.
      if (key != null
          && !key.equals(after.key())
          && (key.equals(before.key()) || after.state() != Member.State.DOWN)) {
        links[slot].close(0, nowNanos);
      }
      if (after.state() == Member.State.MEMBER || isSearching(nowNanos)) {
        links[slot].resetBackoff(nowNanos);
      } else { // All clients get the view together, and none needs this link yet.
        links[slot].dialWithin(Budgets.SUCCESSOR_DIAL_NANOS, nowNanos);
      }
    }
    updateLinkMasks();
  }

  private void updateLinkMasks() {
    needsOriginCount = true;
    openMask = 0;
    knownKeyMask = 0;
    memberMask = 0;
    for (int slot = 0; slot < links.length; slot++) {
      VerificationKey key = links[slot].getRemoteKey();
      openMask |= key != null ? 1 << slot : 0;
      if (key != null && lease.getView().hasKey(slot, key)) {
        knownKeyMask |= 1 << slot;
        // A successor's copies would outlast it: its removal leaves the slot's member unchanged.
        Member member = lease.getView().slots().get(slot);
        memberMask |= member.state() == Member.State.MEMBER && member.hasKey(key) ? 1 << slot : 0;
      }
    }
    activeMask &= memberMask;
    intactMask &= memberMask;
  }

  private void updateActiveMask(long nowNanos) {
    if (!standby.isCurrent(lease.getView(), isSearching(nowNanos))) {
      selectEndpoints(nowNanos);
    }
    if (needsOriginCount && lease.isValid(nowNanos)) {
      countOrigins();
    }
    int oldMask = activeMask;
    activeMask = lease.isValid(nowNanos) ? memberMask & originMask : 0;
    if ((activeMask & ~oldMask) != 0) {
      choosePrimary(activeMask);
      for (int slot = 0; slot < links.length; slot++) {
        releaseHeldFrames(slot, nowNanos);
      }
      listener.onSlotsActivated(activeMask & ~oldMask, intactMask & ~oldMask, nowNanos);
      intactMask |= activeMask;
    }
  }

  private void releaseHeldFrames(int slot, long nowNanos) {
    for (byte[] frame = links[slot].takeHeldFrame();
        frame != null;
        frame = links[slot].takeHeldFrame()) {
      if (Slots.contains(activeMask, slot)) {
        listener.onMemberFrame(
            slot, Decoder.decode(frame, ReplicaFrame::readFrom), frame, nowNanos);
      }
    }
  }
}
