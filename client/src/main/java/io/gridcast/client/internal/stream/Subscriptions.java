package io.gridcast.client.internal.stream;

import io.gridcast.base.Decoder;
import io.gridcast.client.BranchPosition;
import io.gridcast.client.EventListener;
import io.gridcast.client.ExpiredException;
import io.gridcast.client.GridcastException;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.InvalidCursorException;
import io.gridcast.client.OutcomeUnknownException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.client.SubscriptionDeniedException;
import io.gridcast.client.internal.Operations;
import io.gridcast.client.internal.lease.BranchTable;
import io.gridcast.client.internal.lease.Lease;
import io.gridcast.client.internal.lease.ReleasedPositions;
import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.client.internal.link.ReplicaLinks;
import io.gridcast.client.internal.request.Completions;
import io.gridcast.client.internal.request.PendingMessage;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's subscriptions, at most one for each stream. */
public final class Subscriptions {
  private static final CursorAccess CURSORS = CursorAccess.get();
  private static final StreamId[] STREAMS = StreamId.values();
  private static final long LOCATE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A check that keeps timing out is a denial. A refusal for the work budget made no check. */
  private static final int MAX_REFUSED_LOCATES = 20;

  /** A link's rate is the best of 3 measurements, and the locating request gives the first. */
  private static final int MAX_MEASURING_READS = 2;

  private static final long MEASURING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A subscription within one history. It has no follower until its start is located. */
  private final class Entry implements ResultListener {
    final StreamId stream;
    final StreamStart start;
    final EventListener listener;
    final Consumer<GridcastException> failureListener;
    @Nullable StreamFollower follower;
    boolean needsLocate = true;
    int refusedLocateCount;
    long locateAtNanos = Long.MIN_VALUE;
    long measureAtNanos = Long.MAX_VALUE;
    int measuringReadCount;

    /** When a gap may cause the next read, or {@code Long.MAX_VALUE} while one is outstanding. */
    long gapReadAtNanos = Long.MIN_VALUE;

    /**
     * Holds back the caller's later messages until {@code NOW} is located, which may be repeated.
     */
    @Nullable PendingMessage barrier;

    /** Whether the listener was started, in this history or an earlier one. */
    boolean hasStarted;

    /** Whether the follower still verifies a saved cursor. */
    boolean isResuming;

    Entry(
        StreamId stream,
        StreamStart start,
        EventListener listener,
        Consumer<GridcastException> failureListener) {
      this.stream = stream;
      this.start = start;
      this.listener = listener;
      this.failureListener = failureListener;
    }

    /**
     * Starts to follow a stream that has reached {@code endSequence}, unless the start is invalid.
     */
    void startFollower(long firstSequence, long endSequence, long endIndex, long endMicros) {
      releaseBarrier();
      BranchTable branches = lease.getBranches();
      StreamCursor end =
          CURSORS.withLastEntry(
              CURSORS
                  .createCursor(access, lease.getHistoryId(), stream, endSequence)
                  .withPosition(endSequence, endMicros),
              branches.locateEntry(endIndex, endMicros));
      StreamCursor saved = CURSORS.findCursor(start);
      StreamCursor cursor = saved != null ? saved : selectPosition(firstSequence, end);
      String mismatch = CursorChecks.findMismatch(cursor, end, branches);
      if (mismatch != null) {
        failEntry(this, new InvalidCursorException(mismatch));
        return;
      }
      follower =
          new StreamFollower(cursor, endSequence, listener, links, estimate, lease, polledAtNanos);
      isResuming = saved != null;
      BranchPosition entry = cursor.lastEntry();
      if (entry.equals(BranchPosition.START)) {
        follower.locatePosition(located -> startListener(cursor, located, end));
      } else if (ReleasedPositions.dependsOnClocks(entry, branches.forks())
          && entry.timestampMicros() == cursor.maxPreviousMicros()) {
        // The listener may save its start, which names the present branch.
        follower.verifyExactPosition(() -> startListener(cursor, entry, end));
      } else {
        if (isResuming) {
          follower.verifyPosition();
        }
        startListener(cursor, entry, end);
      }
    }

    /**
     * Chooses the start in the stream that retains {@code firstSequence} and ends at {@code end}.
     */
    private StreamCursor selectPosition(long firstSequence, StreamCursor end) {
      if (start == StreamStart.NOW) {
        return end;
      }
      long sequence = start == StreamStart.OLDEST ? firstSequence : CURSORS.getNextSequence(start);
      return end.withPosition(sequence, end.maxPreviousMicros());
    }

