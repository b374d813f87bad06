package io.gridcast.wormhole.core;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.WormholePorts;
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
  private final WormholePorts ports;
  private final Set<Integer> waitingGroups = new LinkedHashSet<>();

  /** By group, the slot's last incarnation when its next launch was admitted. */
  private final Map<Integer, Long> admittedIncarnations = new HashMap<>();

  private @Nullable TransferAdmission previousScan;
  private long scanAtNanos = Long.MIN_VALUE;

  LaunchAdmission(CoreSettings settings, CellLog log, CellState state, WormholePorts ports) {
    this.settings = settings;
    this.log = log;
    this.state = state;
    this.ports = ports;
  }

  /** Returns false if the launch of {@code occupant} must be requested again later. */
  boolean tryAdmitLaunch(GroupState group, Occupant occupant, long nowNanos) {
    if (!awaitsFirstLaunch(occupant) || isAdmitted(group)) {
      return true;
    }
    waitingGroups.add(group.id);
    if (nowNanos >= scanAtNanos) {
      scanAtNanos = nowNanos + SCAN_INTERVAL_NANOS;
      admitWaitingGroups();
    }
    return isAdmitted(group);
  }

  private void admitWaitingGroups() {
    int host = settings.host();
    long nowMicros = log.getCellMicros();
    TransferAdmission transfers =
        new TransferAdmission(settings, state.transferRates[host], previousScan, nowMicros);
    previousScan = transfers;
    long reservedBytes = 0;
    for (GroupState group : state.groups.values()) {
      Occupant joiner = getSlot(group).getNewest();
      boolean isRunning = joiner.bootId != 0;
      if (isAdmitted(group) || (isRunning && transfers.isTransferring(group, host, nowMicros))) {
        transfers.addJoiner(group.getStateBytes());
      }
      boolean isRebuilding = isRunning && getSlot(group).rebuildKind != RebuildKind.NONE;
      if (isAdmitted(group) || (isRebuilding && joiner.progress == Progress.ACTIVE)) {
        reservedBytes += getRequiredBytes(group);
      }
    }
    long freeBytes = ports.getFreeBytes();
    waitingGroups.removeIf(id -> !awaitsFirstLaunch(getSlot(state.getGroup(id)).getNewest()));
    for (int id : waitingGroups) {
      GroupState group = state.getGroup(id);
      // One rebuild always starts: only its end frees a directory.
      if (reservedBytes > 0 && reservedBytes + getRequiredBytes(group) > freeBytes) {
        break;
      }
      if (!getSlot(group).isVacated() || transfers.requestRoom(group.getStateBytes())) {
        admittedIncarnations.put(id, getSlot(group).lastIncarnation);
        transfers.addJoiner(group.getStateBytes());
        reservedBytes += getRequiredBytes(group);
      }
    }
    waitingGroups.removeIf(id -> isAdmitted(state.getGroup(id)));
  }

  private boolean isAdmitted(GroupState group) {
    SlotState slot = getSlot(group);
    return awaitsFirstLaunch(slot.getNewest())
        && admittedIncarnations.getOrDefault(group.id, -1L) == slot.lastIncarnation;
  }

  private SlotState getSlot(GroupState group) {
    return group.slots[settings.host()];
  }

  private static boolean awaitsFirstLaunch(Occupant occupant) {
    return occupant.wipePending && occupant.bootId == 0;
  }

  /** A quarter of the state is for padding, and for the checkpoints during the transfer. */
  private static long getRequiredBytes(GroupState group) {
    return MIN_REQUIRED_BYTES + group.getStateBytes() / 4 * 5;
  }
}
