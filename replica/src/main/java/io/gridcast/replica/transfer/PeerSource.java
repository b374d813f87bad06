package io.gridcast.replica.transfer;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.replica.storage.file.NodeSlice;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.MalformedDataException;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches nodes from one slot. A request leaves the window only when its nodes are verified and
 * written, so each source is asked at the rate that it, the network and the local disk sustain.
 */
final class PeerSource implements LinkListener {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final TransferContext context;
  private final RestoreQueue queue;

  private final int slot;
  private final Map<Integer, PendingRequest> unansweredRequests = new LinkedHashMap<>();
  private final Deque<byte[]> idleBuffers = new ArrayDeque<>();
  private VerificationKey key = VerificationKey.NONE;
  private int addressIndex;
  private boolean faulty;
  private @Nullable Link link;
  private boolean open;
  private RequestWindow window = new RequestWindow();
  private int taskCount;
  private int nextRequestId;
  private long lastRequestNanos;
  private long lastResponseNanos;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  /** Without a link, when to connect. With unanswered requests, when to give the link up. */
  private long deadlineNanos;

  PeerSource(TransferContext context, RestoreQueue queue, int slot, long nowNanos) {

    this.context = context;
    this.queue = queue;
    this.slot = slot;
    lastResponseNanos = nowNanos;
    deadlineNanos = nowNanos;
  }

  /** Returns this source's bit in a mask of slots if it is connected, and otherwise 0. */
  int getConnectedMask() {
    return open ? 1 << slot : 0;
  }

  /** Returns whether the slot has an occupant other than this replica. */
  boolean isInView() {
    return !key.equals(VerificationKey.NONE);
  }

  long getLastResponseNanos() {
    return lastResponseNanos;
  }

  /** Returns the number of answered requests that are being verified and written. */
  int getTaskCount() {
    return taskCount;
  }

  long getLastRequestNanos() {
    return lastRequestNanos;
  }

  /** Returns the recent latency, or the age of the oldest unanswered request if that is more. */
  long estimateLatencyNanos(long nowNanos) {
    if (!open) {
      return Long.MAX_VALUE;
    }
    long waitedNanos =
        unansweredRequests.isEmpty()
            ? 0
            : nowNanos - unansweredRequests.values().iterator().next().sentNanos;
    return Math.max(window.getSmoothedLatencyNanos(), waitedNanos);
  }

  void updateView(View view, long nowNanos) {
    Member member = view.slots().get(slot);
    addressIndex = Member.getAddressIndex(slot, member.endpoint());
    VerificationKey newKey =
        member.state() == Member.State.DOWN || addressIndex == context.addressIndex()
            ? VerificationKey.NONE
            : member.key();
    if (!newKey.equals(key)) {
      disconnect(nowNanos);
      key = newKey;
      faulty = false;
      context.counters().clearFaultySlot(slot);
      backoffNanos = MIN_BACKOFF_NANOS;
      deadlineNanos = nowNanos;
    }
  }

  /** Connects, or gives up a link that does not answer, if that is due. */
  void pollLink(long nowNanos) {
    boolean due = nowNanos - deadlineNanos >= 0;
    if (link == null) {
      if (due && !faulty && isInView() && queue.hasMissingNodes()) {
        link = context.ports().network().connect(addressIndex, this);
      }
    } else if (due && !unansweredRequests.isEmpty()) {
      disconnect(nowNanos);
    }
  }

  void disconnect(long nowNanos) {
    if (link != null) {
      link.close();
    }
    link = null;
    open = false;
    unansweredRequests.values().forEach(this::cancelRequest);
    unansweredRequests.clear();
    deadlineNanos = nowNanos + backoffNanos;
    backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
  }

  @Override
  public void onOpen(Link openedLink, long nowNanos) {
    if (!openedLink.getRemoteKey().equals(key)) {
      disconnect(nowNanos);
      return;
    }
    openedLink.setMaxFrameBytes(NodeResponse.MAX_FRAME_BYTES);
    open = true;
    window = new RequestWindow();
  }

