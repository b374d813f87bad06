package io.gridcast.hostile;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts what one incarnation's attacks have done. Thread-safe. */
final class ActionCounters {
  private final AtomicLongArray actionCounts = new AtomicLongArray(AttackKind.values().length);
  private final AtomicLong droppedFrameCount = new AtomicLong();

  void countAction(AttackKind kind) {
    actionCounts.incrementAndGet(kind.ordinal());
  }

  void countDroppedFrame() {
    droppedFrameCount.incrementAndGet();
  }

  AttackReport createReport(long incarnation) {
    Map<AttackKind, Long> counts = new EnumMap<>(AttackKind.class);
    for (AttackKind kind : AttackKind.values()) {
      counts.put(kind, actionCounts.get(kind.ordinal()));
    }
    return new AttackReport(incarnation, counts, droppedFrameCount.get());
  }
}
