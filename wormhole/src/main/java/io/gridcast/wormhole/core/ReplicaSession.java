package io.gridcast.wormhole.core;

import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.TokenBucket;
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
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One running incarnation: its calls, which are hostile input, and the notices that it is owed. */
final class ReplicaSession {
  private static final long HEARTBEAT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  private record WaitingCertificate(Digest nonceRoot, long barrierNumber) {}

  final long incarnation;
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
  private @Nullable Digest overBudgetNonceRoot;
  private @Nullable VerificationKey key;
  private long settings;

  /** The next entry to deliver, or 0 before the welcome. */
  private long nextIndex;

  private boolean admitted;
  private boolean blocked;
  private long heartbeatAtNanos;

  ReplicaSession(HostContext context, long incarnation, long nowNanos) {
    this.context = context;
    this.incarnation = incarnation;
    historyId = context.historyId().get();
    votes = new OpenVotes(context.outbox(), nowNanos);
    reporter = new MemberReporter(context.outbox(), incarnation, nowNanos);
    joinCommand = new RepeatedCommand(context.outbox());
    certificateBudget =
        new TokenBucket(Budgets.CERTIFICATES_PER_SECOND, Budgets.CERTIFICATE_BURST, nowNanos);
  }

  /**
   * Returns false if no correct replica makes this call now. A call that is merely late is valid.
   */
  boolean onCall(GroupState group, WormholeCall call, long nowNanos) {
    if (call instanceof Vote vote) {
      return onVote(group, vote);
    } else if (call instanceof WormholeCall.Heartbeat heartbeat) {
      blocked = heartbeat.blocked();
      heartbeatAtNanos = nowNanos;
    } else if (call instanceof AppliedReport report) {
      appliedReport = report;
    } else if (call instanceof CounterReport report) {
      counters[report.counter()] = report.value();
    } else if (call instanceof Hello hello && key == null) {
      key = hello.key();
      settings = hello.settings();
    } else if (call instanceof Synced synced && synced.index() < nextIndex) {
      reporter.setSyncedIndex(synced.index());
    } else if (call instanceof CheckpointVote vote && vote.checkpoint().index() < nextIndex) {
      reporter.addCheckpoint(vote.checkpoint());
    } else if (call instanceof Accusation accusation && accusation.slot() != context.host()) {
      if (admitted && group.slots[accusation.slot()].isRunning(accusation.incarnation())) {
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

  Progress getProgress(long nowNanos) {
    if (nowNanos - heartbeatAtNanos > HEARTBEAT_TIMEOUT_NANOS) {
      return Progress.SILENT;
    }
    return blocked ? Progress.BLOCKED : Progress.ACTIVE;
  }

  boolean hasWaitingCertificate() {
    return !certificates.isEmpty();
  }

  /** Returns whether an entry that this incarnation still needs has been discarded. */
  boolean hasFallenBehind(GroupState group) {
    long neededIndex =
        nextIndex > 0 ? nextIndex : group.slots[context.host()].joinCheckpoint.index() + 1;
    return getMemberState(group) != Member.State.DOWN
        && neededIndex < group.history.getFirstIndex();
  }

  /**
   * Does all that is due for this incarnation, which must be running. Returns when to call again.
   */
  long poll(GroupState group, long nowNanos) {
    Member.State memberState = getMemberState(group);
    if (memberState == Member.State.DOWN) {
      return key == null
          ? Long.MAX_VALUE
          : joinCommand.sendIfDue(
              new Command.Join(group.id, context.host(), incarnation, key, settings), nowNanos);
    }
    deliverNotices(group);
    sendCertificates(group);
    long deadlineNanos = admitCertificateRequest(nowNanos);
    if (memberState == Member.State.JOINING) {
      return reporter.getSyncedIndex() < group.slots[context.host()].joinIndex
          ? deadlineNanos
          : Math.min(
              deadlineNanos,
              joinCommand.sendIfDue(
                  new Command.Admit(group.id, context.host(), incarnation), nowNanos));
    }
    if (!admitted) {
      admitted = true;
      heartbeatAtNanos = nowNanos;
      context.ports().eraseDirectory(group.id, 1);
    }
    return Math.min(
        deadlineNanos,
        Math.min(votes.sendDueVotes(group, nowNanos), reporter.sendIfDue(group, nowNanos)));
  }

  private boolean onVote(GroupState group, Vote vote) {
    if (admitted && group.isOpen(vote)) {
      if (!vote.isDirect()) {
        return votes.addVote(vote);
      }
      votes.directVotes.addVote(vote);
      return true;
    }
    long openNumber = vote.isDirect() ? group.checkpoint.index() : group.nextNumbers[vote.lane()];
    long viewNumber = group.view.number();
    return vote.viewNumber() < viewNumber
        || (vote.isDirect() && group.history.hasBatchSinceVoid(vote.digest()))
        || (vote.viewNumber() == viewNumber && vote.number() < openNumber);
  }

  private void deliverNotices(GroupState group) {
    if (nextIndex == 0 && writable) {
      SlotState slot = group.slots[context.host()];
      View view = ((LogEntry.ViewCommitted) group.history.getEntry(slot.joinIndex)).view();
      writable =
          context
              .ports()
              .trySendNotice(
                  group.id,
                  0,
                  new WormholeNotice.Welcome(
                      historyId,
                      view,
                      slot.joinIndex,
                      slot.joinCheckpoint,
                      group.getApplicationAfter(slot.joinCheckpoint.index())));
      nextIndex = writable ? slot.joinCheckpoint.index() + 1 : 0;
    }
    while (writable && nextIndex <= group.history.getLastIndex()) {
      LogEntry entry = group.history.getEntry(nextIndex);
      if (entry instanceof LogEntry.BatchCommitted batch) {
        votes.directVotes.removeVote(batch.digest());
      } else if (entry instanceof LogEntry.ApplicationActivated) { // A replay may have replaced it.
        entry =
            new LogEntry.ApplicationActivated(
                nextIndex, entry.timestampMicros(), group.getApplicationAfter(nextIndex));
      }
      writable = context.ports().trySendNotice(group.id, 0, entry);
      nextIndex += writable ? 1 : 0;
    }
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

  private void sendCertificates(GroupState group) {
    while (!certificates.isEmpty()
        && context.barriers().isCommitted(certificates.getFirst().barrierNumber())) {
      context
          .ports()
          .sendCertificate(
              0,
              incarnation,
              new ViewCertificate(
                  historyId,
                  group.id,
                  group.view,
                  group.history.getLastIndex(),
                  context.state().nowMicros,
                  context.state().epochMicros,
                  certificates.removeFirst().nonceRoot(),
                  context.host(),
                  new byte[Signer.SIGNATURE_BYTES]));
    }
  }

  private Member.State getMemberState(GroupState group) {
    return group.view.slots().get(context.host()).state();
  }
}
