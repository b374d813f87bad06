package io.gridcast.client.internal.stream;

import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.BranchPosition;
import io.gridcast.client.EventListener;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.internal.lease.Lease;
import io.gridcast.client.internal.link.CopyFetcher;
import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.client.internal.link.ReplicaLinks;
import io.gridcast.client.internal.link.ReplyQuorum;
import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.PageMode;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One subscription, from a known position: delivers events in order and moves the window. */
final class StreamFollower {
  private static final int WINDOW_STEP = Limits.SUBSCRIPTION_WINDOW / 4;
  private static final long MIN_RESTART_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RESTART_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** By how much one member's copies may trail the others' on a shared link. */
  private static final int MAX_SKEW_BYTES = 16 * 1024;

  /** With this window, 4 copies of a page take the link for about a tenth of a second. */
  private static final int MIN_PAGED_WINDOW_BYTES = 1 << 20;

  private final StreamId stream;
  private final EventListener listener;
  private final ReplicaLinks links;
  private final Lease lease;
  private final LinkEstimate estimate;
  private final CopyFetcher fetcher;
  private final SourceLagDetector lagDetector;
  private final PageSources pageSources;
  private final StreamWindow window;

  private final StreamFilter filter;
  private final long filterId;
  private final PendingRanges pendingRanges;
  private EventTally tally;

  /** The position after the last event or gap. A skip names no log entry, so it does not count. */
  private long confirmedSequence;

  /** See {@link StreamCursor#maxPreviousMicros}. */
  private long maxPreviousMicros;

  /** Whether a {@code maxPreviousMicros} is the time of a delivered event, and not only a bound. */
  private boolean hasDeliveredEvent;

  /** Whether the tally is at the event before the listener's position, to check its timestamp. */
  private boolean isVerifying;

  /** Awaits the log entry of the event that is being verified. */
  private @Nullable Consumer<BranchPosition> entryListener;

  private boolean isRolledBack;
  private boolean isPaused;
  private boolean hasNews = true;
  private long statedSequence;

  /** The slots that were asked to send from a position of this follower. */
  private int startedMask;

  /** The slots that know {@code statedSequence}, or a later position. */
  private int statedMask;

  /**
   * When to state the position after a gap, whose events may fill a member's byte window. A frame
   * for each gap of a sparse stream would exhaust the client's frame budget at the members.
   */
  private long gapStatementNanos = Long.MAX_VALUE;

  private long restartDelayNanos = MIN_RESTART_NANOS;
  private long stalledRestartNanos = Long.MAX_VALUE;
  private long idleRestartNanos = Long.MIN_VALUE;

  /** {@code endSequence} is the stream's end at a log entry that the client has seen. */
  StreamFollower(
      StreamCursor cursor,
      long endSequence,
      EventListener listener,
      ReplicaLinks links,
      LinkEstimate estimate,
      Lease lease,
      long nowNanos) {
    this.stream = cursor.stream();
    this.listener = listener;
    this.links = links;
    this.lease = lease;
    this.estimate = estimate;
    this.window = new StreamWindow(estimate, endSequence - cursor.nextSequence(), nowNanos);
    this.fetcher = new CopyFetcher(links, estimate, links.getPrimarySlot());
    this.lagDetector = new SourceLagDetector(estimate, nowNanos);
    this.pageSources = new PageSources(links.getPrimarySlot());
    this.tally = new EventTally(cursor.nextSequence());
    this.statedSequence = cursor.nextSequence();
    this.confirmedSequence = cursor.nextSequence();
    this.pendingRanges = new PendingRanges(endSequence);
    this.filter = listener.getFilter();
    this.filterId = filter.computeId();
    // A cursor at a gap has the time before the gap. The dropped events up to its entry are
    // genuine.
    this.maxPreviousMicros =
        cursor.maxPreviousMicros() == StreamCursor.NO_TIMESTAMP
            ? StreamCursor.NO_TIMESTAMP
            : Math.max(cursor.maxPreviousMicros(), cursor.lastEntry().timestampMicros());
  }

  /** Delivers no further event before the previous one was read again. A restart must follow. */
  void verifyPosition() {
    boolean hasPrevious = maxPreviousMicros != StreamCursor.NO_TIMESTAMP && confirmedSequence > 1;
    isVerifying = hasPrevious;
    statedSequence = hasPrevious ? confirmedSequence - 1 : confirmedSequence;
    statedMask = 0;
    tally = new EventTally(statedSequence); // Its copies may be of another branch.
    pendingRanges.discardRanges();
  }

