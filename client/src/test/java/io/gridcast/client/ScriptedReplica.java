package io.gridcast.client;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.NonceTree;
import io.gridcast.protocol.PageMode;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.wormhole.api.Fork;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** One incarnation of a {@link ScriptedGroup}. It is correct until a test sets its fields. */
final class ScriptedReplica implements LinkListener {

  final Identity identity;
  final List<ClientFrame> receivedFrames = new ArrayList<>();

  /** Rewrites each frame that it sends after the placement and the origin; null suppresses it. */
  UnaryOperator<ReplicaFrame> outputFilter = frame -> frame;

  UnaryOperator<ReplicaFrame> originFilter = frame -> frame;

  /** The size of its pages if the client asks for them. With 0 it sends single, whole events. */
  int pageEventCount;

  /** Whether it sends digests as a spare source. */
  boolean isStreamBusy;

  /** Whether a subscription's window limits its bytes, besides the number of events. */
  boolean limitsWindowBytes;

  long sendDelayNanos;
  boolean isOrdering = true;

  boolean isReachable = true;
  boolean isDenying;
  boolean isRefusingHello;

  /** Answers each fetch as if its session had been evicted. */
  boolean isFetchEvicted;

  int intervalMillis;
  int connectionCount;
  Link link;

  private final ScriptedGroup group;
  final int slot;
  private final Set<Long> pendingIds = new HashSet<>();
  private ClientFrame.Subscribe subscription;
  private long nextSequence;
  private Credential credential;
  private ClientFrame.OpenSession openSession;
  private int digestThreshold;
  private long measuredRequestId;
  private long pingAtNanos;

  ScriptedReplica(ScriptedGroup group, int slot) {
    this(group, slot, Identity.generate());
  }

  /** Serves one of several links of the incarnation with {@code identity}. */
  ScriptedReplica(ScriptedGroup group, int slot, Identity identity) {
    this.identity = identity;
    this.group = group;
    this.slot = slot;
  }

  void becomeSilent() {
    outputFilter = frame -> null;
    isOrdering = false;
  }

  void disconnect() {
    if (link != null) {
      link.close();
      link = null;
    }
  }

  long countFrames(Class<? extends ClientFrame> type) {
    return receivedFrames.stream().filter(type::isInstance).count();
  }

  void send(ReplicaFrame frame) {
    if (frame instanceof ReplicaFrame.Reply reply
        && (intervalMillis > 0 || reply.requestId() == measuredRequestId)) {
      long holdMicros = (group.scheduler.nowNanos - pingAtNanos) / 1000;
      sendDelayed(
          new ReplicaFrame.Feedback(
              reply.requestId(),
              intervalMillis,
              Math.min(holdMicros, ReplicaFrame.Feedback.MAX_HOLD_MICROS)));
    }
    byte[] bytes = frame.encode();
    if (bytes.length >= digestThreshold && frame instanceof ReplicaFrame.Reply reply) {
      sendUnchanged(new ReplicaFrame.ReplyDigest(reply.requestId(), Fingerprint.compute(bytes)));
    } else if (bytes.length >= digestThreshold && frame instanceof ReplicaFrame.Delivery event) {
      sendUnchanged(
          new ReplicaFrame.DeliveryDigest(
              event.stream(), event.event().sequence(), Fingerprint.compute(bytes)));
    } else {
      sendUnchanged(frame);
    }
  }

  private void sendUnchanged(ReplicaFrame frame) {
    sendDelayed(outputFilter.apply(frame));
  }

  private void sendDelayed(ReplicaFrame output) {
    Link target = link;
    if (output != null && target != null) {
      group.scheduler.schedule(sendDelayNanos, () -> target.send(output.encode()));
    }
  }

  /** Sends {@code frame} past the filter and the delay. */
  void injectFrame(ReplicaFrame frame) {
    if (link != null) {
      link.send(frame.encode());
    }
  }

  void sendEvents() {
    if (subscription == null) {
      return;
    }
    long windowEnd = findWindowEnd();
    if (nextSequence < Math.min(group.firstSequence, windowEnd)) {
      nextSequence = group.firstSequence;
      send(new ReplicaFrame.Gap(subscription.stream(), 1, nextSequence));
    }
    while (pageEventCount > 0
        && subscription.pageMode() != PageMode.NONE
        && nextSequence < Math.min(windowEnd, group.events.size() + 1)) {
      sendPage(
          Math.min(nextSequence + pageEventCount, Math.min(windowEnd, group.events.size() + 1)));
    }
    while (nextSequence < Math.min(windowEnd, group.events.size() + 1)) {
      send(
          new ReplicaFrame.Delivery(
              subscription.stream(), group.events.get((int) nextSequence++ - 1)));
    }
  }

  /** As in a member, the last event may exceed the window's bytes. */
  private long findWindowEnd() {
    long maxEnd = subscription.nextSequence() + Limits.SUBSCRIPTION_WINDOW;
    long freeBytes = limitsWindowBytes ? subscription.windowBytes() : Long.MAX_VALUE;
    for (long sequence = Math.max(subscription.nextSequence(), group.firstSequence);
        sequence < Math.min(maxEnd, group.events.size() + 1);
        sequence++) {
      if (freeBytes <= 0) {
        return sequence;
      }
      freeBytes -= ClientFrame.Subscribe.getCostBytes(group.events.get((int) sequence - 1));
    }
    return maxEnd;
  }

  PageMode getPageMode() {
    return subscription == null ? null : subscription.pageMode();
  }