    /** Every stream has sequence 1, so that needs no locating. */
    boolean startsAtFirstSequence() {
      return CURSORS.getNextSequence(start) == 1;
    }

    /** Names the present branch, and an ancestor only if the position is known to end there. */
    private void startListener(StreamCursor position, BranchPosition entry, StreamCursor end) {
      BranchPosition located =
          lease.getBranches().locateEntry(entry.logIndex(), entry.timestampMicros());
      boolean endsAtEntry =
          entry.timestampMicros() == position.maxPreviousMicros()
              || (entry.isExact() && entry.commitBranchId() != entry.branchId());
      long commitBranchId = endsAtEntry ? located.commitBranchId() : located.branchId();
      StreamCursor cursor =
          CURSORS.withLastEntry(
              CURSORS.withHistoryOf(position, end),
              new BranchPosition(
                  located.branchId(), entry.logIndex(), entry.timestampMicros(), commitBranchId));
      if (hasStarted) {
        listener.onHistoryChange(cursor);
      } else {
        hasStarted = true;
        listener.onStart(cursor);
      }
    }

    void releaseBarrier() {
      if (barrier != null) {
        remover.accept(barrier);
        barrier = null;
      }
    }

    boolean isCurrent() {
      return equals(entries[stream.ordinal()]);
    }

    @Override
    public void onResult(Result result) {
      if (result.value().length != 2 * Long.BYTES) {
        needsLocate = true;
        return;
      }
      Decoder decoder = new Decoder(result.value());
      if (isCurrent()) {
        measureAtNanos = polledAtNanos + MEASURING_INTERVAL_NANOS;
        startFollower(
            decoder.getLong(), decoder.getLong(), result.logIndex(), result.timestampMicros());
      }
    }

    @Override
    public void onFailure(GridcastException failure) {
      if (failure instanceof RejectedException rejection
          && rejection.isTemporary()
          && (rejection.isOverBudget() || ++refusedLocateCount < MAX_REFUSED_LOCATES)) {
        needsLocate = true;
        locateAtNanos = polledAtNanos + LOCATE_RETRY_NANOS;
      } else if (failure instanceof RejectedException) {
        failEntry(this, new SubscriptionDeniedException(stream));
      } else if (failure instanceof ExpiredException
          || failure instanceof OutcomeUnknownException) {
        needsLocate = true;
      } else {
        failEntry(this, failure);
      }
    }
  }

  /** The outcome of the read that a gap waits for; see {@link PendingRanges}. */
  private final class GapRead implements ResultListener {
    private final Entry entry;
    private final StreamFollower follower;

    GapRead(Entry entry, StreamFollower follower) {
      this.entry = entry;
      this.follower = follower;
    }

    @Override
    public void onResult(Result result) {
      entry.gapReadAtNanos = Long.MIN_VALUE;
      follower.finishRead();
    }

    @Override
    public void onFailure(GridcastException failure) {
      entry.gapReadAtNanos = polledAtNanos + LOCATE_RETRY_NANOS;
      if (failure instanceof RejectedException) { // A rejection has a log entry too.
        follower.finishRead();
      }
    }
  }

  /** Only the time of its request matters. */
  private static final class IgnoredRead implements ResultListener {
    @Override
    public void onResult(Result result) {}

    @Override
    public void onFailure(GridcastException failure) {}
  }

  private final GroupAccess access;
  private final ReplicaLinks links;
  private final LinkEstimate estimate;
  private final Lease lease;
  private final Completions completions;
  private final Consumer<PendingMessage> submitter;
  private final Consumer<PendingMessage> remover;
  private final @Nullable Entry[] entries = new Entry[STREAMS.length];
  private int endedMask;
  private long polledAtNanos;

  public Subscriptions(
      GroupAccess access,
      ReplicaLinks links,
      LinkEstimate estimate,
      Lease lease,
      Completions completions,
      Consumer<PendingMessage> submitter,
      Consumer<PendingMessage> remover,
      long nowNanos) {
    this.polledAtNanos = nowNanos;
    this.access = access;
    this.links = links;
    this.estimate = estimate;
    this.lease = lease;
    this.completions = completions;
    this.submitter = submitter;
    this.remover = remover;
  }

