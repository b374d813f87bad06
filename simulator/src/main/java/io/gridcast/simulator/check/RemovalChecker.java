package io.gridcast.simulator.check;

import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks, from one group's audit events, each removal of a live member before its swap. */
final class RemovalChecker {
  private static final int MIN_REMAINING_MEMBERS = 4;

  private final long dueAgeMicros;
  private final Set<Integer> memberSlots = new HashSet<>();
  private final long[] rebuildStartMicros = new long[Thresholds.SLOT_COUNT];
  private final long[] memberStartMicros = new long[Thresholds.SLOT_COUNT];

  /** A removal that only an exclusion in the next event can justify. */
  private @Nullable AuditEvent unexplainedRemoval;

  RemovalChecker(long rebuildIntervalMillis) {
    dueAgeMicros =
        rebuildIntervalMillis == 0
            ? Long.MAX_VALUE
            : Thresholds.SLOT_COUNT * rebuildIntervalMillis * 1000;
  }

  void checkEvent(AuditEvent event) {
    if (unexplainedRemoval != null && event.type() != AuditEvent.Type.EXCLUDED) {
      throw createViolation(unexplainedRemoval, "it is no suspect, nor ordered from a view of 7");
    }
    unexplainedRemoval = null;
    int slot = event.slot();

    if (event.type() == AuditEvent.Type.REBUILD_STARTED) {
      rebuildStartMicros[slot] = event.timestampMicros();
    } else if (event.type() == AuditEvent.Type.REBUILD_FINISHED) {
      memberStartMicros[slot] = rebuildStartMicros[slot];
    } else if (event.type() == AuditEvent.Type.VIEW && event.reason().equals("MEMBER")) {
      memberSlots.add(slot);
    } else if (event.type() == AuditEvent.Type.VIEW && memberSlots.remove(slot)) {
      checkRemoval(event);
    }
  }

  private void checkRemoval(AuditEvent event) {
    boolean isAtBound = event.reason().endsWith(":EXPOSURE_BOUND");
    if (!isAtBound && !event.reason().endsWith(":REBUILD")) {
      return;
    }
    long ageMicros = event.timestampMicros() - memberStartMicros[event.slot()];
    if (memberSlots.size() < MIN_REMAINING_MEMBERS) {
      throw createViolation(event, "it leaves memberSlots=" + memberSlots);
    } else if (isAtBound && ageMicros < dueAgeMicros) {
      throw createViolation(event, "it has ageMicros=" + ageMicros);
    } else if (!isAtBound
        && (event.kind() != RebuildKind.ORDERED
            || memberSlots.size() < Thresholds.SLOT_COUNT - 1)) {
      unexplainedRemoval = event;
    }
  }

  private static InvariantViolation createViolation(AuditEvent event, String reason) {
    return Invariant.NO_SELF_INFLICTED_OUTAGE.createViolation(
        "%s removes a live member, but %s", event.formatLine(), reason);
  }
}