  @Override
  public void onFrame(Link openLink, byte[] frame, long nowNanos) {
    int requestId;
    try {
      requestId = NodeResponse.readRequestId(frame);
    } catch (MalformedDataException e) {
      rejectSource(nowNanos);
      return;
    }
    PendingRequest request = unansweredRequests.get(requestId);
    if (request == null || !request.addAnswer(frame)) {
      rejectSource(nowNanos);
      return;
    }
    lastResponseNanos = nowNanos;
    deadlineNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
    if (request.isAnswered()) {
      unansweredRequests.remove(requestId);
      window.recordResponse(nowNanos - request.sentNanos);
      startStoring(request);
    }
  }

  @Override
  public void onClose(Link closedLink, long nowNanos) {
    disconnect(nowNanos);
  }

  /**
   * Sends one request if the window has room, and returns whether it did. It hedges only when
   * nothing else is left, so that a slow link carries no duplicates.
   */
  boolean trySendRequest(long nowNanos) {
    if (link == null
        || !open
        || unansweredRequests.size()
            >= Math.min(window.getSize(), NodeRequest.WINDOW - taskCount)) {
      return false;
    }
    List<MissingNode> nodes = queue.selectNodes(node -> node.isUnrequested(slot));
    if (nodes.isEmpty()) {
      nodes = queue.selectNodes(node -> node.isOverdue(slot, nowNanos));
    }
    if (nodes.isEmpty()) {
      return false;
    }
    List<Digest> digests = new ArrayList<>();
    for (MissingNode node : nodes) {
      node.markRequested(slot, nowNanos);
      digests.add(node.ref.digest());
    }
    if (unansweredRequests.isEmpty()) {
      deadlineNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
    }
    unansweredRequests.put(
        nextRequestId,
        new PendingRequest(nodes, nowNanos, idleBuffers, context.options().requestBytes()));
    lastRequestNanos = nowNanos;
    link.send(new NodeRequest(nextRequestId++, digests).encode());
    return true;
  }

  private void startStoring(PendingRequest request) {
    taskCount++;
    VerificationKey senderKey = key;
    List<NodeSlice> nodes =
        request.getAnswers().stream().filter(node -> node.length() > 0).toList();
    context
        .tasks()
        .execute(
            () -> {
              if (nodes.stream().allMatch(NodeSlice::matchesDigest)) {
                context.nodeFile().writeVerifiedNodes(nodes);
                context.mailbox().postAction(nowNanos -> completeRequest(request, nowNanos));
              } else {
                context
                    .mailbox()
                    .postAction(nowNanos -> rejectRequest(request, senderKey, nowNanos));
              }
            });
  }

  private void rejectRequest(PendingRequest request, VerificationKey senderKey, long nowNanos) {
    taskCount--;
    cancelRequest(request);
    if (senderKey.equals(key) && !faulty) {
      rejectSource(nowNanos);
    }
  }

  private void completeRequest(PendingRequest request, long nowNanos) {
    taskCount--;
    for (int index = 0; index < request.nodes.size(); index++) {
      int nodeBytes = request.getAnswers().get(index).length();
      if (nodeBytes == 0) {
        request.nodes.get(index).markLacking(slot, nowNanos);
      } else if (queue.completeNode(request.nodes.get(index), nodeBytes)) {
        context.counters().fetchedBytes.addAndGet(nodeBytes);
        backoffNanos = MIN_BACKOFF_NANOS;
      }
    }
    request.releaseBuffer();
  }

  private void cancelRequest(PendingRequest request) {
    request.nodes.forEach(node -> node.markCancelled(slot));
    request.releaseBuffer();
  }

  private void rejectSource(long nowNanos) {
    faulty = true;
    disconnect(nowNanos);
    context.counters().rejectedCount.incrementAndGet();
    if (slot != context.getOwnSlot()) { // A slot cannot accuse itself.
      context.counters().reportFaultySlot(slot);
    }
    context.ports().wakeOrdering().run();
  }
}