  /**
   * Verifies a cursor that has no log entry, as those of releases 0.1.0 and 0.2.0. Unless it is
   * rolled back, {@code listener} gets the entry of its last event before any event is delivered,
   * or {@link BranchPosition#START} if the stream has dropped that event.
   */
  void locatePosition(Consumer<BranchPosition> listener) {
    List<Fork> forks = lease.getBranches().forks();
    if (maxPreviousMicros == StreamCursor.BEFORE_UPGRADE && !forks.isEmpty()) {
      maxPreviousMicros = forks.get(0).id(); // The upgrade ends with the first fork.
    }
    verifyPosition();
    if (isVerifying) {
      entryListener =
          entry -> {
            isRolledBack = !lease.getBranches().containsPosition(entry);
            if (!isRolledBack) {
              listener.accept(entry);
            }
          };
    } else {
      listener.accept(BranchPosition.START);
    }
  }

  /**
   * Runs {@code action} before any event is delivered, unless the members send a previous event
   * whose time differs from the cursor's.
   */
  void verifyExactPosition(Runnable action) {
    verifyPosition();
    if (!isVerifying) {
      action.run();
      return;
    }
    entryListener =
        entry -> {
          isRolledBack = entry.logIndex() > 0 && entry.timestampMicros() != maxPreviousMicros;
          if (!isRolledBack) {
            action.run();
          }
        };
  }

  /** Returns whether a gap waits for an ordered read, which the caller must then submit. */
  boolean tryBeginRead() {
    boolean needsRead = !isPaused && pendingRanges.needsRead();
    if (needsRead) {
      pendingRanges.beginRead();
    }
    return needsRead;
  }

  /** The read of the last {@link #tryBeginRead} has committed. */
  void finishRead() {
    pendingRanges.finishRead();
    hasNews = true;
  }

  boolean isVerifying() {
    return isVerifying;
  }

  /** Returns whether the stream has reused a sequence number before the listener's position. */
  boolean isRolledBack() {
    return isRolledBack;
  }

  /** Returns the tally, for a change that the next poll acts on. */
  EventTally editTally() {
    hasNews = true;
    return tally;
  }

  /** Ignores the frames of an earlier subscription with another filter. */
  void addSkip(int slot, ReplicaFrame.Skip skip) {
    if (filterId != 0 && skip.filterId() == filterId) {
      editTally().addSkip(slot, skip.firstSkipped(), skip.nextSequence());
    }
  }

  void addPage(int slot, ReplicaFrame.Page page) {
    hasNews = true;
    int primarySlot = links.getPrimarySlot();
    try {
      for (byte[] frame : page.frames()) {
        long sequence = ReplicaFrame.Delivery.peekSequence(frame);
        ReplicaFrame decoded = sequence >= 0 ? null : Decoder.decode(frame, ReplicaFrame::readFrom);
        if (decoded == null) {
          tally.addEncodedCopy(slot, sequence, frame, primarySlot);
        } else if (decoded instanceof ReplicaFrame.DeliveryDigest digest) {
          tally.addCopy(slot, digest.sequence(), digest::fingerprint, null, primarySlot);
        } else if (decoded instanceof ReplicaFrame.Skip skip) {
          addSkip(slot, skip);
        }
      }
    } catch (MalformedDataException e) {
      // Only a hostile member sends that. Its other frames have counted toward its flood limit.
    }
  }

  boolean isDenied() {
    return tally.isDenied();
  }

  /** While paused, nothing is delivered and the window stands still, so the replicas stop too. */
  void setPaused(boolean paused) {
    isPaused = paused;
    lagDetector.endRun();
    pageSources.endRun();
    hasNews = true;
  }

  /**
   * Restarts the slots in {@code slotMask}. Those in {@code intactMask} only get the position,
   * since repeated copies would make the next lease lapse too on a thin link.
   */
  void resumeSlots(int slotMask, int intactMask, long nowNanos) {
    int continuedMask = slotMask & intactMask & startedMask;
    restart(slotMask & ~continuedMask, nowNanos);
    sendPosition(continuedMask & ~statedMask, false, nowNanos);
  }

  /** Asks the slots in {@code slotMask} to send everything from the next event again. */
  private void restart(int slotMask, long nowNanos) {
    startedMask |= slotMask;
    sendPosition(slotMask, true, nowNanos);
  }

  private void sendPosition(int slotMask, boolean restarts, long nowNanos) {
    StreamFilter newFilter = restarts || (slotMask & ~startedMask) != 0 ? filter : null;
    statedMask |= slotMask;
    // The primary is last: only digests that precede a long copy show that it is worth the wait.
    for (int index = 1; index <= Thresholds.SLOT_COUNT; index++) {
      int slot = (links.getPrimarySlot() + index) % Thresholds.SLOT_COUNT;
      if (Slots.contains(slotMask, slot)) {
        PageMode mode = usesPages() ? pageSources.getMode(slot) : PageMode.NONE;
        ClientFrame frame =
            new ClientFrame.Subscribe(
                stream, tally.getNextSequence(), restarts, window.getBytes(), newFilter, mode);
        links.send(1 << slot, frame.encode(), false, nowNanos);
      }
    }
  }

