package io.gridcast.grid.application;

import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import org.jspecify.annotations.Nullable;

/**
 * Moves the values that were published by name, with their alarm entries, after a change of the
 * list. Such a value belongs to its name, and is stored at that name's address if it has one.
 *
 * <p>A value first moves from an outdated address to its name, and then to its new address. Names
 * sort after numbers, so one sweep in key order does both, also where addresses are swapped.
 */
final class NamedValues {
  private final Transaction transaction;
  private final int substation;
  private final ListedPoints list;
  private final Alarms alarms;
  private int moveCount;

  NamedValues(Transaction transaction, int substation, ListedPoints list, Alarms alarms) {
    this.transaction = transaction;
    this.substation = substation;
    this.list = list;
    this.alarms = alarms;
  }

  /** Returns where the value and the alarm entry of {@code point} are, even before the sweep. */
  static PointId locateValue(int substation, PointId point, ListedPoints list, StateReader state) {
    PointId target = list.resolvePoint(point);
    PointId name = list.isUnswept() ? findName(point, list) : null;
    if (name == null) {
      return target;
    }
    PointRow present = PointRow.readRow(state, substation, target);
    boolean isTargetValid = present != null && !list.isOutdated(present);
    PointId former = list.getPredecessor().resolvePoint(name);
    PointRow unmoved = PointRow.readRow(state, substation, former);
    if (unmoved == null
        || (former.hasNumber() && !unmoved.getPublishedName().equals(name.name()))) {
      former = name;
      unmoved = PointRow.readRow(state, substation, name);
    }
    return present != null && isTargetValid && (unmoved == null || isPreferred(present, unmoved))
        ? target
        : former;
  }

  int getMoveCount() {
    return moveCount;
  }

  /** Makes the sweep's moves that concern {@code point}, so that an update can follow. */
  void settlePoint(PointId point) {
    tryMoveRow(PointRow.readRow(transaction, substation, list.resolvePoint(point)));
    PointId name = findName(point, list);
    if (name != null) {
      tryMoveRow(
          PointRow.readRow(transaction, substation, list.getPredecessor().resolvePoint(name)));
      tryMoveRow(PointRow.readRow(transaction, substation, name));
    }
  }

  /** Moves {@code row} to its name or to its address if that is due, and returns whether it was. */
  boolean tryMoveRow(@Nullable PointRow row) {
    if (row == null || row.source() != PointRow.Source.PUBLISHER) {
      return false;
    }
    PointId point = row.state().point();
    if (list.isOutdated(row)) {
      PointId name = new PointId(-1, row.getPublishedName());
      if (list.findDefinition(list.resolvePoint(name)) == null) {
        alarms.checkStoredState(null, row.state(), row.getOrder());
      }
      moveRow(row, name);
      return true;
    }
    PointDefinition definition =
        point.hasNumber() ? null : list.findDefinition(list.resolvePoint(point));
    if (definition == null) {
      return false;
    }
    PointRow moved = moveRow(row, definition.getPoint());
    alarms.checkStoredState(definition, moved.state(), moved.getOrder());
    return true;
  }

  private static @Nullable PointId findName(PointId point, ListedPoints list) {
    PointDefinition definition = list.findDefinition(point);
    if (definition != null) {
      return new PointId(-1, definition.name());
    }
    return point.hasNumber() ? null : point;
  }

  private static boolean isPreferred(PointRow present, PointRow moved) {
    return present.state().timestampMicros() >= moved.state().timestampMicros();
  }

  /** Returns the row at {@code target}, which keeps a newer value. */
  private PointRow moveRow(PointRow row, PointId target) {
    moveCount++;
    PointState state = row.state();
    transaction.delete(Table.POINTS.createKey(substation, state.point()));
    PointRow present = PointRow.readRow(transaction, substation, target);
    boolean keepsPresent = present != null && isPreferred(present, row);
    AlarmList.moveEntry(substation, state.point(), target, keepsPresent, transaction);
    if (present != null && keepsPresent) {
      return present;
    }
    PointState moved =
        new PointState(
            target,
            state.value(),
            state.quality(),
            state.sourceTimeMicros(),
            state.timestampMicros(),
            Math.max(state.version(), present == null ? 0 : present.state().version() + 1),
            state.type());
    DefinitionCopy copy = list.copyDefinition(target, null);
    PointRow next =
        PointRow.createPublished(moved, present, copy == null ? null : copy.withFlags(true, false));
    transaction.put(Table.POINTS.createKey(substation, target), next.encode());
    return next;
  }
}
