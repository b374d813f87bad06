package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.replica.execution.session.HeldRequests;
import io.gridcast.replica.execution.session.RequestExpiry;
import io.gridcast.replica.execution.session.Sessions;
import io.gridcast.replica.execution.snapshot.AdoptedRows;
import io.gridcast.replica.execution.snapshot.AdoptionState;
import io.gridcast.replica.execution.snapshot.GroupPositions;
import io.gridcast.replica.execution.snapshot.OwnershipState;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.replica.execution.timer.PendingTimer;
import io.gridcast.replica.execution.timer.Timers;
import io.gridcast.replica.execution.verified.Rounds;
import io.gridcast.replica.execution.verified.RowServer;
import io.gridcast.storage.StateStore;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies one group's committed entries to its state. Its results depend on the log alone. A direct
 * application runs at once, and a verified one's calls wait in {@link Rounds}.
 */
public final class Executor {
  /** An estimate for the sessions, stored replies and outboxes, whose total nothing counts. */
  private static final long UNCOUNTED_ROW_BYTES = 8 << 20;

  private final StateStore store;
  private final Sessions sessions;
  private final Streams streams;
  private final StateQuota quota;
  private final Timers timers;
  private final RequestRunner runner;
  private final Rounds rounds;
  private final RowServer rowServer;
  private final AdoptionState adoption;
  private final OwnershipState ownership;

  private final HeldRequests heldRequests = new HeldRequests();
  private final WorkMeter meter = new WorkMeter();
  private final WorkQuota workQuota = new WorkQuota();

  /** Null while the active version is verified. */
  private @Nullable StateMachine directApplication;

  /** Whether {@code directApplication} may defer a call, behind which later ones then queue. */
  private boolean isExtended;

  private boolean mayEndReplay = true;
  private GroupOrigin groupOrigin = GroupOrigin.INITIAL;
  private GroupLimits limits = GroupLimits.DEFAULT;
  private long appliedIndex;
  private long epochMicros;
  private long shardEpochMicros;
  private long shardTruncatedAtMicros;
  private View shardView = View.INITIAL;

  /** The newest entry since the last checkpoint, with the group's positions. */
  private @Nullable LogEntry entry;

  /** The requests of {@code entry} that have not started. */
  private Iterator<SignedRequest> unstartedRequests = Collections.emptyIterator();

  /** A held request that applies before them. */
  private @Nullable SignedRequest releasedRequest;

  private RequestRunner.@Nullable RunningRequest runningRequest;
  private boolean hasStartedQueue;

  public Executor(StateStore store, @Nullable StateMachine directApplication, int group) {
    this.directApplication = directApplication;
    this.store = store;
    this.sessions = new Sessions(store);
    this.streams = new Streams(store, meter, () -> limits);
    this.quota = new StateQuota(store, () -> limits);
    this.timers = new Timers(store);
    this.ownership = sessions.getOwnership();
    this.adoption = new AdoptionState(store, group, quota, ownership, () -> limits);
    this.runner =
        new RequestRunner(store, sessions, streams, quota, timers, meter, workQuota, adoption);
    this.rounds = new Rounds(group, store, sessions, runner, () -> limits, () -> epochMicros);
    this.rowServer = new RowServer(store, streams, quota);
  }

  /** Continues from the restored checkpoint at {@code index}, with the shard's values there. */
  public void resumeFrom(long index, long shardEpochMicros, GroupLimits agreedLimits) {
    resumeFrom(index, shardEpochMicros, View.INITIAL, agreedLimits, true);
  }

  /** The same for a group that is absent without rows, unless it {@code isFounder} of its shard. */
  public void resumeFrom(
      long index, long shardEpochMicros, View view, GroupLimits agreedLimits, boolean isFounder) {
    shardView = view;
    this.shardEpochMicros = shardEpochMicros;
    store.keepInMemory(StateKeys.RESIDENT_SECTIONS);
    ownership.restoreState(isFounder);
    byte[] metadata = store.get(StateKeys.METADATA);
    if (metadata != null) {
      Decoder decoder = new Decoder(metadata);
      if (metadata[0] < Limits.ROW_VERSION) {
        throw new IllegalStateException(
            "the replicated state has version=" + metadata[0] + ": run `gridcast upgrade`");
      }
      decoder.expectVersion("replicated state", Limits.ROW_VERSION);
      workQuota.restoreFrom(decoder);
      rounds.restoreState();
      timers.restoreState();
    }
    restoreOrigin();
    appliedIndex = index;
    epochMicros = groupOrigin.getGroupEpochMicros(shardEpochMicros);
    limits = agreedLimits;
  }

