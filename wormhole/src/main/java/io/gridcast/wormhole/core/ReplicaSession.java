package io.gridcast.wormhole.core;

import io.gridcast.base.Digest;
import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeCall.Accusation;
import io.gridcast.wormhole.api.WormholeCall.AppliedReport;
import io.gridcast.wormhole.api.WormholeCall.CertificateRequest;
import io.gridcast.wormhole.api.WormholeCall.CheckpointVote;
import io.gridcast.wormhole.api.WormholeCall.CounterReport;
import io.gridcast.wormhole.api.WormholeCall.Hello;
import io.gridcast.wormhole.api.WormholeCall.Synced;
import io.gridcast.wormhole.api.WormholeCall.Vote;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One running incarnation: its calls, which are hostile input, and the notices that it is owed. */
final class ReplicaSession {
  private static final long HEARTBEAT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  /** A process on a busy host may need this long for its first call. */
  private static final long START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A state's size is logged once it has changed by this much and by an eighth. */
  private static final long MIN_SIZE_CHANGE_BYTES = 16 << 20;

  /** Above the largest state file, and far below any overflow of the limits derived from it. */
  private static final long MAX_STATE_BYTES = 1L << 40;

  /** One checkpoint's entries, which take about 2 MB. */
  private static final int MAX_QUEUED_NOTICES = Budgets.CHECKPOINT_INTERVAL_ENTRIES;

  private record WaitingCertificate(Digest nonceRoot, long barrierNumber) {}

  final long incarnation;

  /** See {@link WipeDeferral}. Such an incarnation supplies data, but never becomes a member. */
  final boolean isWipeDeferred;

  final HistoryId historyId;
  final long[] counters = new long[CounterReport.MAX_COUNTERS];
  AppliedReport appliedReport = new AppliedReport(0, Digest.ZERO);
  boolean writable = true;

  private final HostContext context;
  private final OpenVotes votes;
  private final MemberReporter reporter;
  private final RepeatedCommand joinCommand;
  private final TokenBucket certificateBudget;
  private final Deque<WaitingCertificate> certificates = new ArrayDeque<>();

  /** They count as delivered, as in the socket's buffer, and precede all other notices. */
  private final Deque<WormholeNotice> queuedNotices = new ArrayDeque<>();

  private @Nullable Digest overBudgetNonceRoot;
  private @Nullable VerificationKey key;
  private long settings;

  /** The next entry to deliver, or 0 before the welcome. */
  private long nextIndex;

  private long announcedBranchId = Fork.ROOT_ID;
  private boolean admitted;
  private boolean hasQueuedFirstPlacement;
  private boolean blocked;
  private long heartbeatDueNanos;
  private long stateBytes;
  private long syncedIndex;

  /** The last {@link WormholeCall.MissingData}, or -1 before the first. */
  private long missingIndex = -1;

  private long helloAtNanos;

  ReplicaSession(HostContext context, long incarnation, boolean isWipeDeferred, long nowNanos) {
    this.context = context;
    this.isWipeDeferred = isWipeDeferred;
    this.incarnation = incarnation;
    heartbeatDueNanos = nowNanos + START_TIMEOUT_NANOS;
    historyId = context.log().getHistoryId();
    votes = new OpenVotes(context.outbox(), nowNanos);
    reporter = new MemberReporter(context.outbox(), incarnation, nowNanos);
    joinCommand = new RepeatedCommand(context.outbox());
    certificateBudget =
        new TokenBucket(Budgets.CERTIFICATES_PER_SECOND, Budgets.CERTIFICATE_BURST, nowNanos);
  }

  /**
   * Returns false if no correct replica makes this call now. A call that is merely late is valid.
   */
  boolean onCall(ShardState shard, WormholeCall call, long nowNanos) {
    if (call instanceof Vote vote) {
      return onVote(shard, vote);
    } else if (call instanceof WormholeCall.Heartbeat heartbeat) {
      blocked = heartbeat.blocked();
      stateBytes = Math.min(heartbeat.stateBytes(), MAX_STATE_BYTES);
      heartbeatDueNanos = nowNanos + HEARTBEAT_TIMEOUT_NANOS;
    } else if (call instanceof WormholeCall.MissingData report && report.index() < nextIndex) {
      missingIndex = report.index();
    } else if (call instanceof AppliedReport report) {
      appliedReport = report;
    } else if (call instanceof CounterReport report) {
      counters[report.counter()] = report.value();
    } else if (call instanceof Hello hello && key == null) {
      key = hello.key();
      settings = hello.settings();
      helloAtNanos = nowNanos;
      heartbeatDueNanos = nowNanos + HEARTBEAT_TIMEOUT_NANOS;
    } else if (call instanceof Synced synced && synced.index() < nextIndex) {
      syncedIndex = Math.max(syncedIndex, synced.index());
    } else if (call instanceof CheckpointVote vote && vote.checkpoint().index() < nextIndex) {
      reporter.addCheckpoint(vote.checkpoint());
    } else if (call instanceof WormholeCall.FirstPlacement vote) {
      reporter.setPlacementVotes(hasQueuedFirstPlacement ? List.of() : List.of(vote));
    } else if (call instanceof Accusation accusation && accusation.slot() != context.host()) {
      if (admitted && shard.slots[accusation.slot()].isRunning(accusation.incarnation())) {
        reporter.addAccusation(accusation, nowNanos);
      }
    } else if (call instanceof CertificateRequest request && nextIndex > 0) {
      overBudgetNonceRoot = request.nonceRoot();
      admitCertificateRequest(nowNanos);
    } else {
      return false;
    }
    return true;
  }

