package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.AlarmCondition;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the point updates of programs, and answers the reads of all points. */
final class Telemetry {
  private Telemetry() {}

  /** It costs two gets and one put, except for a name, a new point, a new list or an alarm. */
  static PointUpdate.Receipt applyUpdate(
      int substation, Message message, PointUpdate request, Transaction transaction) {
    checkRequest(request);
    ListedPoints list = ListedPoints.readActive(transaction, substation);
    PointUpdate update =
        list.isPresent() ? request.withPoint(list.resolvePoint(request.point())) : request;
    Alarms alarms = new Alarms(transaction, substation, message, true);
    if (list.isUnswept()) {
      settlePoint(substation, request.point(), list, alarms, transaction);
    }
    byte[] key = Table.POINTS.createKey(substation, update.point());
    PointRow previous = PointRow.readRow(transaction, key);
    DefinitionCopy copy = list.copyDefinition(update.point(), previous);
    PointDefinition definition = copy == null ? null : copy.decodeDefinition();
    boolean isResolved = !update.point().equals(request.point());
    if (definition == null && isResolved) {
      throw new RejectedMessageException(
          "point=" + request.point() + " is a command, which has no value");
    }
    PointState next = PointRow.createState(previous, update, message.timestampMicros());
    ConditionCheck check = null;
    boolean isNormal = false;
    if (copy != null && definition != null && definition.isMonitored()) {
      isNormal =
          copy.isNormal()
              && !update.alarm()
              && definition.computeCondition(
                      update.type(), update.value(), update.quality(), AlarmCondition.NORMAL)
                  == AlarmCondition.NORMAL;
      check =
          isNormal
              ? null
              : alarms.checkValue(definition, update, ConditionCheck.Order.NEWEST, false);
      isNormal = check == null || check.next() == AlarmCondition.NORMAL;
    }
    transaction.put(
        key,
        PointRow.createPublished(
                next, previous, copy == null ? null : copy.withFlags(isResolved, isNormal))
            .encode());

    if (previous == null) {
      alarms.getAccount().addPoint();
    }
    PointUpdate published;
    if (check != null) {
      published = alarms.applyCheck(check, update, next);
    } else {
      published =
          PointLabels.labelUpdate(update, definition, isNormal ? AlarmCondition.NORMAL : null);
      if (update.alarm()) {
        alarms.raisePointAlarm(update, definition, next.version(), AlarmRow.PointChange.NONE);
      }
    }
    alarms.saveAccount();
    if (definition != null) {
      transaction.setStreamPayload(published.encode());
    }
    if (published.type().isDiscrete()) {
      transaction.markUrgent();
    }
    if (previous != null || published.alarm()) {
      transaction.markEssential();
    }
    return new PointUpdate.Receipt(
        next.version(),
        previous == null ? 0 : previous.state().value(),
        message.timestampMicros(),
        previous == null ? PointType.UNSPECIFIED : previous.state().type());
  }

  private static void checkRequest(PointUpdate request) {
    if (request.derivation() != null || request.label() != null) {
      throw new RejectedMessageException(
          "point="
              + request.point()
              + " has a derivation or a label, which only the group may set");
    }
    if (AlarmRow.isReservedPoint(request.point())) {
      throw new RejectedMessageException(
          "point=" + request.point() + " is reserved for the group's own alarms: use another name");
    }
  }

  private static void settlePoint(
      int substation, PointId point, ListedPoints list, Alarms alarms, Transaction transaction) {
    NamedValues values = new NamedValues(transaction, substation, list, alarms);
    values.settlePoint(point);
    if (values.getMoveCount() > 0) {
      PointListRow header = new PointListRow(transaction, substation);
      header.hasUnreportedMove = true;
      transaction.put(Table.POINT_LISTS.createKey(substation), header.encode());
    }
  }

  static List<byte[]> readPoint(GridQuery.ReadPoint query, Message message, StateReader state) {
    int substation = query.substation();
    ListedPoints list = ListedPoints.readActive(state, substation);
    PointId point = NamedValues.locateValue(substation, query.point(), list, state);
    byte[] row = state.get(Table.POINTS.createKey(substation, point));
    return row == null ? List.of() : encodeStates(List.of(row), substation, list, message, state);
  }

  static List<byte[]> listPoints(GridQuery.ListPoints query, Message message, StateReader state) {
    int substation = query.substation();
    return encodeStates(
        scanRows(substation, query.afterPoint(), state),
        substation,
        ListedPoints.readActive(state, substation),
        message,
        state);
  }

  static byte @Nullable [] readFeedback(
      GridQuery.ReadFeedback query, Message message, StateReader state) {
    int substation = query.substation();
    PointRow row = PointRow.readRow(state, Table.POINTS.createKey(substation, query.point()));
    GatewayLease lease = new GatewayLease(state, substation, message);
    ConnectionRow connection = ConnectionRow.readRow(state, substation, lease.getConnectionId());
    if (row == null
        || row.source() == PointRow.Source.PUBLISHER
        || connection == null
        || connection.getLeaseId() != query.leaseId()
        || connection.getNextIndex() <= query.heartbeatIndex()) {
      return null;
    }
    PointState point = row.getState(lease);
    boolean isGood = point.quality().withoutFlag(Quality.Flag.AMBIGUOUS_TIME).bits() == 0;
    return isGood ? point.encode() : null;
  }

  /** Returns one page of rows after {@code afterPoint}, or from the first if that is null. */
  static List<byte[]> scanRows(int substation, @Nullable PointId afterPoint, StateReader state) {
    byte[] fromKey = Table.POINTS.createKeyAfter(substation, afterPoint);
    return Table.POINTS.scanValues(state, substation, fromKey, GridQuery.ListPoints.PAGE_SIZE);
  }

  private static List<byte[]> encodeStates(
      List<byte[]> rows, int substation, ListedPoints list, Message message, StateReader state) {
    List<byte[]> states = new ArrayList<>(rows.size());
    GatewayLease lease = null;
    for (byte[] stored : rows) {
      PointRow row = PointRow.decode(stored);
      if (row.history().readings().isEmpty()) {
        PointDefinition definition = list.findLabel(row);
        states.add(
            definition == null && row.copy() == null
                ? stored
                : PointLabels.labelState(row.state(), definition).encode());
        continue;
      }
      if (lease == null) {
        lease = new GatewayLease(state, substation, message);
      }
      states.add(PointLabels.labelState(row.getState(lease), list.findLabel(row)).encode());
    }
    return states;
  }
}
