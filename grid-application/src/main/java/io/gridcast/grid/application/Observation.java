package io.gridcast.grid.application;

import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.PointUpdate;

/**
 * One information object, with what is known of its connection at that position of the log.
 *
 * @param object with its point; {@code alarm} says whether its address is an alarm address
 * @param isLate whether the connection's lease has ended
 * @param hasCurrentType see {@link PointMapper}
 */
record Observation(
    PointUpdate object,
    Evidence evidence,
    boolean hasTimeTag,
    long connectionId,
    int dataLossCount,
    boolean isSettled,
    boolean isLate,
    boolean hasCurrentType,
    long timestampMicros) {
  Reading toReading() {
    return new Reading(
        connectionId, dataLossCount, object.value(), object.quality(), object.type());
  }
}
