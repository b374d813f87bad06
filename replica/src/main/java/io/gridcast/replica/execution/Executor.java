package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.Expiry;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.storage.StateStore;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries to the replicated state. Its results depend on the log alone. A direct
 * application runs at once, and a verified one's calls wait in {@link Rounds}.
 */
public final class Executor {
  private static final int STATE_VERSION = Limits.STATE_VERSION;

  /** Bounds the writes that wait in memory for a checkpoint. */
  private static final int MAX_UNSAVED_BYTES = 12 << 20;

  /** Bounds what a joiner replays, and the batches that are kept for it. */
  private static final int MAX_REPLAY_BYTES = 32 << 20;

  /** Receives what applying produces. */
  public interface Listener {
    /** {@code reply} is an encoded {@link ReplicaFrame.Reply}. */
    void onReply(SignedRequest request, byte[] reply);

    void onStreamChanged(StreamKey stream);

    /** Precedes the reply to a request that took more work than its operations include. */
    void onWorkCharged(ClientId sender, long workNanos);

    /** {@code request} needs no more ordering. Its reply follows, at once or at a later entry. */
    default void onOrdered(SignedRequest request) {}
  }

  private final StateStore store;
  private final Sessions sessions;
  private final Streams streams;
  private final StateQuota quota;
  private final RequestRunner runner;
  private final Rounds rounds;
  private final RowServer rowServer;
  private final AgreedLimits limits = new AgreedLimits();
  private final HeldRequests heldRequests = new HeldRequests();
  private final WorkMeter meter = new WorkMeter();
  private final WorkLedger ledger = new WorkLedger();
  private final HistoryHash history = new HistoryHash();
  private final long checkpointIntervalMicros;
  private final long checkpointPhaseMicros;

  /** Null while the active version is verified. */
  private @Nullable StateMachine directApplication;

  private long appliedIndex;
  private long appliedMicros;
  private long epochMicros;
  private long checkpointIndex;
  private long checkpointMicros;
  private long replayBytes;
  private boolean isCheckpointDue;

  public Executor(
      StateStore store,
      @Nullable StateMachine directApplication,
      int group,
      long checkpointIntervalMicros) {
    this.directApplication = directApplication;
    this.store = store;
    this.sessions = new Sessions(store);
    this.streams = new Streams(store, meter, limits::getLimits);
    this.quota = new StateQuota(store, limits::getLimits);
    this.runner = new RequestRunner(store, sessions, streams, quota, meter, ledger);
    this.rounds = new Rounds(group, store, sessions, runner, limits::getLimits, () -> epochMicros);
    this.rowServer = new RowServer(store, streams, quota);
    this.checkpointIntervalMicros = checkpointIntervalMicros;
    // Fibonacci hashing spreads the checkpoints of a host's groups over the interval.
    this.checkpointPhaseMicros =
        (long) ((group * 0.6180339887498949 % 1) * (double) checkpointIntervalMicros);
  }

  /** Continues from the checkpoint at {@code index}, which the store has restored. */
  public void resumeFrom(long index) {
    appliedIndex = index;
    checkpointIndex = index;
    byte[] metadata = store.get(StateKeys.METADATA);
    if (metadata != null) {
      Decoder decoder = new Decoder(metadata);
      if (metadata[0] < STATE_VERSION) {
        throw new IllegalStateException(
            "the replicated state has version=" + metadata[0] + ": run `gridcast upgrade`");
      }
      decoder.expectVersion("replicated state", STATE_VERSION);
      appliedMicros = decoder.getLong();
      checkpointMicros = appliedMicros;
      epochMicros = decoder.getLong();
      history.resumeFrom(Digest.readFrom(decoder));
      limits.restoreFrom(decoder);
      ledger.restoreFrom(decoder);
      rounds.restoreState();
    }
  }

  /** Sets the application of the next entry, or null for a verified one. */
  public void setDirectApplication(@Nullable StateMachine application) {
    directApplication = application;
  }

  public @Nullable StateMachine findDirectApplication() {
    return directApplication;
  }

