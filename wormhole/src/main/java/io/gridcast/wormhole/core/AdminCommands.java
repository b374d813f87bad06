package io.gridcast.wormhole.core;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.api.Thresholds;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The operator's commands, and this host's reports about itself, repeated until they are committed.
 * {@code AdminClient} describes the orders. A refused one throws {@link RefusedException}.
 */
public final class AdminCommands {
  long refusedAtNanos = Long.MIN_VALUE;
  private final HostContext context;
  private final CoreSettings settings;
  private final long maxJoinMicros;
  private final boolean hadEmptyDisk;
  private final Set<Command> pending = new LinkedHashSet<>();
  private long repeatAtNanos;
  private long checkedPinCount;
  private Command.@Nullable SetTransferRate transferRate;

  AdminCommands(HostContext context, CoreSettings settings) {
    this.context = context;
    this.settings = settings;
    maxJoinMicros =
        (settings.rebuildDeadline().toMillis() * 1000) << RebuildScheduler.MAX_JOIN_BACKOFF_SHIFT;
    hadEmptyDisk = context.log().getStatus().diskEmpty();
    addOrder(new Command.ProposePin(0, context.agent().getConfiguredImage(), false));
  }

  public long orderRebuild(int shardId, int slot, boolean queueIfUnsafe) {
    requireCoordinator(refusedAtNanos);
    ShardState shard = getShard(shardId);
    if (slot < 0 || slot >= Thresholds.SLOT_COUNT) {
      throw new RefusedException("slot=" + slot + " is outside 0.." + (Thresholds.SLOT_COUNT - 1));
    }
    if (!shard.slots[slot].isRebuildRequested && isFulfillingOrder(shard.slots[slot])) {
      return shard.slots[slot].rebuildCount - 1;
    }
    int otherCount = shard.countMembersExcept(slot);
    if (otherCount < Thresholds.QUORUM && !queueIfUnsafe) {
      throw new RefusedException(
          "rebuilding slot=%s of shard=%s would leave memberCount=%s, below quorum=%s"
              .formatted(slot, shard.id, otherCount, Thresholds.QUORUM));
    }
    if (!shard.slots[slot].isRebuildRequested) {
      addOrder(new Command.OrderRebuild(shard.id, slot, shard.slots[slot].orderCount));
    }
    return shard.slots[slot].rebuildCount;
  }

  /** Returns false once a rebuild has replaced this host's directory of {@code endpoint}. */
  public boolean usesDirectory(int shardId, int endpoint) {
    return getShard(shardId).slots[context.host()].listInstances().stream()
        .anyMatch(instance -> instance.endpoint == endpoint);
  }

  /** A rebuild that is under way discards the directory, unless it is that of its own joiner. */
  public void replaceDirectory(int shardId, int endpoint) {
    requireCoordinator(refusedAtNanos);
    ShardState shard = getShard(shardId);
    SlotState slot = shard.slots[context.host()];
    if (!slot.isRebuildRequested
        && (slot.getNewest().endpoint == endpoint || !isFulfillingOrder(slot))) {
      addOrder(new Command.OrderRebuild(shard.id, context.host(), slot.orderCount));
    }
  }

  public long pinImage(Image image, boolean ignoresFailures) {
    requireCoordinator(refusedAtNanos);
    if (pending.stream().anyMatch(Command.ProposePin.class::isInstance)) {
      throw new RefusedException("an earlier pin is not committed yet");
    }
    long pinCount = context.state().rollout.pinCount;
    addOrder(new Command.ProposePin(pinCount, image, ignoresFailures));
    return pinCount + 1;
  }

  public void orderReplay(int shardId) {
    requireCoordinator(refusedAtNanos);
    ShardState shard = getShard(shardId);
    Rollout rollout = context.state().rollout;
    Digest version = rollout.pinnedImage.manifest().getTargetApplication();
    Command.Replay replay = new Command.Replay(shard.id, shard.checkpoint.index(), version);
    if (!rollout.canReplay(shard, replay)) {
      throw new RefusedException(
          "shard=" + shard.id + " already runs version=" + version + "; pin a corrected image");
    }
    addOrder(replay);
  }