  /** Returns whether only a faster link is missing for pages. */
  boolean lacksPages() {
    return stream != StreamId.OUTBOX && !usesPages();
  }

  private boolean canStartPages() {
    return lacksPages() && window.getMinBytes() >= MIN_PAGED_WINDOW_BYTES;
  }

  /** An outbox has one subscriber, and its commands must not wait for a source's timeout. */
  private boolean usesPages() {
    return stream != StreamId.OUTBOX && window.getBytes() >= MIN_PAGED_WINDOW_BYTES;
  }

  /**
   * Calls the listener, and returns the next deadline.
   *
   * @param needsClockSample whether messages wait for a lease that no backlog has delayed
   */
  long poll(boolean needsClockSample, long nowNanos) {
    if (hasNews) {
      deliverEvents(nowNanos);
    }
    if (isPaused) {
      return Long.MAX_VALUE;
    }
    if (nowNanos >= Math.min(stalledRestartNanos, idleRestartNanos)) {
      if (!links.isBlocked(nowNanos)) {
        statePosition(links.getActiveMask() & ~links.getReceivingMask(), nowNanos);
      }
      idleRestartNanos = nowNanos + MAX_RESTART_NANOS;
      if (stalledRestartNanos != Long.MAX_VALUE) {
        restartDelayNanos = Math.min(2 * restartDelayNanos, MAX_RESTART_NANOS);
        stalledRestartNanos = nowNanos + restartDelayNanos;
      }
    } else if (tally.getNextSequence() - statedSequence >= WINDOW_STEP
        || (window.isHalfConsumed() && !needsClockSample)
        || nowNanos >= gapStatementNanos
        || (canStartPages() && gapStatementNanos == Long.MAX_VALUE)) {
      statePosition(0, nowNanos);
    }
    ReplyQuorum<Event> quorum = tally.findIncompleteQuorum();
    boolean awaitsPage =
        quorum != null && usesPages() && quorum.getAgreedLength() < PageMode.MAX_EVENT_BYTES;
    int sourceSlot =
        quorum == null
            ? -1
            : awaitsPage
                ? pageSources.pollSource(
                    tally, quorum.getHolderMask() & links.getActiveMask(), nowNanos)
                : pollSource(quorum, nowNanos);
    if (sourceSlot >= 0) {
      restart(1 << sourceSlot, nowNanos);
    } else if (quorum == null || awaitsPage) {
      fetcher.stopWaiting(nowNanos);
    }
    return Math.min(
        Math.min(
            awaitsPage ? pageSources.getDeadlineNanos() : fetcher.getDeadlineNanos(),
            gapStatementNanos),
        Math.min(stalledRestartNanos, idleRestartNanos));
  }

  /** Returns the slot to ask for whole copies now, or -1. */
  private int pollSource(ReplyQuorum<Event> quorum, long nowNanos) {
    int slot = fetcher.pollSource(quorum, nowNanos);
    if (slot >= 0) {
      lagDetector.endRun();
    } else if (lagDetector.shouldReplaceSource(tally, quorum.getAgreedLength(), nowNanos)) {
      return fetcher.replaceSource(quorum, nowNanos);
    }
    return slot;
  }

  /** Moves every member's window, and has those in {@code restartMask} send everything again. */
  private void statePosition(int restartMask, long nowNanos) {
    statedMask = 0;
    statedSequence = tally.getNextSequence();
    gapStatementNanos = Long.MAX_VALUE;
    window.recordStatement(links.getReceivingMask() != 0, nowNanos);
    restart(restartMask, nowNanos);
    sendPosition(links.getActiveMask() & ~restartMask, false, nowNanos);
  }