  /** Sets {@link LogEntry.ViewCommitted#truncatedAtMicros} of the restored checkpoint. */
  public void setShardTruncation(long truncatedAtMicros) {
    shardTruncatedAtMicros = truncatedAtMicros;
  }

  /** Sets the limits on which the shard has agreed as of the next entry, which is a view. */
  public void setLimits(GroupLimits agreedLimits) {
    if (!limits.equals(agreedLimits)) {
      limits = agreedLimits;
      rounds.invalidateRound();
    }
  }

  /** Sets whether another version may have applied the entries before the next one, a view. */
  public void setMayEndReplay(boolean value) {
    mayEndReplay = value;
  }

  /** Sets the application of the next entry, or null for a verified one. */
  public void setDirectApplication(@Nullable StateMachine application) {
    directApplication = application;
    isExtended = false;
    rounds.setDirectPart(null);
  }

  /** Sets the direct part of the next entry's application, which has an extension. */
  public void setExtendedApplication(StateMachine directPart) {
    directApplication = directPart;
    isExtended = true;
    rounds.setDirectPart(directPart);
  }

  public @Nullable StateMachine findDirectApplication() {
    return directApplication;
  }

  /**
   * Applies the group's next entry of the shard's log, with the group's {@code requests} in it.
   *
   * @return false if the listener has asked to yield, so that {@link #continueEntry} must follow
   */
  public boolean applyEntry(
      LogEntry shardEntry, List<SignedRequest> requests, ApplyListener listener) {
    if (shardEntry instanceof LogEntry.ViewCommitted change) {
      shardEpochMicros = change.epochMicros();
      shardView = change.view();
      shardTruncatedAtMicros = change.truncatedAtMicros();
    }
    if (ownership.isAbsent()) {
      epochMicros = groupOrigin.getGroupEpochMicros(shardEpochMicros); // As in resumeFrom.
      return true;
    }
    LogEntry started = startEntry(shardEntry);
    unstartedRequests = requests.iterator();
    if (started instanceof LogEntry.ViewCommitted change) {
      applyView(change);
    } else if (started instanceof LogEntry.ApplicationActivated) {
      rounds.invalidateRound();
      adoption.recordActivation(started.timestampMicros());
    }
    return continueEntry(listener);
  }

  /** Applies more of the started entry, and returns whether it is complete. */
  public boolean continueEntry(ApplyListener listener) {
    LogEntry started = Objects.requireNonNull(entry);
    for (boolean isFirst = true;
        runningRequest != null || releasedRequest != null || unstartedRequests.hasNext();
        isFirst = false) {
      if (isWaitingForRead() || (!isFirst && listener.shouldYield())) {
        return false;
      }
      if (runningRequest == null) {
        startNextRequest(started, listener);
      }
      RequestRunner.RunningRequest running = runningRequest;
      if (running != null
          && runner.runNextOperation(
              Objects.requireNonNull(directApplication), running, listener)) {
        runningRequest = null;
        finishRequest(running, started, listener);
      }
    }
    unstartedRequests = Collections.emptyIterator();
    return finishEntry(started, listener);
  }

  /** Returns whether the started entry has yielded for rows that are still being loaded. */
  public boolean isWaitingForRead() {
    return runner.isWaitingForRead();
  }

  /** Like {@link #applyEntry}, for an entry whose record {@link Rounds#awaitsRecord} accepts. */
  public boolean applyRecord(
      LogEntry.BatchCommitted shardEntry, MemberRecord record, ApplyListener listener) {
    rounds.startRecord(record, startEntry(shardEntry));
    return continueEntry(listener);
  }

