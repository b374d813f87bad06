package io.gridcast.grid.application;

import io.gridcast.grid.message.AlarmCondition;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointUpdate;

/**
 * Compares one value with its point's normal state or limits, and with the entry in the alarm list.
 *
 * @param row the entry before the value
 * @param condition that of the value
 * @param next that of the entry after the value
 * @param isOccurrence whether the value needs an operator's acknowledgement
 */
record ConditionCheck(
    PointDefinition definition,
    AlarmRow row,
    AlarmCondition condition,
    AlarmCondition next,
    boolean isOccurrence) {
  /** Where a value stands among those of its point. A gateway's may be late or replayed. */
  enum Order {
    NEWEST,
    /** It can start an alarm, but ends none. */
    UNCERTAIN,
    /** It counts as an occurrence, but changes no condition. */
    OUTDATED
  }

  /** {@code isReport} says that a switch has changed, even if its last value was the same. */
  static ConditionCheck checkValue(
      PointDefinition definition, AlarmRow row, PointUpdate raw, Order order, boolean isReport) {
    AlarmCondition previous = row.getCondition();
    AlarmCondition condition =
        definition.computeCondition(raw.type(), raw.value(), raw.quality(), previous);
    boolean isRecovery = condition.isRecoveryFrom(previous);
    boolean isOtherPosition =
        condition == AlarmCondition.ABNORMAL
            && (isReport
                || (order != Order.OUTDATED
                    && raw.value() != row.entry().lastOccurrence().value()));
    boolean isApplied = order == Order.NEWEST || (order == Order.UNCERTAIN && !isRecovery);
    return new ConditionCheck(
        definition,
        row,
        condition,
        isApplied ? condition : previous,
        raw.alarm() || isOtherPosition || (condition != previous && !isRecovery));
  }

  /** Returns whether the consoles get an event, which they also do when an alarm ends. */
  boolean hasEvent() {
    return isOccurrence || next != row.getCondition();
  }
}
