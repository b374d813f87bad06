package io.gridcast.wormhole.core;

import io.gridcast.wormhole.AgentPorts;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.log.CellLog;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this host starts a replica on an empty directory. The scheduler knows nothing of
 * disk space, and vacates a slot regardless of admission at its bound or on an unreachable host.
 */
final class LaunchAdmission {
  static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** For a joiner's batch log, and for a state that is too small to be reported. */
  private static final long MIN_REQUIRED_BYTES = 32 << 20;

  private final CoreSettings settings;
  private final CellLog log;
  private final CellState state;
  private final AgentPorts agent;
  private final Set<Integer> waitingShards = new LinkedHashSet<>();

  /** By shard, the slot's last incarnation when its next launch was admitted. */
  private final Map<Integer, Long> admittedIncarnations = new HashMap<>();

  private @Nullable TransferAdmission previousScan;
  private long scanAtNanos = Long.MIN_VALUE;

  LaunchAdmission(CoreSettings settings, CellLog log, CellState state, AgentPorts agent) {
    this.settings = settings;
    this.log = log;
    this.state = state;
    this.agent = agent;
  }

  /** Returns false if the launch of {@code instance} must be requested again later. */
  boolean tryAdmitLaunch(ShardState shard, ReplicaInstance instance, long nowNanos) {
    if (!awaitsFirstLaunch(instance) || isAdmitted(shard)) {
      return true;
    }
    waitingShards.add(shard.id);
    if (nowNanos >= scanAtNanos) {
      scanAtNanos = nowNanos + SCAN_INTERVAL_NANOS;
      admitWaitingShards();
    }
    return isAdmitted(shard);
  }

  private void admitWaitingShards() {
    int host = settings.host();
    long nowMicros = log.getCellMicros();
    TransferAdmission transfers =
        new TransferAdmission(settings, state.transferRates[host], previousScan, nowMicros);
    previousScan = transfers;
    long reservedBytes = 0;
    for (ShardState shard : state.shards.values()) {
      ReplicaInstance joiner = getSlot(shard).getNewest();
      boolean isRunning = joiner.bootId != 0;
      if (isAdmitted(shard) || (isRunning && transfers.isTransferring(shard, host, nowMicros))) {
        transfers.addJoiner(shard.getStateBytes());
      }
      boolean isRebuilding = isRunning && getSlot(shard).rebuildKind != RebuildKind.NONE;
      if (isAdmitted(shard) || (isRebuilding && joiner.progress == Progress.ACTIVE)) {
        reservedBytes += getRequiredBytes(shard);
      }
    }
    long freeBytes = agent.getFreeBytes();
    waitingShards.removeIf(id -> !awaitsFirstLaunch(getSlot(state.getShard(id)).getNewest()));
    for (int id : waitingShards) {
      ShardState shard = state.getShard(id);
      // One rebuild always starts: only its end frees a directory.
      if (reservedBytes > 0 && reservedBytes + getRequiredBytes(shard) > freeBytes) {
        break;
      }
      if (!getSlot(shard).isAwaitingReplacement()
          || transfers.tryReserveCapacity(shard.getStateBytes())) {
        admittedIncarnations.put(id, getSlot(shard).lastIncarnation);
        transfers.addJoiner(shard.getStateBytes());
        reservedBytes += getRequiredBytes(shard);
      }
    }
    waitingShards.removeIf(id -> isAdmitted(state.getShard(id)));
  }

  private boolean isAdmitted(ShardState shard) {
    SlotState slot = getSlot(shard);
    return awaitsFirstLaunch(slot.getNewest())
        && admittedIncarnations.getOrDefault(shard.id, -1L) == slot.lastIncarnation;
  }

  private SlotState getSlot(ShardState shard) {
    return shard.slots[settings.host()];
  }

  private static boolean awaitsFirstLaunch(ReplicaInstance instance) {
    return instance.wipePending && instance.bootId == 0;
  }

  /** A quarter of the state is for padding, and for the checkpoints during the transfer. */
  private static long getRequiredBytes(ShardState shard) {
    return MIN_REQUIRED_BYTES + shard.getStateBytes() / 4 * 5;
  }
}