  private void deliverEvents(long nowNanos) {
    while (!isPaused && !isRolledBack) {
      Event upcoming = tally.peekEvent();
      if (needsClockSample(upcoming, nowNanos)) {
        return; // The next lease brings one.
      }
      if (upcoming != null && !pendingRanges.isEmpty()) {
        lease.observeEntry(upcoming.logIndex(), upcoming.timestampMicros());
        pendingRanges.coverEvent(upcoming.sequence());
      }
      PendingRanges.Range range = pendingRanges.takeRange();
      if (range != null) {
        reportRange(range);
        continue;
      }
      if (pendingRanges.isFull()) {
        break;
      }
      long sequence = tally.getNextSequence();
      Event event = tally.takeEvent();
      boolean isSkip = event == null && filterId != 0 && tally.skipExcluded();
      if (event == null && !isSkip && !tally.skipGap()) {
        break;
      }
      restartDelayNanos = MIN_RESTART_NANOS;
      stalledRestartNanos = Long.MAX_VALUE;
      fetcher.stopWaiting(nowNanos);
      if (event == null) {
        passRange(sequence, isSkip, nowNanos);
        continue;
      }
      confirmedSequence = tally.getNextSequence();
      window.consumeEvent(event);
      lagDetector.recordEvent(event);
      if (isVerifying) {
        // Under slow clocks, the event that reuses the number is earlier than the withdrawn one.
        isRolledBack =
            hasDeliveredEvent
                ? event.timestampMicros() != maxPreviousMicros
                : event.timestampMicros() > maxPreviousMicros;
        finishVerification(new BranchPosition(0, event.logIndex(), event.timestampMicros()));
      } else {
        maxPreviousMicros = event.timestampMicros();
        hasDeliveredEvent = true;
        if (idleRestartNanos > nowNanos) {
          idleRestartNanos = nowNanos + MAX_RESTART_NANOS;
        }
        deliverEvent(event, nowNanos);
      }
    }
    hasNews = false;
    // Two correct members can send an event while the other two send a gap, so neither reaches 3.
    if (tally.getReachedSequence() <= tally.getNextSequence()
        || tally.findIncompleteQuorum() != null) {
      stalledRestartNanos = Long.MAX_VALUE;
    } else if (stalledRestartNanos == Long.MAX_VALUE) {
      long skewNanos = estimate.hasSample() ? estimate.getTransferNanos(MAX_SKEW_BYTES) : 0;
      stalledRestartNanos = nowNanos + restartDelayNanos + skewNanos;
    }
  }

  /** Queues the range from {@code sequence} to the tally's position for the listener. */
  private void passRange(long sequence, boolean isSkip, long nowNanos) {
    long nextSequence = tally.getNextSequence();
    if (!isSkip) {
      gapStatementNanos = Math.min(gapStatementNanos, nowNanos + MIN_RESTART_NANOS);
      if (nextSequence - sequence >= WINDOW_STEP) {
        idleRestartNanos = nowNanos; // The copies after it may have been outside the window.
      }
    }
    long firstSequence = isVerifying ? sequence + 1 : sequence;
    if (isSkip || firstSequence < nextSequence) {
      pendingRanges.addRange(new PendingRanges.Range(firstSequence, nextSequence, isSkip));
    }
    finishVerification(BranchPosition.START);
  }

  private void reportRange(PendingRanges.Range range) {
    if (range.isSkip()) {
      listener.onSkip(range.nextSequence());
      return;
    }
    confirmedSequence = range.nextSequence();
    maxPreviousMicros = StreamCursor.NO_TIMESTAMP;

    listener.onGap(range.firstSequence(), range.nextSequence());
  }

  private boolean needsClockSample(@Nullable Event event, long nowNanos) {
    if (event == null) {
      return false;
    }
    lease.detectPause(event.timestampMicros(), nowNanos);
    return event.expiryMicros() != Transaction.NO_EXPIRY && !lease.getClock().hasBounds();
  }

  private void finishVerification(BranchPosition entry) {
    isVerifying = false;
    Consumer<BranchPosition> waiting = entryListener;
    entryListener = null;
    if (waiting != null && !isRolledBack) {
      waiting.accept(entry);
    }
  }

  private void deliverEvent(Event copy, long nowNanos) {
    lease.observeEntry(copy.logIndex(), copy.timestampMicros());
    BranchPosition entry = lease.getBranches().locateEntry(copy.logIndex(), copy.timestampMicros());
    Event event = copy.withBranch(new Event.Branch(entry.branchId(), entry.commitBranchId()));
    View view = decodeView(event);
    if (!filter.acceptsEvent(event)) {
      listener.onExcluded(event);
    } else if (view != null) {
      listener.onView(event, view);
    } else if (lease
        .getClock()
        .mayHaveExpired(event.timestampMicros(), event.expiryMicros(), nowNanos)) {
      listener.onExpired(event);
    } else {
      listener.onEvent(event);
    }
  }

  private static @Nullable View decodeView(Event event) {
    try {
      return event.kind() == Event.Kind.VIEW
          ? Decoder.decode(event.payload(), View::readFrom)
          : null;
    } catch (MalformedDataException e) {
      return null; // It takes 3 hostile members, and must not stop the thread's other clients.
    }
  }
}
