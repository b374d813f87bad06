package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.Expiry;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.storage.StateStore;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Applies committed entries to the replicated state. Its results depend on the log alone. */
public final class Executor {
  private static final int STATE_VERSION = Limits.STATE_VERSION;

  /** Bounds the writes that wait in memory for a checkpoint. */
  private static final int MAX_UNSAVED_BYTES = 12 << 20;

  /** Bounds what a joiner replays, and the batches that are kept for it. */
  private static final int MAX_REPLAY_BYTES = 32 << 20;

  // These costs only delay the sender. They decide no result, so they may differ between replicas.
  private static final int SENT_BYTE_NANOS = 25;
  private static final int DEVICE_READ_NANOS = 100_000;
  private static final int SKIPPED_KEY_NANOS = 500;

  private static final Outcome OVER_BUDGET =
      OperationRunner.createFailure(
          "not applied: the sender's earlier calls have used up its work budget; send it again later");

  private static final Set<Operation.Kind> OUTBOX_SCANS =
      EnumSet.of(
          Operation.Kind.ACKNOWLEDGE, Operation.Kind.READ_CHECKSUMS, Operation.Kind.READ_SEQUENCES);

  /** Receives what applying produces. */
  public interface Listener {
    /** {@code reply} is an encoded {@link ReplicaFrame.Reply}. */
    void onReply(SignedRequest request, byte[] reply);

    void onStreamChanged(StreamKey stream);

    /** Precedes the reply to a request that took more work than its operations include. */
    void onWorkCharged(ClientId sender, long workNanos);
  }

  private final StateStore store;
  private final Sessions sessions;
  private final Streams streams;
  private final StateQuota quota;
  private final OperationRunner runner;
  private final AgreedLimits limits = new AgreedLimits();
  private final HeldRequests heldRequests = new HeldRequests();
  private final WorkMeter meter = new WorkMeter();
  private final WorkLedger ledger = new WorkLedger();
  private final HistoryHash history = new HistoryHash();
  private final long checkpointIntervalMicros;
  private final long checkpointPhaseMicros;

  private long appliedIndex;
  private long appliedMicros;
  private long epochMicros;
  private long checkpointIndex;
  private long checkpointMicros;
  private long replayBytes;
  private boolean isCheckpointDue;

  public Executor(
      StateStore store, StateMachine application, int group, long checkpointIntervalMicros) {
    this.store = store;
    this.sessions = new Sessions(store);
    this.streams = new Streams(store, meter, limits::getLimits);
    this.quota = new StateQuota(store, limits::getLimits);
    this.runner = new OperationRunner(application, store, sessions, streams, meter, quota);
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
    }
  }

  /** Applies the next entry. {@code requests} are those of its batch, if it has one. */
  public void applyEntry(LogEntry entry, List<SignedRequest> requests, Listener listener) {
    if (entry.index() != appliedIndex + 1) {
      throw new IllegalStateException(
          "entry index=" + entry.index() + " does not follow appliedIndex=" + appliedIndex);
    }
    if (entry instanceof LogEntry.BatchCommitted batch) {
      ledger.startEntry(entry.timestampMicros());
      for (SignedRequest request : requests) {
        replayBytes += request.getEncodedSize();
        applyInOrder(request, batch, listener);
      }
    } else if (entry instanceof LogEntry.ViewCommitted change) {
      epochMicros = change.epochMicros();
      limits.applyView(change);
      meter.startOperation(WorkMeter.MAX_CALL_NANOS, 1);
      runner.runView(
          change.view(), new Origin(entry.index(), entry.timestampMicros(), epochMicros, null));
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
    runner.resetApplication();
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

  public boolean maySubscribe(Credential credential, StreamId stream) {
    return !sessions.isRevoked(credential)
        && (stream != StreamId.GROUP || runner.mayFollowGroupLocally(credential.client()));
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

    List<Outcome> outcomes = new ArrayList<>(request.operations().size());
    ReplicaFrame.Status status;
    boolean isSessionless = RosterUpdate.isSessionless(request);
    if (request.sequence() == 1) {
      // The credential proves as much as a roster update, which may not have arrived.
      sessions.applyRosterEntry(
          new RosterEntry(request.getClient(), request.credential().generation(), true));
    }
    if (isSessionless) {
      status = ReplicaFrame.Status.APPLIED;
      RosterUpdate.decodeEntries(request).forEach(sessions::applyRosterEntry);
    } else if (Expiry.hasPassed(
        request.epochMicros(), request.expiryMicros(), entry.timestampMicros(), epochMicros)) {
      status = ReplicaFrame.Status.EXPIRED;
    } else {
      status = ReplicaFrame.Status.APPLIED;
      Origin origin =
          new Origin(entry.index(), entry.timestampMicros(), epochMicros, request.getClient());
      long workNanos = runOperations(request, origin, outcomes);
      workNanos += runner.getResetNanos() * signed.getEncodedSize() / MAX_REPLAY_BYTES;
      if (workNanos > 0) {
        listener.onWorkCharged(request.getClient(), workNanos);
      }
    }
    byte[] reply =
        new ReplicaFrame.Reply(
                signed.getId(), entry.index(), entry.timestampMicros(), status, outcomes)
            .encode();
    if (!isSessionless) {
      sessions.consumeSequence(request, entry.index(), reply);
    }
    listener.onReply(signed, reply);
  }

  /** Adds each operation's outcome to {@code outcomes}, and returns the work to charge. */
  private long runOperations(Request request, Origin origin, List<Outcome> outcomes) {
    ClientId sender = request.getClient();
    long workNanos = -getLocalWorkNanos();
    for (Operation operation : request.operations()) {
      long limitNanos = ledger.getLimitNanos(sender);
      boolean scansOutbox = OUTBOX_SCANS.contains(operation.kind());
      if (limitNanos == 0
          && (operation.kind() == Operation.Kind.UPDATE
              || operation.kind() == Operation.Kind.QUERY
              || (scansOutbox && ledger.hasExhaustedOutboxReserve(sender, operation.kind())))) {
        outcomes.add(OVER_BUDGET);
        continue;
      }
      meter.startOperation(limitNanos, request.operations().size());
      Outcome outcome = runner.runOperation(operation, sender, origin);
      meter.chargeReply(outcome.value().length);
      outcomes.add(outcome);
      long chargedNanos =
          ledger.chargeOperation(sender, meter.getUsedNanos(), meter.getStepNanos());
      if (scansOutbox) {
        ledger.chargeOutboxReserve(sender, operation.kind(), chargedNanos);
      }
      workNanos += chargedNanos;
    }
    return workNanos + getLocalWorkNanos();
  }

  /** Returns the price of sending a reply of {@code byteCount} bytes again. */
  public static long getSendWorkNanos(int byteCount) {
    return SENT_BYTE_NANOS * WorkMeter.getChargedBytes(byteCount);
  }

  private long getLocalWorkNanos() {
    return SENT_BYTE_NANOS * meter.getSentBytes()
        + meter.getLocalStepNanos()
        + DEVICE_READ_NANOS * store.getDeviceReadCount()
        + SKIPPED_KEY_NANOS * store.getSkippedKeyCount()
        + getUnsavedResetNanos();
  }

  /** Returns the share of the unsaved bytes in the load that their checkpoint will cause. */
  private long getUnsavedResetNanos() {
    long resetNanos = runner.getResetNanos();
    return resetNanos == 0 ? 0 : resetNanos * getUnsavedBytes() / MAX_UNSAVED_BYTES;
  }
}