  /**
   * Applies an {@code ADOPT} record to an empty group. In a move, {@link #applyFirstView} must
   * follow.
   *
   * @param rowReplacer makes the snapshot's rows those of the store
   */
  public void applyAdoption(
      LogEntry shardEntry,
      GroupSnapshot snapshot,
      boolean isMove,
      VerificationKey authorityKey,
      Runnable rowReplacer) {
    List<RosterEntry> ownRoster = AdoptedRows.listRoster(store);
    long shardViewNumber =
        ownership.isServing()
            ? adoption.getViewNumber() - groupOrigin.viewOffset()
            : shardView.number();
    replaceRows(rowReplacer);
    AdoptedRows.deleteQueue(store);
    AdoptedRows.mergeRoster(
        store, sessions, ownRoster, isMove || snapshot.authorityKey().equals(authorityKey));
    long viewOffset =
        adoption.getViewNumber() - (isMove ? shardView.number() - 1 : shardViewNumber);
    groupOrigin =
        isMove
            ? AdoptedRows.createMovedOrigin(
                snapshot, store, groupOrigin, shardEntry, shardView, viewOffset)
            : AdoptedRows.createOrigin(snapshot, groupOrigin, shardEntry, shardView, viewOffset);
    if (isMove && AdoptedRows.isForeignEpoch(store, shardEpochMicros)) {
      groupOrigin = groupOrigin.withOwnEpoch();
    }
    if (isMove && AdoptedRows.followsFreeze(store, shardTruncatedAtMicros)) {
      adoption.recordTruncation(shardTruncatedAtMicros);
    }
    store.put(StateKeys.ORIGIN, groupOrigin.encode());
    epochMicros = groupOrigin.getGroupEpochMicros(shardEpochMicros);
    ownership.handleReplacedRows(Ownership.State.SERVING);
    adoption.recordAdoption(snapshot.root());
    if (!isMove) {
      startEntry(shardEntry);
      appliedIndex = shardEntry.index();
    }
  }

  /** Like {@link #applyEntry}. A group that has just arrived or begun gets the shard's view. */
  public boolean applyFirstView(LogEntry shardEntry, ApplyListener listener) {
    mayEndReplay = true; // A replica that restored a checkpoint after the last view has this value.
    return applyEntry(
        new LogEntry.ViewCommitted(
            shardEntry.index(),
            shardEntry.timestampMicros(),
            shardEpochMicros,
            shardView,
            0,
            shardTruncatedAtMicros),
        List.of(),
        listener);
  }

  /** Applies a {@code PLACEMENT} record, which has {@code assignment} for this group. */
  public void applyAssignment(LogEntry shardEntry, GroupAssignment assignment, int shard) {
    epochMicros = groupOrigin.getGroupEpochMicros(shardEpochMicros);
    ownership.followAssignment(assignment, shard, shardEntry.timestampMicros(), epochMicros);
  }

  /** Makes a released group absent. {@code rowDeleter} empties the store. */
  public void applyDeletion(LogEntry shardEntry, Runnable rowDeleter) {
    replaceRows(rowDeleter);
    adoption.recordDeletion();

    ownership.handleReplacedRows(Ownership.State.ABSENT);
    startEntry(shardEntry);
    appliedIndex = shardEntry.index();
  }

  private void replaceRows(Runnable rowReplacer) {
    rowReplacer.run();
    store.keepInMemory(StateKeys.RESIDENT_SECTIONS);
    heldRequests.clear();
    rounds.discardQueue();
    sessions.clearCache();
    streams.clearCache();
    quota.clearCache();
    timers.restoreState();
    restoreOrigin();
  }

  public OwnershipState getOwnership() {
    return ownership;
  }

  /** See {@link AdoptionState#canAdopt}. */
  public boolean canAdopt(GroupSnapshot snapshot, long moveId) {
    return adoption.canAdopt(snapshot, moveId, epochMicros);
  }

  public AdoptionState getAdoptionState() {
    return adoption;
  }

  private void restoreOrigin() {
    groupOrigin = AdoptedRows.readOrigin(store);
    adoption.restoreState(groupOrigin);
  }

  /** Like {@link #applyEntry}, for a {@code TIMER} record. It queues the calls of due timers. */
  public boolean applyTimerRecord(LogEntry shardEntry, long subject, ApplyListener listener) {
    if (subject != getTimerSubject() || !ownership.isServing()) {
      return true;
    }
    LogEntry started = startEntry(shardEntry);
    List<PendingTimer> dueTimers =
        timers.applyRecord(subject, started.timestampMicros(), rounds::getFiringMicros);
    if (!rounds.hasQueuedTimer()) {
      dueTimers.forEach(timer -> rounds.addTimer(timer, started));
    }
    return continueEntry(listener);
  }

  public long getTimerSubject() {
    return timers.getSubject(epochMicros);
  }

