package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Encodable;
import io.gridcast.grid.message.Actor;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmShelving;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.OperatorUpdate;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.Tag;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import org.jspecify.annotations.Nullable;

/** Applies a console's {@link OperatorUpdate}, and records it in the substation's history. */
final class OperatorActions {
  private OperatorActions() {}

  static Encodable applyUpdate(
      int console, Message message, OperatorUpdate<?> request, Transaction transaction) {
    SubstationMarkers.requireSubstation(transaction, request.substation());
    ListedPoints list = ListedPoints.readActive(transaction, request.substation());
    PointId point = resolvePoint(request, list, transaction);
    PointDefinition definition = findDefinition(request, point, list);
    if (definition != null && list.isUnswept() && isTagUpdate(request)) {
      Tags.moveTags(request.substation(), new PointId(-1, definition.name()), point, transaction);
    }
    OperatorUpdate<?> update =
        request.withPoint(point, definition == null ? "" : definition.name());
    if (!point.equals(request.point()) || !update.name().equals(request.name())) {
      transaction.setStreamPayload(update.encode());
    }
    SubstationAccount account = new SubstationAccount(transaction, update.substation());
    if (!account.isStored()) {
      Commands.countUnseenSubstation(console, transaction);
    }
    Actor actor = new Actor(console, update.operator());
    OperatorUpdate<?> recorded = update;
    Encodable result;
    if (update instanceof TagSet set) {
      result = Tags.setTag(actor, message, set, list, account, transaction);
    } else if (update instanceof TagClear clear) {
      Tag tag = Tags.clearTag(clear, account, transaction).withPoint(point, update.name());
      recorded = new TagClear(tag, clear.operator()); // With both the number and the reason.
      transaction.setStreamPayload(recorded.encode());
      result = tag;
    } else if (update instanceof CommandCancellation cancellation) {
      result = CommandRefusals.cancelCommand(actor, message, cancellation, transaction);
    } else if (update instanceof AlarmAcknowledgement acknowledgement) {
      result = AlarmList.acknowledgeAlarm(actor, message, acknowledgement, transaction);
    } else {
      result = AlarmList.shelveAlarm(actor, message, (AlarmShelving) update, transaction);
    }
    account.appendHistory(
        message.timestampMicros(), new GridEvent.OperatorAction(console, recorded));
    account.save();
    return result;
  }

  private static boolean isTagUpdate(OperatorUpdate<?> update) {
    return update instanceof TagSet || update instanceof TagClear;
  }

  private static @Nullable PointDefinition findDefinition(
      OperatorUpdate<?> update, PointId point, ListedPoints list) {
    if (update instanceof AlarmAcknowledgement || update instanceof AlarmShelving) {
      return list.findLabel(point);
    }
    ListedPoint listed = point.hasNumber() ? list.findPoint(point) : null;
    return listed == null ? null : listed.definition();
  }

  /** A command from before the list keeps its name. */
  private static PointId resolvePoint(
      OperatorUpdate<?> update, ListedPoints list, StateReader state) {
    if (isTagUpdate(update)) {
      return list.resolvePoint(update.point());
    }
    if (update instanceof CommandCancellation cancellation) {
      CommandState command =
          Commands.findCommand(update.substation(), cancellation.commandNumber(), state);
      boolean hasPoint =
          command != null && command.issued().command().point().equals(update.point());
      return hasPoint ? update.point() : list.resolvePoint(update.point());
    }
    return AlarmList.resolvePoint(update.substation(), update.point(), list, state);
  }
}
