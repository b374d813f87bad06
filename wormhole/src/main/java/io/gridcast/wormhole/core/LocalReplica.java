package io.gridcast.wormhole.core;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.admin.LocalStatus;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.core.Command.StopCause;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This host's slot of one shard: its member, and during a rebuild that member's successor. */
final class LocalReplica {

  /** A failure report outlasts its incarnation by this long, so that monitoring samples it. */
  private static final long FAILURE_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

  /**
   * A rebuilt replica counts as hostile for one more lease, which this and the tally's timeout fit.
   */
  private static final long CONTRADICTION_LIFETIME_NANOS = Budgets.LEASE_NANOS / 2;

  final int shardId;

  /** Why the last start was refused, or empty. */
  String imageError = "";

  boolean pollRequested;
  long deadlineNanos = Long.MAX_VALUE;

  private final HostContext context;
  private final LocalEndpoint[] endpoints = new LocalEndpoint[Member.ENDPOINT_COUNT];
  private long droppedCallCount;
  private WormholeCall.@Nullable FailureReport failure;
  private long failedAtNanos;

  /** The slot's rebuild count at {@code failure}, or -1 if a rebuild was under way. */
  private long failedRebuildCount;

  /** When to tell the coordinator of a contradicted checkpoint, or {@code Long.MAX_VALUE}. */
  private long contradictionDueNanos = Long.MAX_VALUE;

  LocalReplica(HostContext context, int shardId) {
    this.context = context;
    this.shardId = shardId;
    WipeDeferral deferral = new WipeDeferral(context);
    Arrays.setAll(endpoints, endpoint -> new LocalEndpoint(context, deferral, shardId, endpoint));
  }

  void onCall(long incarnation, WormholeCall call, long nowNanos) {
    for (LocalEndpoint endpoint : endpoints) {
      ReplicaSession session = endpoint.session;
      if (session != null && session.incarnation == incarnation) {
        imageError = call instanceof WormholeCall.Hello ? "" : imageError;
        if (call instanceof WormholeCall.FailureReport report) {
          failure = report;
          failedAtNanos = nowNanos;
          SlotState slot = context.state().getShard(shardId).slots[context.host()];
          failedRebuildCount = slot.rebuildKind == RebuildKind.NONE ? slot.rebuildCount : -1;
          contradictionDueNanos =
              Math.min(contradictionDueNanos, nowNanos + ContradictionTally.REPEAT_NANOS);
        } else if (!session.onCall(context.state().getShard(shardId), call, nowNanos)) {
          droppedCallCount++;
        }
      }
    }
  }

  void onFailure(long incarnation, StopCause cause, long nowNanos) {
    Arrays.stream(endpoints).forEach(endpoint -> endpoint.onFailure(incarnation, cause, nowNanos));
  }

  Optional<WormholeCall.FailureReport> findRecentFailure() {
    return Optional.ofNullable(failure)
        .filter(report -> context.ports().getNanos() - failedAtNanos < FAILURE_LIFETIME_NANOS);
  }

  void killProcess() {
    Arrays.stream(endpoints).forEach(LocalEndpoint::killProcess);
  }

  List<ReplicaSession> listSessions() {
    return Arrays.stream(endpoints)
        .flatMap(endpoint -> Stream.ofNullable(endpoint.session))
        .toList();
  }

  /** Returns when to call again. */
  long poll(long nowNanos) {
    ShardState shard = context.state().getShard(shardId);
    ReplicaInstance current = shard.slots[context.host()].current;
    if (current.bootId == 0 && current.stopCause == StopCause.REPLAY) {
      failure = null;
    }
    // The other endpoint is first, so that a predecessor is killed before its directory is erased.
    long endpointNanos =
        Math.min(
            endpoints[1 - current.endpoint].poll(shard, nowNanos),
            endpoints[current.endpoint].poll(shard, nowNanos));
    if (nowNanos >= contradictionDueNanos) {
      reportContradiction(shard, nowNanos);
    }
    return Math.min(endpointNanos, contradictionDueNanos);
  }

  /** The report outlasts its incarnation, which exits at once, but not the slot's rebuild. */
  private void reportContradiction(ShardState shard, long nowNanos) {
    contradictionDueNanos = Long.MAX_VALUE;
    WormholeCall.FailureReport report = findRecentFailure().orElse(null);
    boolean isCurrent =
        shard.slots[context.host()].rebuildCount == failedRebuildCount
            || nowNanos - failedAtNanos < CONTRADICTION_LIFETIME_NANOS;
    if (report != null && report.diverged() && isCurrent && !ContradictionTally.isMarked(shard)) {
      context.outbox().trySend(new Command.Contradiction(shardId, report.location()));
      contradictionDueNanos = nowNanos + ContradictionTally.REPEAT_NANOS;
    }
  }

  void deliverEntries() {
    ShardState shard = context.state().getShard(shardId);
    for (ReplicaInstance instance : shard.slots[context.host()].listInstances()) {
      ReplicaSession session = endpoints[instance.endpoint].session;
      if (session != null
          && instance.isRunning(session.incarnation)
          && session.historyId.equals(context.log().getHistoryId())) {
        session.deliverBeforeDiscard(shard, instance);
      }
    }
  }

  void reportProgress(long nowNanos) {
    ShardState shard = context.state().getShard(shardId);
    for (ReplicaInstance instance : shard.slots[context.host()].listInstances()) {
      ReplicaSession session = endpoints[instance.endpoint].session;
      if (session != null) {
        session.reportProgress(shard, instance, nowNanos);
      }
    }
  }

  CoreExport.Shard exportState(AdminCommands adminCommands) {
    // The replicated state must not gain a shard that no command has named.
    ShardState shard = context.state().shards.getOrDefault(shardId, new ShardState(shardId, 0));
    return new CoreExport.Shard(
        shardId,
        shard.history.getLastIndex(),
        shard.history.getViewIndex(),
        IntStream.range(0, shard.slots.length)
            .map(slot -> adminCommands.isRebuildPending(shard, slot) ? 1 << slot : 0)
            .sum(),
        imageError,
        findRecentFailure(),
        Arrays.stream(endpoints).map(endpoint -> getStatus(endpoint.session)).toList());
  }

  private LocalStatus getStatus(@Nullable ReplicaSession session) {
    long controlBytes = context.outbox().getByteCount(shardId);
    return session == null
        ? new LocalStatus(
            0,
            0,
            Digest.ZERO,
            Collections.nCopies(WormholeCall.CounterReport.MAX_COUNTERS, 0L),
            controlBytes,
            droppedCallCount)
        : new LocalStatus(
            session.incarnation,
            session.appliedReport.index(),
            session.appliedReport.historyDigest(),
            Arrays.stream(session.counters).boxed().toList(),
            controlBytes,
            droppedCallCount);
  }
}
