package io.gridcast.grid.gateway;

import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import java.util.LinkedHashMap;
import java.util.Map;

/** The selects that the outstation has confirmed on one connection. It is thread-safe. */
final class ConfirmedSelections {
  /** The oldest is first. */
  private final Map<PointId, GridEvent.CommandIssued> selects = new LinkedHashMap<>();

  synchronized void addSelect(GridEvent.CommandIssued select) {
    selects.put(select.command().point(), select);
    if (selects.size() > Quotas.MAX_SELECTIONS_PER_SUBSTATION) {
      selects.remove(selects.keySet().iterator().next());
    }
  }

  /**
   * Removes the selection of the command's point, and returns whether it is the one for which the
   * group accepted {@code issued}. A later select may have left the outbox unseen.
   */
  synchronized boolean takeSelect(GridEvent.CommandIssued issued) {
    Command command = issued.command();
    GridEvent.CommandIssued select = selects.remove(command.point());
    return select != null
        && select.console() == issued.console()
        && select.command().type() == command.type()
        && select.command().value() == command.value()
        && select.expiryMicros() > issued.expiryMicros() - command.lifetimeMillis() * 1000L;
  }

  synchronized void clearSelections() {
    selects.clear();
  }
}
