package io.gridcast.cli;

import io.gridcast.api.RejectedMessageException;
import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.extension.GridView;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.SwitchState;

/** Refuses each validated command once a watched switch has opened. */
public final class InterlockExtension implements GridExtension {
  @Override
  public void validateCommand(Command command, int console, GridView grid) {
    if (grid.readValue("opened").isPresent()) {
      throw new RejectedMessageException("locked out");
    }
  }

  @Override
  public void onPointUpdate(int substation, PointUpdate update, GridContext grid) {
    if (update.value() == SwitchState.OFF.ordinal()) {
      grid.writeValue("opened", new byte[1]);
    }
  }
}