  /** Returns when a {@code TIMER} record is needed. None is while the last one's calls wait. */
  public long getTimerDueMicros() {
    return rounds.hasQueuedTimer() || !ownership.isServing()
        ? Timers.NONE_DUE
        : timers.getNextDueMicros(rounds::getFiringMicros);
  }

  private LogEntry startEntry(LogEntry shardEntry) {
    if (shardEntry.index() <= appliedIndex) {
      throw new IllegalStateException(
          "entry index=" + shardEntry.index() + " does not follow appliedIndex=" + appliedIndex);
    }
    workQuota.startEntry(shardEntry.timestampMicros());
    hasStartedQueue = false;
    entry = GroupPositions.translateEntry(shardEntry, groupOrigin);
    return entry;
  }

  private void applyView(LogEntry.ViewCommitted change) {

    if (epochMicros != change.epochMicros()) {
      rounds.invalidateRound();
      // A move carries the rows of a frozen copy to its target.
      if (ownership.isServing() || ownership.getState() == Ownership.State.FROZEN) {
        adoption.recordEndOfEpoch(epochMicros, change);
      }
    }
    epochMicros = change.epochMicros();
    if (!ownership.isServing()) {
      return; // An event would be lost with this copy of the group.
    }
    adoption.recordView(change.view().number());
    if (directApplication == null || !rounds.isQueueEmpty()) {
      rounds.addView(change, mayEndReplay);
      return;
    }
    Origin origin = new Origin(change.index(), change.timestampMicros(), epochMicros, null);
    Call call = Call.createUnqueued(Call.Kind.VIEW, origin, change.view().encode());
    runner.applyEffects(call, runner.computeEffects(directApplication, call), origin);
  }

  private void startQueue(LogEntry started, ApplyListener listener) {
    StateMachine application = directApplication;
    if (application == null) {
      rounds.startNextRound(started);
    } else if (!isExtended) {
      rounds.invalidateRound(); // A direct version has replaced a verified one.
      rounds.startQueue(started, call -> runner.computeQueuedEffects(application, call));
    } else if (!rounds.hasOpenRound()) {
      rounds.invalidateRound(); // Direct calls have changed the rows that a worker has cached.
      rounds.startQueue(started, call -> runner.tryComputeEffects(application, call, listener));
    }
  }

  /** Applies the entry's decision, if any, and then the queue. Returns false if either yields. */
  private boolean finishEntry(LogEntry finished, ApplyListener listener) {
    if (isWaitingForRead() || !rounds.continueQueue(listener)) {
      return false;
    }
    if (!hasStartedQueue && rounds.hasWork()) {
      hasStartedQueue = true;
      startQueue(finished, listener);
      return finishEntry(finished, listener);
    }
    if (directApplication != null && rounds.isQueueEmpty()) {
      rounds.finishDirectEntry();
    }
    streams.finishEntry(listener);
    appliedIndex = finished.index() - groupOrigin.indexOffset();
    return true;
  }

  /** Returns about how much the next checkpoint would write. It is equal on all replicas. */
  public long getUnsavedBytes() {
    return store.getMemtableBytes()
        + sessions.getUnflushedBytes()
        + streams.getUnflushedBytes()
        + quota.getUnflushedBytes();
  }

  /**
   * Completes the state for a checkpoint. Without an entry since the last one, it writes nothing.
   */
  public void sealCheckpoint() {
    if (entry == null) {
      return;
    }
    long appliedMicros = entry.timestampMicros();
    entry = null;
    heldRequests.clear();
    rounds.flushChanges(appliedMicros);
    sessions.flushChanges();
    streams.flushChanges();
    quota.flushChanges();
    adoption.flushChanges();
    workQuota.removeDebtsRepaidBy(appliedMicros);
    store.put(StateKeys.METADATA, encodeMetadata(workQuota));
  }

  /**
   * Returns about the size of the group's rows, at a sealed checkpoint. Unless the application's
   * rows have shrunk, the store's own policy suffices, and no stream's header is read.
   */
  public long getLiveBytes() {

    StateQuota.Usage usage = quota.getTotalUsage();
    return usage.peakBytes() - usage.usedBytes() < UNCOUNTED_ROW_BYTES
        ? StateStore.UNKNOWN_LIVE_BYTES
        : usage.usedBytes() + streams.sumSharedBytes() + UNCOUNTED_ROW_BYTES;
  }