  public void subscribe(
      StreamId stream,
      StreamStart start,
      EventListener listener,
      Consumer<GridcastException> failureListener) {
    if (entries[stream.ordinal()] != null) {
      throw new IllegalStateException("stream=" + stream + " already has a subscription");
    }
    Entry entry = new Entry(stream, start, listener, failureListener);
    entries[stream.ordinal()] = entry;
    if (!entry.startsAtFirstSequence()) {
      submitLocate(entry, false); // At once, so that it precedes the caller's later messages.
    }
    if (start == StreamStart.NOW) {
      entry.barrier = PendingMessage.createBarrier(polledAtNanos);
      submitter.accept(entry.barrier);
    }
  }

  /**
   * The read is ordered, so neither a hostile nor a lagging member can understate the stream's end.
   */
  private void submitLocate(Entry entry, boolean isRepeated) {
    entry.needsLocate = false;
    // At a repetition, the queued messages may be later than the subscription.
    submitRead(entry.stream, entry, isRepeated);
  }

  private void submitRead(StreamId stream, ResultListener listener, boolean isUnordered) {
    PendingMessage message =
        new PendingMessage(
            Operations.createLocate(stream), SendOptions.DEFAULT, polledAtNanos, listener);
    message.isUnordered = isUnordered;
    submitter.accept(message);
  }

  /** Submits the read that a gap waits for, if it is due, and returns the next deadline. */
  private long pollGapRead(Entry entry, StreamFollower follower, long nowNanos) {
    if (nowNanos < entry.gapReadAtNanos) {
      return entry.gapReadAtNanos;
    }
    if (follower.tryBeginRead()) {
      entry.gapReadAtNanos = Long.MAX_VALUE;
      submitRead(entry.stream, new GapRead(entry, follower), true);
    }
    return Long.MAX_VALUE;
  }

  /**
   * A follower may send no request after its first, which a starting process measures as slow. Then
   * every member would encode each event of an avalanche for it alone. Returns the next deadline.
   */
  private long pollMeasuringRead(Entry entry, StreamFollower follower, long nowNanos) {
    if (!follower.lacksPages() || entry.measuringReadCount == MAX_MEASURING_READS) {
      return Long.MAX_VALUE;
    }
    if (nowNanos >= entry.measureAtNanos) {
      entry.measuringReadCount++;
      entry.measureAtNanos = nowNanos + MEASURING_INTERVAL_NANOS;
      submitRead(entry.stream, new IgnoredRead(), true);
    }
    return entry.measureAtNanos;
  }

  /** Discards every position and copy of the previous history. */
  public void beginHistory() {
    for (Entry entry : entries) {
      if (entry != null && lease.getHistoryCount() > 1) {
        replaceEntry(entry);
      }
    }
  }

  private void replaceEntry(Entry entry) {
    Entry successor =
        new Entry(
            entry.stream,
            entry.hasStarted ? StreamStart.OLDEST : entry.start,
            entry.listener,
            entry.failureListener);
    successor.hasStarted = entry.hasStarted;
    successor.barrier = entry.barrier;
    entries[entry.stream.ordinal()] = successor;
  }

  public void unsubscribe(StreamId stream) {
    setPaused(stream, true); // Stops a delivery loop that is on the stack.
    Entry entry = entries[stream.ordinal()];
    if (entry != null) {
      entry.releaseBarrier();
    }
    entries[stream.ordinal()] = null;
    endedMask |= 1 << stream.ordinal();
  }

  public void setPaused(StreamId stream, boolean paused) {
    StreamFollower follower = getFollower(stream);
    if (follower != null) {
      follower.setPaused(paused);
    }
  }

  public void onFrame(int slot, ReplicaFrame frame, byte[] frameBytes) {
    if (frame instanceof ReplicaFrame.Delivery delivery) {
      Event event = delivery.event();
      editTally(
          delivery.stream(),
          tally ->
              tally.addCopy(
                  slot,
                  event.sequence(),
                  () -> Fingerprint.compute(frameBytes),
                  event,
                  links.getPrimarySlot()));
    } else if (frame instanceof ReplicaFrame.DeliveryDigest digest) {
      editTally(
          digest.stream(),
          tally ->
              tally.addCopy(
                  slot, digest.sequence(), digest::fingerprint, null, links.getPrimarySlot()));
    } else if (frame instanceof ReplicaFrame.Page page) {
      StreamFollower follower = getFollower(page.stream());
      if (follower != null) {
        follower.addPage(slot, page);
      }
    } else if (frame instanceof ReplicaFrame.Gap gap) {
      editTally(gap.stream(), tally -> tally.addGap(slot, gap.firstMissing(), gap.nextSequence()));
    } else if (frame instanceof ReplicaFrame.Skip skip) {
      StreamFollower follower = getFollower(skip.stream());
      if (follower != null) {
        follower.addSkip(slot, skip);
      }
    } else if (frame instanceof ReplicaFrame.SubscriptionDenied denied) {
      editTally(denied.stream(), tally -> tally.addDenial(slot));
    }
  }

