package io.gridcast.storage.transfer;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Fetches state from one slot, and has workers verify and write them. */
final class PeerSource implements LinkListener {
  /** The source after the view's slots. It is never dialled: an administrator brings its link. */
  static final int ADMINISTRATOR_SLOT = Thresholds.SLOT_COUNT;

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record PendingRequest(MissingPiece piece, long sentNanos) {}

  private final TransferContext context;
  private final PieceQueue queue;
  private final Executor storingWorkers;

  private final int slot;
  private final Map<Integer, PendingRequest> unansweredRequests = new LinkedHashMap<>();
  private final FrameBuffers buffers;
  private VerificationKey key = VerificationKey.NONE;
  private int addressIndex;
  private boolean faulty;
  private @Nullable Link link;
  private boolean open;
  private RequestWindow window = new RequestWindow();
  private int taskCount;
  private int nextRequestId;
  private long lastRequestNanos;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  /** Without a link, when to connect. With unanswered requests, when to give the link up. */
  private long deadlineNanos;

  PeerSource(
      TransferContext context,
      PieceQueue queue,
      Executor storingWorkers,
      FrameBuffers buffers,
      int slot) {
    this.storingWorkers = storingWorkers;
    this.buffers = buffers;
    this.context = context;
    this.queue = queue;
    this.slot = slot;
  }

  /** Returns this source's bit in a mask of slots if it is connected, and otherwise 0. */
  int getConnectedMask() {
    return open ? 1 << slot : 0;
  }

  /** Returns whether the slot has an instance other than this replica. */
  private boolean isInView() {
    return !key.equals(VerificationKey.NONE);
  }

  /** Returns the number of answered requests that are being verified and written. */
  int getTaskCount() {
    return taskCount;
  }

  int getUnansweredCount() {
    return unansweredRequests.size();
  }

  /** Returns 0 unless the present link has had a response. */
  long getSmoothedLatencyNanos() {
    return open ? window.getSmoothedLatencyNanos() : 0;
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
      if (due && !faulty && isInView() && queue.hasMissingPieces()) {
        link = context.ports().network().connect(addressIndex, this);
      }
    } else if (due && !unansweredRequests.isEmpty()) {
      disconnect(nowNanos);
    }
  }

  /** Fetches over an accepted link, unless this source has a link. */
  boolean tryAdoptLink(Link accepted) {
    if (link != null) {
      return false;
    }
    link = accepted;
    faulty = false;
    startRequests(accepted);
    return true;
  }

  @Nullable Link findLink() {
    return link;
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
    startRequests(openedLink);
  }

  private void startRequests(Link openedLink) {
    openedLink.setMaxFrameBytes(PieceResponse.getMaxFrameBytes(context.format()));
    open = true;
    window = new RequestWindow();
  }

  @Override
  public byte[] allocateBuffer(int frameBytes) {
    return buffers.takeBuffer(frameBytes);
  }

  @Override
  public void onFrame(Link openLink, byte[] frame, long nowNanos) {
    onBuffer(openLink, frame, frame.length, nowNanos);
  }

  @Override
  public void onBuffer(Link openLink, byte[] buffer, int frameBytes, long nowNanos) {
    try {
      int requestId = PieceResponse.readRequestId(buffer, frameBytes);
      PendingRequest request = unansweredRequests.get(requestId);
      if (request == null) {
        throw new MalformedDataException("requestId=" + requestId + " is not open");
      }
      int pieceBytes = frameBytes - PieceResponse.HEADER_BYTES;
      unansweredRequests.remove(requestId);
      if (pieceBytes > 0) {
        startStoring(request, pieceBytes, buffer);
        window.recordResponse(request.sentNanos, nowNanos);
      } else {
        // Not through a worker: on a slow disk, one refusal or another would always be waiting.
        request.piece.markLacking(slot, nowNanos);
        window.recordRefusal();
      }
      deadlineNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
    } catch (MalformedDataException e) {
      rejectSource(nowNanos);
    }
  }

  @Override
  public void onClose(Link closedLink, long nowNanos) {
    disconnect(nowNanos);
  }

  boolean canSendRequest(long nowNanos) {
    return open && unansweredRequests.size() < window.getSize(nowNanos);
  }

  /**
   * Sends one request if anything is left to ask for, and returns whether it did. It hedges only
   * when nothing else is left, so that a slow link carries no duplicates.
   */
  boolean trySendRequest(long nowNanos) {
    MissingPiece piece = queue.selectPiece(candidate -> candidate.isUnrequested(slot));
    if (piece == null) {
      long hedgeDelayNanos = MIN_HEDGE_DELAY_NANOS + 2 * window.getSmoothedLatencyNanos();
      piece = queue.selectPiece(candidate -> candidate.isOverdue(slot, nowNanos - hedgeDelayNanos));
    }
    if (piece == null) {
      return false;
    }
    piece.markRequested(slot, nowNanos);
    if (unansweredRequests.isEmpty()) {
      deadlineNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
    }
    unansweredRequests.put(nextRequestId, new PendingRequest(piece, nowNanos));
    lastRequestNanos = nowNanos;
    Objects.requireNonNull(link).send(piece.encodeRequest(nextRequestId++));
    return true;
  }

  private void startStoring(PendingRequest request, int pieceBytes, byte[] buffer) {
    taskCount++;
    request.piece.markAnswered(slot);
    VerificationKey senderKey = key;
    storingWorkers.execute(
        () -> {
          if (request.piece.verifyAndStore(buffer, pieceBytes)) {
            context.mailbox().postAction(nowNanos -> completeRequest(request, pieceBytes));
          } else {
            context.mailbox().postAction(nowNanos -> rejectRequest(request, senderKey, nowNanos));
          }
          buffers.releaseBuffer(buffer);
        });
  }

  private void rejectRequest(PendingRequest request, VerificationKey senderKey, long nowNanos) {
    taskCount--;
    cancelRequest(request);
    if (senderKey.equals(key) && !faulty) {
      rejectSource(nowNanos);
    }
  }

  private void completeRequest(PendingRequest request, int pieceBytes) {
    taskCount--;
    long newBytes = request.piece.completeRequest(pieceBytes);
    if (newBytes > 0) {
      context.counters().fetchedBytes.addAndGet(newBytes);
      backoffNanos = MIN_BACKOFF_NANOS;
    }
  }

  private void cancelRequest(PendingRequest request) {
    request.piece.markCancelled(slot);
  }

  private void rejectSource(long nowNanos) {
    faulty = true;
    disconnect(nowNanos);
    context.counters().rejectedCount.incrementAndGet();
    // A slot cannot accuse itself.
    if (slot != context.getOwnSlot() && slot != ADMINISTRATOR_SLOT) {
      context.counters().reportFaultySlot(slot);
    }
    context.ports().wakeOrdering().run();
  }
}