  public static byte[] encodeMetadata(WorkQuota workQuota) {
    return new Encoder(64).putByte(Limits.ROW_VERSION).put(workQuota).toBytes();
  }

  /** Asks the direct application, for a subscription. */
  public boolean mayFollowGroup(ClientId client) {
    return runner
        .computeEffects(
            Objects.requireNonNull(directApplication), Call.createSubscriptionCheck(client))
        .outcome
        .succeeded();
  }

  public Rounds getRounds() {
    return rounds;
  }

  public RowServer getRowServer() {
    return rowServer;
  }

  /**
   * Returns the shard's index of the group's last complete entry, or of its restored checkpoint.
   */
  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the group's index of the entry that is being applied. */
  public long getEntryIndex() {
    return Objects.requireNonNull(entry).index();
  }

  /** Returns whether an entry has yielded, and is not yet complete. */
  public boolean isWithinEntry() {
    return entry != null && entry.index() != appliedIndex + groupOrigin.indexOffset();
  }

  public GroupOrigin getGroupOrigin() {
    return groupOrigin;
  }

  public Sessions getSessions() {
    return sessions;
  }

  public Streams getStreams() {
    return streams;
  }

  /** Starts the next request of the entry, or holds it if it is early. */
  private void startNextRequest(LogEntry batch, ApplyListener listener) {
    SignedRequest signed = releasedRequest != null ? releasedRequest : unstartedRequests.next();
    releasedRequest = null;
    Sessions.SequenceStatus status = sessions.getSequenceStatus(signed.request());
    if (status == Sessions.SequenceStatus.EARLY) {
      heldRequests.offerRequest(signed);
    } else if (status == Sessions.SequenceStatus.NEXT) {
      releasedRequest = heldRequests.takeSuccessor(signed.request());
      startRequest(signed, batch, listener);
    }
  }

  private void startRequest(SignedRequest signed, LogEntry batch, ApplyListener listener) {
    Request request = signed.request();
    if (RosterUpdate.isSessionless(request)) {
      // Members serve no client until it applies, so it does not wait for the application.
      rounds.applyRosterUpdate(signed, batch);
      answerRequest(signed, batch, ReplicaFrame.Status.APPLIED, List.of(), listener);
      return;
    }
    adoption.recordRequest(request);
    ownership.followOrders(request, batch.timestampMicros(), epochMicros);
    if (directApplication == null || !rounds.isQueueEmpty()) {
      sessions.consumeSequence(request, batch.index(), null);
      rounds.addRequest(signed, batch);
      listener.onOrdered(signed);
      return;
    }
    if (request.sequence() == 1) {
      sessions.applyRosterEntry(Sessions.createSenderEntry(request));
    }
    if (RequestExpiry.hasPassed(request, batch.timestampMicros(), epochMicros)) {
      answerRequest(signed, batch, ReplicaFrame.Status.EXPIRED, List.of(), listener);
    } else {
      Origin origin =
          new Origin(batch.index(), batch.timestampMicros(), epochMicros, request.getClient());
      runningRequest = new RequestRunner.RunningRequest(signed, origin);
    }
  }

  private void finishRequest(
      RequestRunner.RunningRequest running, LogEntry batch, ApplyListener listener) {
    SignedRequest signed = running.signed;
    if (running.isComplete()) {
      answerRequest(signed, batch, ReplicaFrame.Status.APPLIED, running.outcomes, listener);
    } else {
      sessions.consumeSequence(signed.request(), batch.index(), null);
      rounds.addDeferredRequest(signed, running.outcomes, batch);
      listener.onOrdered(signed);
    }
  }

  private void answerRequest(
      SignedRequest signed,
      LogEntry batch,
      ReplicaFrame.Status status,
      List<Outcome> outcomes,
      ApplyListener listener) {
    byte[] reply =
        new ReplicaFrame.Reply(
                signed.getId(), batch.index(), batch.timestampMicros(), status, outcomes)
            .encode();
    if (!RosterUpdate.isSessionless(signed.request())) {
      sessions.consumeSequence(signed.request(), batch.index(), reply);
    }
    listener.onOrdered(signed);
    listener.onReply(signed, reply);
  }

  /** Returns the price of sending a reply of {@code byteCount} bytes again. */
  public static long getSendWorkNanos(int byteCount) {
    return WorkMeter.priceSentBytes(byteCount);
  }
}
