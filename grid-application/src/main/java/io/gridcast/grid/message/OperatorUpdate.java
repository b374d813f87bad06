package io.gridcast.grid.message;

/**
 * A console's change of a substation's tags, alarm list or waiting commands.
 *
 * @param <R> the type of its result
 */
public sealed interface OperatorUpdate<R> extends GridUpdate<R>
    permits TagSet, TagClear, CommandCancellation, AlarmAcknowledgement, AlarmShelving {
  int substation();

  PointId point();

  /** Returns the name that the group has added for a listed point, or the empty string. */
  String name();

  OperatorUpdate<R> withPoint(PointId newPoint, String newName);

  /** Returns the name that the history records, which may be empty. */
  String operator();
}
