package io.gridcast.monitoring.status;

import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.api.Thresholds;

/** What an observer can conclude about a cell's log. */
public enum CellLogState {
  CURRENT,
  STOPPED,
  /** The hosts that answered are behind, but the others may form a quorum without them. */
  UNKNOWN;

  /** {@code log} is the most advanced answer among {@code queriedHostCount} hosts of one cell. */
  static CellLogState classifyLog(LogStatus log, int queriedHostCount) {
    if (log.isCurrent()) {
      return CURRENT;
    }
    boolean hearsAllHostsButNoCoordinator =
        log.coordinatorHost() < 0
            && !log.halted()
            && log.reachableHosts().size() == Thresholds.SLOT_COUNT;
    return queriedHostCount >= Thresholds.QUORUM || hearsAllHostsButNoCoordinator
        ? STOPPED
        : UNKNOWN;
  }
}