  /** Applies the next entry. {@code requests} are those of its batch, if it has one. */
  public void applyEntry(LogEntry entry, List<SignedRequest> requests, Listener listener) {
    startEntry(entry);
    if (entry instanceof LogEntry.BatchCommitted batch) {
      for (SignedRequest request : requests) {
        replayBytes += request.getEncodedSize();
        applyInOrder(request, batch, listener);
      }
    } else if (entry instanceof LogEntry.ViewCommitted change) {
      applyView(change);
    } else if (entry instanceof LogEntry.ApplicationActivated) {
      rounds.invalidateRound();
    }
    finishEntry(entry, listener);
  }

  /**
   * Returns whether a committed record may change the state. Only the store's own thread knows the
   * open step, so every compaction record is passed on.
   */
  public boolean awaitsRecord(RecordHeader header) {
    return header.kind() == RecordHeader.Kind.COMPACTION || rounds.awaitsRecord(header);
  }

  /**
   * Applies the next entry, whose record {@link #awaitsRecord} accepts. Any other record is an
   * entry without requests.
   */
  public void applyRecord(LogEntry.BatchCommitted entry, MemberRecord record, Listener listener) {
    startEntry(entry);
    replayBytes += record.getBodyLength();
    if (record.header().kind() == RecordHeader.Kind.COMPACTION) {
      store.applyCompactionRecord(record.getBody());
    } else {
      rounds.applyRecord(record, entry, listener);
    }
    finishEntry(entry, listener);
  }

  private void startEntry(LogEntry entry) {
    if (entry.index() != appliedIndex + 1) {
      throw new IllegalStateException(
          "entry index=" + entry.index() + " does not follow appliedIndex=" + appliedIndex);
    }
    ledger.startEntry(entry.timestampMicros());
  }

  private void applyView(LogEntry.ViewCommitted change) {
    GroupLimits previousLimits = limits.getLimits();
    limits.applyView(change);
    if (epochMicros != change.epochMicros() || !previousLimits.equals(limits.getLimits())) {
      rounds.invalidateRound();
    }
    epochMicros = change.epochMicros();
    if (directApplication == null || !rounds.isQueueEmpty()) {
      rounds.addView(change);
      return;
    }
    Origin origin = new Origin(change.index(), change.timestampMicros(), epochMicros, null);
    Call call = Call.createUnqueued(Call.Kind.VIEW, origin, change.view().encode());
    runner.applyEffects(call, runner.computeEffects(directApplication, call), origin);
  }

  private void finishEntry(LogEntry entry, Listener listener) {
    if (rounds.hasWork()) {
      StateMachine application = directApplication;
      if (application == null) {
        rounds.openNextRound(entry, listener);
      } else {
        rounds.invalidateRound(); // A direct version has replaced a verified one.
        rounds.applyQueue(entry, call -> runner.computeEffects(application, call), listener);
      }
    }
    if (directApplication != null) {
      rounds.finishDirectEntry();
    }
    streams.finishEntry(listener);
    appliedIndex = entry.index();
    appliedMicros = entry.timestampMicros();
    history.addEntry(entry);
    isCheckpointDue = hasReachedCheckpointLimit() || isViewWithStoppedReplica(entry);
  }

  /** Returns whether a checkpoint must be taken before the next entry. */
  public boolean isCheckpointDue() {
    return isCheckpointDue;
  }

  /**
   * A host may erase a stopped replica's oversized directory only once a checkpoint includes the
   * view. An idle group would not take one otherwise.
   */
  private static boolean isViewWithStoppedReplica(LogEntry entry) {
    return entry instanceof LogEntry.ViewCommitted change
        && IntStream.range(0, Thresholds.SLOT_COUNT).filter(change.view()::isMember).count()
            >= Thresholds.QUORUM
        && change.view().slots().stream()
            .anyMatch(member -> member.state() == Member.State.DOWN && member.incarnation() > 0);
  }

  private boolean hasReachedCheckpointLimit() {
    return appliedIndex - checkpointIndex >= Budgets.CHECKPOINT_INTERVAL_ENTRIES
        || getUnsavedBytes() >= MAX_UNSAVED_BYTES
        || replayBytes >= MAX_REPLAY_BYTES
        || getCheckpointPeriod(appliedMicros) != getCheckpointPeriod(checkpointMicros);
  }