  public ShardRecovery recoverShard(int shardId, boolean acceptsDataLoss) {
    ShardState shard = getShard(shardId);
    requireCoordinator(Long.MIN_VALUE);
    ShardRecovery recovery = new DataRecovery(context.state(), shard).planStep(context.log());
    if (acceptsDataLoss && recovery.step() == ShardRecovery.Step.TRUNCATE_LOG) {
      addOrder(new Command.RecoverData(shard.id, shard.view.number(), recovery.keptIndex() + 1));
    } else if (acceptsDataLoss && recovery.step() == ShardRecovery.Step.RESTORE_OLDER_CHECKPOINT) {
      addOrder(new Command.RecoverData(shard.id, shard.view.number(), recovery.keptIndex()));
    }
    return recovery;
  }

  /** Takes the measured rate at which this host can receive and store state. */
  public void setTransferRate(long bytesPerSecond) {
    transferRate = new Command.SetTransferRate(context.host(), bytesPerSecond);
  }

  boolean isRebuildPending(ShardState shard, int slot) {
    return pending.contains(new Command.OrderRebuild(shard.id, slot, shard.slots[slot].orderCount));
  }

  /** Returns when to call again. */
  long sendIfDue(long nowNanos) {
    checkProposedImage();
    if (transferRate != null && !isCommitted(transferRate)) {
      pending.add(transferRate);
    }
    if (pending.isEmpty()) {
      return Long.MAX_VALUE;
    }
    pending.removeIf(this::isCommitted);
    if (nowNanos >= repeatAtNanos) {
      for (Command command : pending) {
        if (!isDeferred(command, nowNanos)) {
          context.outbox().trySend(command);
        }
      }
      repeatAtNanos = nowNanos + context.outbox().retransmitNanos;
    }
    return repeatAtNanos;
  }

  /**
   * Only {@code format} selects a new cell's image, so a host that had no cell log gives the others
   * a host timeout under one coordinator to propose theirs.
   */
  private boolean isDeferred(Command command, long nowNanos) {
    return hadEmptyDisk
        && command instanceof Command.ProposePin pin
        && pin.pinCount() == 0
        && (!context.log().isCurrent() || nowNanos < refusedAtNanos);
  }

  /**
   * A repeated order follows the rebuild that is under way, unless that one is on an outdated
   * image, or has taken longer than any joiner may.
   */
  private boolean isFulfillingOrder(SlotState slot) {
    Rollout rollout = context.state().rollout;
    ReplicaInstance joiner = slot.getNewest();
    return slot.rebuildKind == RebuildKind.ORDERED
        && context.state().nowMicros - joiner.createdAtMicros < maxJoinMicros
        && (joiner.incarnation == 0
            || joiner.image.equals(rollout.pinnedImage)
            || !(rollout.failure + slot.rolloutFailure).isEmpty());
  }

  private ShardState getShard(int shardId) {
    if (!settings.shards().contains(shardId)) {
      throw new RefusedException("shard=" + shardId + " is not in this cell");
    }
    return context.state().getShard(shardId);
  }

  /** An order waits out an election, but not an outage, after which nobody may expect it. */
  private void requireCoordinator(long sinceNanos) {
    if (!context.log().isCurrent() && context.ports().getNanos() >= sinceNanos) {
      throw new RefusedException("host=" + context.host() + " hears no coordinator");
    }
  }

  private void checkProposedImage() {
    Rollout rollout = context.state().rollout;
    long pinCount = rollout.pinCount;
    if (pinCount != checkedPinCount && rollout.awaitsHost(context.host())) {
      context
          .agent()
          .checkImage(
              rollout.proposedImage.digest(),
              error -> addOrder(new Command.ImageChecked(pinCount, context.host(), error)));
    }
    checkedPinCount = pinCount;
  }

  private void addOrder(Command command) {
    pending.add(command);
    repeatAtNanos = Long.MIN_VALUE;
  }

  private boolean isCommitted(Command command) {
    Rollout rollout = context.state().rollout;
    if (command instanceof Command.ImageChecked check) {
      return rollout.pinCount != check.pinCount() || !rollout.awaitsHost(check.host());
    } else if (command instanceof Command.SetTransferRate rate) {
      return !rate.equals(transferRate)
          || context.state().transferRates[rate.host()] == rate.bytesPerSecond();
    } else if (command instanceof Command.RecoverData order) {
      ShardState shard = context.state().getShard(order.shard());
      return !new DataRecovery(context.state(), shard).isApplicable(order);
    } else if (command instanceof Command.Replay replay) {
      return !rollout.canReplay(context.state().getShard(replay.shard()), replay);
    }
    return command instanceof Command.OrderRebuild order
        ? context.state().getShard(order.shard()).slots[order.slot()].orderCount
            > order.orderCount()
        : rollout.pinCount > ((Command.ProposePin) command).pinCount();
  }
}
