package io.gridcast.bench.load;

/** A seeded sequence of messages of one group, in the order of their times. */
interface MessageSchedule {
  /** Returns when the next message is due, on the run's clock, or {@code Long.MAX_VALUE}. */
  long getNextMicros();

  PlannedMessage takeMessage();
}
