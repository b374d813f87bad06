package io.gridcast.wormhole.core;

import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.admin.GroupStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.core.Command.StopCause;
import java.util.Arrays;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this host's process for one group in line with the committed state. It reacts to that state
 * and not to single commands, so a host that missed some, or installed a snapshot, needs no more.
 */
final class LocalReplica {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An incarnation that ran this long is restarted without a delay. */
  private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A failure report outlasts its incarnation by this long, so that monitoring samples it. */
  private static final long FAILURE_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

  final int groupId;
  @Nullable ReplicaSession session;

  /** Why the last start was refused, or empty. */
  String imageError = "";

  boolean pollRequested;
  long deadlineNanos = Long.MAX_VALUE;

  private final HostContext context;
  private final RepeatedCommand lifecycleCommand;
  private long startedIncarnation;
  private long startedAtNanos;
  private StopCause stopCause = StopCause.CRASHED;
  private long backoffNanos;
  private long launchAtNanos = Long.MIN_VALUE;
  private long droppedCallCount;
  private WormholeCall.@Nullable FailureReport failure;
  private long failedAtNanos;

  LocalReplica(HostContext context, int groupId) {
    this.context = context;
    this.groupId = groupId;
    lifecycleCommand = new RepeatedCommand(context.outbox());
  }

  void onCall(long incarnation, WormholeCall call, long nowNanos) {
    if (session != null && session.incarnation == incarnation) {
      imageError = "";
      if (call instanceof WormholeCall.FailureReport report) {
        failure = report;
        failedAtNanos = nowNanos;
      } else if (!session.onCall(context.state().getGroup(groupId), call, nowNanos)) {
        droppedCallCount++;
      }
    }
  }

  void onFailure(long incarnation, StopCause cause, long nowNanos) {
    if (session != null && session.incarnation == incarnation) {
      killProcess();
      stopCause = cause;
      backoffNanos = nowNanos - startedAtNanos >= STABLE_NANOS ? 0 : backoffNanos;
      launchAtNanos = nowNanos + backoffNanos;
      backoffNanos = Math.min(MAX_BACKOFF_NANOS, Math.max(MIN_BACKOFF_NANOS, 2 * backoffNanos));
    }
  }

  Optional<WormholeCall.FailureReport> findRecentFailure() {
    return Optional.ofNullable(failure)
        .filter(report -> context.ports().getNanos() - failedAtNanos < FAILURE_LIFETIME_NANOS);
  }

  void killProcess() {
    if (session != null) {
      session = null;
      context.ports().killReplica(groupId, 0);
    }
  }

  /** Returns when to call again. */
  long poll(long nowNanos) {
    GroupState group = context.state().getGroup(groupId);
    SlotState slot = group.slots[context.host()];
    boolean owned = slot.bootId == context.bootId();
    if (session != null && !(owned && slot.incarnation == session.incarnation)) {
      killProcess();
    } else if (session != null
        && (session.hasFallenBehind(group)
            || !session.historyId.equals(context.historyId().get()))) {
      onFailure(session.incarnation, StopCause.FELL_BEHIND, nowNanos);
    }
    if (owned && slot.incarnation > startedIncarnation) {
      startedIncarnation = slot.incarnation;
      startedAtNanos = nowNanos;
      session = new ReplicaSession(context, slot.incarnation, nowNanos);

      context
          .ports()
          .startReplica(
              new ReplicaLaunch(
                  groupId, slot.incarnation, 0, slot.wipePending, true, slot.image.digest()));
    }
    if (session != null) {
      return session.poll(group, nowNanos);
    } else if (owned) {
      return lifecycleCommand.sendIfDue(
          new Command.Stop(groupId, context.host(), slot.incarnation, stopCause), nowNanos);
    }
    // The first start of a boot is never delayed, so an operator can end the wait by a restart.
    long retryAtNanos =
        startedIncarnation == 0 ? nowNanos : startedAtNanos + group.getRetryDelayMicros() * 1000;
    if (slot.stopCause == StopCause.REPLAY) {
      failure = null;
    } else if (nowNanos < Math.max(launchAtNanos, retryAtNanos)) {
      return Math.max(launchAtNanos, retryAtNanos);
    }
    return lifecycleCommand.sendIfDue(
        new Command.Launch(groupId, context.host(), slot.incarnation, context.bootId()), nowNanos);
  }

  /** Only a change enters the log, so a working group adds nothing to the control channel. */
  void reportProgress(long nowNanos) {
    GroupState group = context.state().getGroup(groupId);
    if (session != null && group.view.isMember(context.host())) {
      Progress progress = session.getProgress(nowNanos);
      if (progress != group.slots[context.host()].progress) {
        context
            .outbox()
            .trySend(
                new Command.SetProgress(groupId, context.host(), session.incarnation, progress));
      }
    }
  }

  GroupStatus.Local getStatus() {
    long controlBytes = context.outbox().getByteCount(groupId);
    return session == null
        ? new GroupStatus.Local(
            0,
            0,
            Digest.ZERO,
            Collections.nCopies(WormholeCall.CounterReport.MAX_COUNTERS, 0L),
            controlBytes,
            droppedCallCount)
        : new GroupStatus.Local(
            session.incarnation,
            session.appliedReport.index(),
            session.appliedReport.historyDigest(),
            Arrays.stream(session.counters).boxed().toList(),
            controlBytes,
            droppedCallCount);
  }
}
