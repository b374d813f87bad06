package io.gridcast.gateway;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import java.util.LinkedHashMap;
import java.util.Map;

/** The selects that the outstation has confirmed on one connection. */
final class ConfirmedSelections {
  private record Selection(GridEvent.CommandIssued select, Asdu request) {}

  /** The oldest is first. */
  private final Map<PointId, Selection> selects = new LinkedHashMap<>();

  void addSelect(GridEvent.CommandIssued select, Asdu request) {
    selects.put(select.command().point(), new Selection(select, request));
    if (selects.size() > Quotas.MAX_SELECTIONS_PER_SUBSTATION) {
      selects.remove(selects.keySet().iterator().next());
    }
  }

  /**
   * Removes the selection of the command's point, and returns whether it is the one for which the
   * group accepted {@code issued}. A later select may have left the outbox unseen.
   */
  boolean takeSelect(GridEvent.CommandIssued issued) {
    Command command = issued.command();
    Selection selection = selects.remove(command.point());
    if (selection == null) {
      return false;
    }
    GridEvent.CommandIssued select = selection.select();
    return select.console() == issued.console()
        && select.command().type() == command.type()
        && select.command().value() == command.value()
        && select.expiryMicros() > issued.expiryMicros() - command.lifetimeMillis() * 1000L;
  }

  /** Removes the selection that {@code response} refuses: its confirmation was a copy. */
  void removeRefusedSelect(Asdu response) {
    if (response.describeRefusal() != null
        && response.getCause() != Asdu.CAUSE_DEACTIVATION_CONFIRMATION) {
      selects.values().removeIf(selection -> response.isResponseTo(selection.request()));
    }
  }

  /** Returns whether a selection may still be valid at the agreed time {@code nowMicros}. */
  boolean hasSelection(long nowMicros) {
    return selects.values().stream()
        .anyMatch(selection -> selection.select().expiryMicros() > nowMicros);
  }

  void clearSelections() {
    selects.clear();
  }
}