  void onCoordinatorChanged() {
    votes.resendAll();
    reporter.resendReport();
  }

  /** Only a change enters the log, so a working shard adds nothing to the control channel. */
  void reportProgress(ShardState shard, ReplicaInstance instance, long nowNanos) {
    Progress claimed = blocked ? Progress.BLOCKED : Progress.ACTIVE;
    Progress progress = nowNanos > heartbeatDueNanos ? Progress.SILENT : claimed;
    long changeBytes = Math.abs(stateBytes - shard.slots[context.host()].stateBytes);
    if (progress != instance.progress
        || (admitted && changeBytes > Math.max(MIN_SIZE_CHANGE_BYTES, stateBytes / 8))) {
      context
          .outbox()
          .trySend(
              new Command.SetProgress(shard.id, context.host(), incarnation, progress, stateBytes));
    }
    // Until its own report, that of the last incarnation holds, unless this one has passed it.
    long reportedIndex = missingIndex < 0 ? instance.missingIndex : missingIndex;
    long newIndex = appliedReport.index() < reportedIndex ? reportedIndex : 0;
    if (newIndex != instance.missingIndex) {
      context
          .outbox()
          .trySend(new Command.SetMissingIndex(shard.id, context.host(), incarnation, newIndex));
    }
  }

  /** Returns whether an entry that this incarnation still needs has been discarded. */
  boolean hasFallenBehind(ShardState shard, ReplicaInstance instance) {
    return shard.getMemberState(context.host(), instance) != Member.State.DOWN
        && getNeededIndex(shard, instance) < shard.history.getFirstIndex();
  }

  /**
   * Does all that is due for this incarnation, which must be running. Returns when to call again.
   */
  long poll(ShardState shard, ReplicaInstance instance, long nowNanos) {
    Member.State memberState = shard.getMemberState(context.host(), instance);
    if (memberState == Member.State.DOWN) {
      return key == null
          ? Long.MAX_VALUE
          : joinCommand.sendIfDue(
              new Command.Join(
                  shard.id, context.host(), incarnation, key, settings, isWipeDeferred),
              nowNanos);
    }
    deliverNotices(shard, instance);
    sendCertificates(shard, instance.endpoint);
    long deadlineNanos = admitCertificateRequest(nowNanos);
    if (memberState == Member.State.JOINING) {
      return Math.min(deadlineNanos, requestAdmission(shard, instance, nowNanos));
    }
    if (!admitted) {
      admitted = true;
      blocked = false;
      if (shard.slots[context.host()].successor == null) {
        context.agent().eraseDirectory(shard.id, 1 - instance.endpoint);
      }
    }
    return Math.min(
        deadlineNanos,
        Math.min(votes.sendDueVotes(shard, nowNanos), reporter.sendIfDue(shard, nowNanos)));
  }

  private boolean onVote(ShardState shard, Vote vote) {
    long viewNumber = shard.view.number();
    long checkpointIndex = shard.checkpoint.index();
    if (vote.viewNumber() != viewNumber || vote.checkpointIndex() != checkpointIndex) {
      return vote.viewNumber() <= viewNumber && vote.checkpointIndex() <= checkpointIndex;
    }
    Command.Batch batch = new Command.Batch(shard.id, shard.history.getVoteEpoch(), vote.digest());
    if (admitted && shard.history.isOpen(batch)) {
      votes.addVote(batch);
    }
    return admitted;
  }

  /** A successor's request waits until the clients have had time to connect to it. */
  private long requestAdmission(ShardState shard, ReplicaInstance instance, long nowNanos) {
    long swapAtNanos = helloAtNanos + context.swapDelayNanos();
    if (syncedIndex < instance.requiredIndex) {
      return Long.MAX_VALUE;
    } else if (instance.equals(shard.slots[context.host()].successor) && nowNanos < swapAtNanos) {
      return swapAtNanos;
    }
    return joinCommand.sendIfDue(
        new Command.Admit(shard.id, context.host(), incarnation, instance.requiredIndex), nowNanos);
  }

  private long getNeededIndex(ShardState shard, ReplicaInstance instance) {
    return nextIndex > 0 ? nextIndex : shard.getFirstDeliveredIndex(instance);
  }

