package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.PointId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The unexpired selections of one substation: the rules of select-before-operate. */
final class Selections {
  private final Transaction transaction;
  private final byte[] key;
  private final List<GridEvent.CommandIssued> selections = new ArrayList<>();
  private final List<GridEvent.CommandIssued> removedSelections = new ArrayList<>();
  private boolean changed;

  Selections(Transaction transaction, int substation, Message message) {
    this.transaction = transaction;
    key = Table.SELECTIONS.createKey(substation);
    byte[] stored = transaction.get(key);
    if (stored != null) {
      selections.addAll(GridFormat.decode(stored, Selections::readSelections));
      removeSelections(selection -> Commands.hasExpired(selection, message, transaction));
    }
  }

  /** Takes or releases the selection that {@code issued} implies, or rejects the command. */
  void applyCommand(GridEvent.CommandIssued issued) {
    Command command = issued.command();
    GridEvent.CommandIssued selection = removeSelection(command.point());
    if (selection != null && selection.console() != issued.console()) {
      throw new RejectedMessageException(
          "point=" + command.point() + " is selected by " + selection.describeIssuer());
    }
    switch (command.action()) {
      case SELECT -> addSelection(issued);
      case OPERATE, CANCEL -> checkSelected(command, selection);
      case DIRECT_OPERATE -> {}
    }
  }

  /** Releases the selection that command {@code commandNumber} took, if it still holds. */
  void releaseSelection(long commandNumber) {
    removeSelections(selection -> selection.commandNumber() == commandNumber);
  }

  void releaseSelections(Predicate<Command> filter) {
    removeSelections(selection -> filter.test(selection.command()));
  }

  /** Rejects a list under which another console could reach a selected point by its name. */
  void requireUnchanged(ListedPoints next) {
    for (GridEvent.CommandIssued selection : selections) {
      Command command = selection.command();
      PointId name =
          command.binding() == null ? command.point() : new PointId(-1, command.binding().name());
      if (!next.resolvePoint(name).equals(command.point())) {
        throw new RejectedMessageException(
            "point="
                + name
                + " is selected by "
                + selection.describeIssuer()
                + ", and the new list changes its address; repeat the import once that selection has ended");
      }
    }
  }

  /** An empty row stays, since its key is in the usage of a console that it does not name. */
  void save() {
    if (changed) {
      transaction.put(key, GridFormat.putVersion(new Encoder(128)).putList(selections).toBytes());
    }
    for (GridEvent.CommandIssued removed : removedSelections) {
      transaction.creditUsage(CommandIssuers.getWriter(removed), removed.encode().length);
    }
  }

  private void removeSelections(Predicate<GridEvent.CommandIssued> filter) {
    selections.stream().filter(filter).forEach(removedSelections::add);
    changed |= selections.removeIf(filter);
  }

  private GridEvent.@Nullable CommandIssued removeSelection(PointId point) {
    for (int index = 0; index < selections.size(); index++) {
      if (selections.get(index).command().point().equals(point)) {
        changed = true;
        removedSelections.add(selections.get(index));
        return selections.remove(index);
      }
    }
    return null;
  }

  private void addSelection(GridEvent.CommandIssued issued) {
    long ownCount =
        selections.stream().filter(selection -> selection.console() == issued.console()).count();
    if (ownCount >= Quotas.MAX_SELECTIONS_PER_CONSOLE_AND_SUBSTATION
        || selections.size() >= Quotas.MAX_SELECTIONS_PER_SUBSTATION) {
      throw new RejectedMessageException(
          "selection quota reached: substation-"
              + issued.command().substation()
              + " has "
              + selections.size()
              + " selections, "
              + ownCount
              + " of them by console-"
              + issued.console());
    }
    selections.add(issued);
    changed = true;
  }

  private static void checkSelected(Command command, GridEvent.@Nullable CommandIssued selection) {
    if (selection == null) {
      throw new RejectedMessageException(
          "point=" + command.point() + " is not selected, or its selection has expired");
    }
    Command selected = selection.command();
    if (command.action() == Command.Action.OPERATE
        && (selected.type() != command.type() || selected.value() != command.value())) {
      // The values are left out: Double.toString differs between JDK versions.
      throw new RejectedMessageException(
          "point=" + command.point() + " was selected with another type or value");
    }
  }

  static List<GridEvent.CommandIssued> readSelections(Decoder decoder) {
    return GridFormat.checkVersion(decoder)
        .getList(
            Quotas.MAX_SELECTIONS_PER_SUBSTATION,
            element -> (GridEvent.CommandIssued) GridEvent.readFrom(element));
  }
}