  public void discardVotes(int slot) {
    for (StreamId stream : STREAMS) {
      editTally(stream, tally -> tally.discardSlot(slot));
    }
  }

  /** See {@link ReplicaLinks.Listener#onSlotsActivated}. */
  public void restartAll(int slotMask, int intactMask, long nowNanos) {
    for (Entry entry : entries) {
      if (entry != null && entry.follower != null) {
        if (slotMask == links.getActiveMask()
            && intactMask == 0) { // No link has stayed up, as after a restore.
          entry.follower.verifyPosition();
        }
        entry.follower.resumeSlots(slotMask, intactMask, nowNanos);
      }
    }
  }

  /** Delivers events, and returns the next deadline. */
  public long poll(boolean needsClockSample, long nowNanos) {
    polledAtNanos = nowNanos;
    long deadlineNanos = Long.MAX_VALUE;
    for (StreamId stream : STREAMS) {
      if ((endedMask & (1 << stream.ordinal())) != 0) {
        endedMask &= ~(1 << stream.ordinal());
        links.send(
            links.getActiveMask(), new ClientFrame.Unsubscribe(stream).encode(), false, nowNanos);
      }
      Entry entry = entries[stream.ordinal()];
      if (entry != null) {
        deadlineNanos = Math.min(deadlineNanos, pollEntry(entry, needsClockSample, nowNanos));
      }
    }
    return endedMask != 0 ? nowNanos : deadlineNanos;
  }

  public void failAll(GridcastException failure) {
    for (Entry entry : entries) {
      if (entry != null) {
        failEntry(entry, failure);
      }
    }
  }

  private long pollEntry(Entry entry, boolean needsClockSample, long nowNanos) {
    if (nowNanos < entry.locateAtNanos) {
      return entry.locateAtNanos;
    }
    // The forks by which a cursor is checked and labeled are unknown until the origin is accepted.
    if (entry.needsLocate && (lease.findOrigin() != null || !entry.startsAtFirstSequence())) {
      entry.needsLocate = false;
      if (entry.startsAtFirstSequence()) {
        entry.startFollower(1, 1, 0, StreamCursor.NO_TIMESTAMP);
      } else {
        submitLocate(entry, true);
      }
    }
    if (entry.follower == null) {
      return Long.MAX_VALUE;
    }
    if (entry.follower.isDenied()) {
      failEntry(entry, new SubscriptionDeniedException(entry.stream));
      return Long.MAX_VALUE;
    }
    long deadlineNanos = entry.follower.poll(needsClockSample, nowNanos);
    if (!entry.follower.isRolledBack()) {
      entry.isResuming &= entry.follower.isVerifying();
      deadlineNanos = Math.min(deadlineNanos, pollMeasuringRead(entry, entry.follower, nowNanos));
      return Math.min(deadlineNanos, pollGapRead(entry, entry.follower, nowNanos));
    }
    if (entry.isResuming) {
      failEntry(
          entry,
          new InvalidCursorException(
              "stream="
                  + entry.stream
                  + " has reused the cursor's sequence number: the cell was restored from backups, or the group was replayed"));
    } else {
      replaceEntry(entry);
    }
    return nowNanos;
  }

  private void failEntry(Entry entry, GridcastException failure) {
    if (entry.equals(entries[entry.stream.ordinal()])) {
      unsubscribe(entry.stream);
      completions.addCall(() -> entry.failureListener.accept(failure));
    }
  }

  private @Nullable StreamFollower getFollower(StreamId stream) {
    Entry entry = entries[stream.ordinal()];
    return entry == null ? null : entry.follower;
  }

  private void editTally(StreamId stream, Consumer<EventTally> edit) {
    StreamFollower follower = getFollower(stream);
    if (follower != null) {
      edit.accept(follower.editTally());
    }
  }
}