  private void queueWelcome(ShardState shard, ReplicaInstance instance) {
    if (nextIndex == 0) {
      View view = ((LogEntry.ViewCommitted) shard.history.getEntry(instance.joinIndex)).view();
      queuedNotices.add(
          new WormholeNotice.Welcome(
              historyId,
              view,
              instance.joinIndex,
              instance.joinCheckpoint,
              shard.getApplicationAfter(instance.joinCheckpoint.index())));
      nextIndex = shard.getFirstDeliveredIndex(instance);
    }
    queueBranch(shard);
  }

  /** A replica can outlive a cold start, and must then not answer under the previous branch. */
  private void queueBranch(ShardState shard) {
    long branchId = Fork.getBranchId(shard.forks);
    if (nextIndex > 0 && branchId != announcedBranchId) {
      announcedBranchId = branchId;
      queuedNotices.add(new WormholeNotice.BranchBegun(branchId));
    }
  }

  private void sendQueuedNotices(ShardState shard, ReplicaInstance instance) {
    while (writable && !queuedNotices.isEmpty()) {
      writable =
          context.ports().trySendNotice(shard.id, instance.endpoint, queuedNotices.getFirst());
      if (writable) {
        queuedNotices.removeFirst();
      }
    }
  }

  private void deliverNotices(ShardState shard, ReplicaInstance instance) {
    queueWelcome(shard, instance);
    if (!hasQueuedFirstPlacement && !context.state().firstPlacement.isEmpty()) {
      hasQueuedFirstPlacement = true;
      queuedNotices.addAll(context.state().firstPlacement);
      reporter.setPlacementVotes(List.of());
    }
    sendQueuedNotices(shard, instance);
    deliverEntries(shard, instance);
  }

  /**
   * Call it before a checkpoint's commit discards entries. A joiner's JVM reads slowly at first, so
   * those that its socket cannot take are queued.
   */
  void deliverBeforeDiscard(ShardState shard, ReplicaInstance instance) {
    queueBranch(shard);
    sendQueuedNotices(shard, instance);
    deliverEntries(shard, instance);
    long count = shard.checkpoint.index() + 1 - getNeededIndex(shard, instance);
    if (shard.getMemberState(context.host(), instance) == Member.State.JOINING
        && !hasFallenBehind(shard, instance)
        && count > 0
        && queuedNotices.size() + count <= MAX_QUEUED_NOTICES) {
      queueWelcome(shard, instance);
      for (; nextIndex <= shard.checkpoint.index(); nextIndex++) {
        queuedNotices.add(prepareNextEntry(shard));
      }
    }
  }

  /** Delivers nothing before the welcome, or once the next entry has been discarded. */
  private void deliverEntries(ShardState shard, ReplicaInstance instance) {
    while (writable
        && nextIndex >= shard.history.getFirstIndex()
        && nextIndex <= shard.history.getLastIndex()) {
      writable =
          context.ports().trySendNotice(shard.id, instance.endpoint, prepareNextEntry(shard));
      nextIndex += writable ? 1 : 0;
    }
  }

  private LogEntry prepareNextEntry(ShardState shard) {
    LogEntry entry = shard.history.getEntry(nextIndex);
    if (entry instanceof LogEntry.BatchCommitted batch) {
      votes.onCommitted(batch.digest());
    } else if (entry instanceof LogEntry.ApplicationActivated) { // A replay may have replaced it.
      return new LogEntry.ApplicationActivated(
          nextIndex, entry.timestampMicros(), shard.getApplicationAfter(nextIndex));
    }
    return entry;
  }

  /** Returns when a request that is still over budget can be admitted. */
  private long admitCertificateRequest(long nowNanos) {
    if (overBudgetNonceRoot == null || certificates.size() >= Budgets.CERTIFICATE_BURST) {
      return Long.MAX_VALUE; // A full queue is drained by the commit of its barrier.
    }
    if (!certificateBudget.tryTake(1, nowNanos)) {
      return nowNanos + certificateBudget.getWaitNanos(1, nowNanos);
    }
    certificates.add(
        new WaitingCertificate(overBudgetNonceRoot, context.barriers().requestRound()));
    overBudgetNonceRoot = null;
    return Long.MAX_VALUE;
  }

  private void sendCertificates(ShardState shard, int endpoint) {
    while (!certificates.isEmpty()
        && context.barriers().isCommitted(certificates.getFirst().barrierNumber())) {
      context
          .ports()
          .sendCertificate(
              endpoint,
              incarnation,
              new ViewCertificate(
                  historyId,
                  shard.id,
                  shard.view,
                  shard.history.getLastIndex(),
                  context.state().nowMicros,
                  context.state().getEpochMicros(shard),
                  shard.forks,
                  certificates.removeFirst().nonceRoot(),
                  context.host(),
                  new byte[Signer.SIGNATURE_BYTES]));
    }
  }
}