  private long getUnsavedBytes() {
    return store.getMemtableBytes()
        + sessions.getUnflushedBytes()
        + streams.getUnflushedBytes()
        + quota.getUnflushedBytes();
  }

  /**
   * Completes the state for a checkpoint. Its root then covers the whole history, so a fork shows.
   */
  public void sealCheckpoint() {
    heldRequests.clear();
    rounds.flushChanges(appliedMicros);
    sessions.flushChanges();
    streams.flushChanges();
    quota.flushChanges();
    ledger.removeDebtsRepaidBy(appliedMicros);
    store.put(
        StateKeys.METADATA,
        encodeMetadata(appliedMicros, epochMicros, history.finishBlock(), limits, ledger));
    replayBytes = 0;
    isCheckpointDue = false;
    checkpointIndex = appliedIndex;
    checkpointMicros = appliedMicros;
  }

  static byte[] encodeMetadata(
      long appliedMicros,
      long epochMicros,
      Digest historyDigest,
      AgreedLimits limits,
      WorkLedger ledger) {
    return new Encoder(256)
        .putByte(STATE_VERSION)
        .putLong(appliedMicros)
        .putLong(epochMicros)
        .put(historyDigest)
        .put(limits)
        .put(ledger)
        .toBytes();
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

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public long getAppliedMicros() {
    return appliedMicros;
  }

  public Digest getHistoryDigest() {
    return history.computeDigest();
  }

  public Sessions getSessions() {
    return sessions;
  }

  public Streams getStreams() {
    return streams;
  }

  private long getCheckpointPeriod(long timestampMicros) {
    return (timestampMicros + checkpointPhaseMicros) / checkpointIntervalMicros;
  }

  /** Applies {@code committed} and its held successors, or holds it if it is early. */
  private void applyInOrder(
      SignedRequest committed, LogEntry.BatchCommitted entry, Listener listener) {
    for (SignedRequest signed = committed;
        signed != null;
        signed = heldRequests.takeSuccessor(signed.request())) {
      Sessions.SequenceStatus status = sessions.getSequenceStatus(signed.request());
      if (status == Sessions.SequenceStatus.EARLY) {
        heldRequests.offerRequest(signed);
      }
      if (status != Sessions.SequenceStatus.NEXT) {
        return;
      }
      applyRequest(signed, entry, listener);
    }
  }

  private void applyRequest(
      SignedRequest signed, LogEntry.BatchCommitted entry, Listener listener) {
    Request request = signed.request();
    boolean isSessionless = RosterUpdate.isSessionless(request);
    ReplicaFrame.Status status = ReplicaFrame.Status.APPLIED;
    List<Outcome> outcomes = List.of();
    if (isSessionless) {
      // Members serve no client until it applies, so it does not wait for the application.
      rounds.applyRosterUpdate(signed, entry);
    } else if (directApplication == null || !rounds.isQueueEmpty()) {
      sessions.consumeSequence(request, entry.index(), null);
      rounds.addRequest(signed, entry);
      listener.onOrdered(signed);
      return;
    } else {
      if (request.sequence() == 1) {
        sessions.applyRosterEntry(Sessions.createSenderEntry(request));
      }
      if (Expiry.hasPassed(
          request.epochMicros(), request.expiryMicros(), entry.timestampMicros(), epochMicros)) {
        status = ReplicaFrame.Status.EXPIRED;
      } else {
        Origin origin =
            new Origin(entry.index(), entry.timestampMicros(), epochMicros, request.getClient());
        outcomes = runner.runRequest(directApplication, request, origin, listener);
      }
    }
    byte[] reply =
        new ReplicaFrame.Reply(
                signed.getId(), entry.index(), entry.timestampMicros(), status, outcomes)
            .encode();
    if (!isSessionless) {
      sessions.consumeSequence(request, entry.index(), reply);
    }
    listener.onOrdered(signed);
    listener.onReply(signed, reply);
  }

  /** Returns the price of sending a reply of {@code byteCount} bytes again. */
  public static long getSendWorkNanos(int byteCount) {
    return WorkMeter.priceSentBytes(byteCount);
  }
}
