package io.gridcast.wormhole.core;

import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.core.Command.StopCause;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the process on one endpoint in line with the committed state. It reacts to that state and
 * not to single commands, so a host that missed some, or installed a snapshot, needs no more.
 */
final class LocalEndpoint {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An incarnation that ran this long is restarted without a delay. */
  private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  @Nullable ReplicaSession session;

  private final HostContext context;
  private final WipeDeferral deferral;
  private final int shardId;
  private final int endpoint;
  private final RepeatedCommand lifecycleCommand;
  private long startedIncarnation;
  private long erasedIncarnation;
  private long startedAtNanos;
  private StopCause stopCause = StopCause.CRASHED;
  private long backoffNanos;
  private long launchAtNanos = Long.MIN_VALUE;

  LocalEndpoint(HostContext context, WipeDeferral deferral, int shardId, int endpoint) {
    this.context = context;
    this.deferral = deferral;
    this.shardId = shardId;
    this.endpoint = endpoint;
    lifecycleCommand = new RepeatedCommand(context.outbox());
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

  void killProcess() {
    if (session != null) {
      session = null;
      context.agent().killReplica(shardId, endpoint);
    }
  }

  /** Returns when to call again. */
  long poll(ShardState shard, long nowNanos) {
    SlotState slot = shard.slots[context.host()];
    ReplicaInstance instance = slot.findOnEndpoint(endpoint);
    if (instance == null || instance.bootId != context.bootId()) {
      killProcess();
      erasePartialCopy(shard, instance);
      return instance != null
              && slot.mayLaunch(endpoint, context.bootId())
              && !shard.isRestartSuppressed(context.host())
              && !deferral.defersSuccessor(shard, instance)
          ? requestLaunch(shard, instance, nowNanos)
          : Long.MAX_VALUE;
    }
    if (session != null && session.incarnation != instance.incarnation) {
      killProcess();
    } else if (session != null
        && (session.hasFallenBehind(shard, instance)
            || !session.historyId.equals(context.log().getHistoryId()))) {
      onFailure(session.incarnation, StopCause.FELL_BEHIND, nowNanos);
    } else if (session != null && session.isWipeDeferred && deferral.hasRunningQuorum(shard)) {
      onFailure(session.incarnation, StopCause.DATA_RECOVERY, nowNanos);
    }
    if (instance.incarnation > startedIncarnation) {
      startedIncarnation = instance.incarnation;
      startedAtNanos = nowNanos;
      boolean wipesDirectory = deferral.decideWipe(shard, instance);
      session =
          new ReplicaSession(
              context, instance.incarnation, instance.wipePending && !wipesDirectory, nowNanos);
      // After a restore, the other directory may hold the data although no rebuild is under way.
      boolean readsKeptDirectory =
          instance.equals(slot.getNewest()) || !slot.hasLaunchedSuccessor();
      context
          .agent()
          .startReplica(
              new ReplicaLaunch(
                  shardId,
                  instance.incarnation,
                  endpoint,
                  wipesDirectory,
                  readsKeptDirectory,
                  instance.image.digest()));
    }
    return session != null
        ? session.poll(shard, instance, nowNanos)
        : lifecycleCommand.sendIfDue(
            new Command.Stop(shardId, context.host(), instance.incarnation, stopCause), nowNanos);
  }

  /**
   * Frees the space of a rebuild that filled the disk, so that another can finish. It must be this
   * boot's, since a booting host passes through old states.
   */
  private void erasePartialCopy(ShardState shard, @Nullable ReplicaInstance instance) {
    if (instance != null
        && instance.wipePending
        && instance.stopCause == StopCause.DISK_FULL
        && instance.lastBootId == context.bootId()
        && instance.incarnation != erasedIncarnation
        && !deferral.defersErasure(shard, instance)) {
      erasedIncarnation = instance.incarnation;
      context.agent().eraseDirectory(shardId, endpoint);
    }
  }

  private long requestLaunch(ShardState shard, ReplicaInstance instance, long nowNanos) {
    // The first start of a boot is never delayed, so an operator can end the wait by a restart.
    long retryAtNanos =
        startedIncarnation == 0 ? nowNanos : startedAtNanos + shard.getRetryDelayMicros() * 1000;
    if (instance.stopCause != StopCause.REPLAY
        && instance.stopCause != StopCause.DATA_RECOVERY
        && nowNanos < Math.max(launchAtNanos, retryAtNanos)) {
      return Math.max(launchAtNanos, retryAtNanos);
    }
    // Each futile start would add entries, and so lengthen the retry delay that outlasts the fault.
    if (instance.stopCause == StopCause.DISK_FULL
        && startedIncarnation != 0
        && shard.isThrottled()
        && context.agent().isDiskFull()) {
      return nowNanos + MAX_BACKOFF_NANOS;
    }
    if (!context.launchAdmission().tryAdmitLaunch(shard, instance, nowNanos)) {
      return nowNanos + LaunchAdmission.SCAN_INTERVAL_NANOS;
    }
    long lastIncarnation = shard.slots[context.host()].lastIncarnation;
    return lifecycleCommand.sendIfDue(
        new Command.Launch(shardId, context.host(), endpoint, lastIncarnation, context.bootId()),
        nowNanos);
  }
}