  private void sendPage(long endSequence) {
    List<byte[]> frames = new ArrayList<>();
    for (; nextSequence < endSequence; nextSequence++) {
      ReplicaFrame frame =
          new ReplicaFrame.Delivery(
              subscription.stream(), group.events.get((int) nextSequence - 1));
      if (subscription.pageMode() == PageMode.DIGESTS
          || (subscription.pageMode() == PageMode.SPARE && isStreamBusy)) {
        frame =
            new ReplicaFrame.DeliveryDigest(
                subscription.stream(), nextSequence, Fingerprint.compute(frame.encode()));
      }
      Optional.ofNullable(outputFilter.apply(frame)).ifPresent(sent -> frames.add(sent.encode()));
    }
    sendDelayed(frames.isEmpty() ? null : new ReplicaFrame.Page(subscription.stream(), frames));
  }

  @Override
  public void onOpen(Link accepted, long nowNanos) {
    accepted.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
    link = accepted;
    subscription = null;
    connectionCount++;
    digestThreshold = ClientFrame.DigestThreshold.NONE;
  }

  @Override
  public void onFrame(Link source, byte[] bytes, long nowNanos) {
    group.scheduler.nowNanos = nowNanos;
    ClientFrame frame = Decoder.decode(bytes, ClientFrame::readFrom);
    if (frame instanceof ClientFrame.CompactSubmit submit) {
      frame = new ClientFrame.Submit(submit.expand(credential, openSession));
    }
    receivedFrames.add(frame);
    if (isRefusingHello) {
      disconnect();
    } else if (frame instanceof ClientFrame.Hello hello) {
      credential = hello.credential();
      if (hello.placementVersion() < group.placement.version()) {
        sendDelayed(new ReplicaFrame.PlacementUpdate(group.placement));
      }
      sendDelayed(
          originFilter.apply(
              new ReplicaFrame.OriginNotice(Fork.getBranchId(group.forks), group.origin)));
    } else if (frame instanceof ClientFrame.OpenSession open) {
      openSession = open;
    } else if (frame instanceof ClientFrame.DigestThreshold threshold) {
      digestThreshold = threshold.minBytes();

    } else if (frame instanceof ClientFrame.FetchReply fetch) {
      fetchReply(fetch);
    } else if (frame instanceof ClientFrame.Ping ping) {
      measuredRequestId = ping.requestsFeedback() ? ping.requestId() : measuredRequestId;
      pingAtNanos = ping.requestsFeedback() ? nowNanos : pingAtNanos;
      send(new ReplicaFrame.Pong(ping.requestId()));
    } else if (frame instanceof ClientFrame.Submit submit) {
      handleRequest(submit.request());
    } else if (frame instanceof ClientFrame.LeaseRequest request) {
      group.scheduler.schedule(
          request.urgent() ? ScriptedGroup.MILLI : ScriptedGroup.SECOND,
          () -> grantLease(request.nonce()));
    } else if (frame instanceof ClientFrame.Subscribe request && isDenying) {
      send(new ReplicaFrame.SubscriptionDenied(request.stream()));
    } else if (frame instanceof ClientFrame.Subscribe request) {
      boolean restarts = subscription == null || request.restart();
      nextSequence =
          restarts ? request.nextSequence() : Math.max(nextSequence, request.nextSequence());
      subscription = request;
      sendEvents();
    } else if (frame instanceof ClientFrame.WatchProgress) {
      scheduleProgress(source);
    } else if (frame instanceof ClientFrame.Unsubscribe) {
      subscription = null;
    }
  }

  @Override
  public void onClose(Link closed, long nowNanos) {
    if (closed.equals(link)) {
      link = null;
    }
  }

  /** Returns whether there is one. */
  private boolean sendStoredReply(long requestId, boolean isWhole) {
    if (isFetchEvicted) {
      send(new ReplicaFrame.Reply(requestId, 0, 0, ReplicaFrame.Status.SESSION_EVICTED, List.of()));
      return true;
    }
    List<ReplicaFrame.Reply> replies =
        group.replies.values().stream().filter(reply -> reply.requestId() == requestId).toList();
    replies.forEach(isWhole ? this::sendUnchanged : this::send);
    return !replies.isEmpty();
  }

  private void fetchReply(ClientFrame.FetchReply fetch) {
    long requestId = fetch.requestId();
    if (!sendStoredReply(requestId, fetch.whole()) && !pendingIds.contains(requestId)) {
      send(new ReplicaFrame.Dropped(requestId));
    }
  }

  private void scheduleProgress(Link watcher) {
    group.scheduler.schedule(
        ScriptedGroup.SECOND,
        () -> {
          if (watcher.equals(link)) {
            if (!group.isRevoked) {
              send(group.createProgress());
            }
            scheduleProgress(watcher);
          }
        });
  }

  private void grantLease(Digest nonce) {
    if (group.isSigning && isInView()) {
      NonceTree tree = new NonceTree(List.of(Digest.ZERO, nonce, Digest.ZERO));
      send(new ReplicaFrame.LeaseGrant(group.certifyView(tree.getRoot()), nonce, tree.getProof(1)));
    }
  }

  private boolean isInView() {
    return group.view.hasKey(slot, identity.getKey());
  }

  private void handleRequest(SignedRequest signed) {
    ReplicaFrame.Reply reply = group.replies.get(signed.digest());
    if (reply != null) {
      send(reply);
    } else if (isOrdering && isInView()) {
      pendingIds.add(signed.getId());
      group.scheduler.schedule(
          group.commitNanos.getAsLong(),
          () -> {
            pendingIds.remove(signed.getId());
            group.commitRequest(signed);
            if (!group.replies.containsKey(signed.digest())) {
              send(new ReplicaFrame.Dropped(signed.getId()));
            }
          });
    }
  }
}
