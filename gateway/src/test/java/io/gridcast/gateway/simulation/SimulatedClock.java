package io.gridcast.gateway.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Simulated time, and the actions that are scheduled in it. */
final class SimulatedClock {
  static final int TICK_MILLIS = 50;

  /** The Unix time of millisecond 0. */
  static final long ORIGIN_MILLIS = 1_800_000_000_000L;

  private final NavigableMap<Long, Deque<Runnable>> actions = new TreeMap<>();
  private long nowMillis;

  long getMillis() {
    return nowMillis;
  }

  long getUnixMicros() {
    return (ORIGIN_MILLIS + nowMillis) * 1000;
  }

  void scheduleAction(long dueMillis, Runnable action) {
    actions.computeIfAbsent(dueMillis, unused -> new ArrayDeque<>()).add(action);
  }

  void advanceTick() {
    nowMillis += TICK_MILLIS;
    while (!actions.isEmpty() && actions.firstKey() <= nowMillis) {
      actions.pollFirstEntry().getValue().forEach(Runnable::run);
    }
  }
}
