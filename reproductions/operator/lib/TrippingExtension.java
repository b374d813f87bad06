import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.SwitchState;

/** Opens the point {@code breaker} after each update of a watched point. */
public final class TrippingExtension implements GridExtension {
  @Override
  public void onPointUpdate(int substation, PointUpdate update, GridContext grid) {
    grid.sendCommand(
        new Command(
            substation,
            PointId.parse("breaker"),
            Command.Action.DIRECT_OPERATE,
            Command.Type.SINGLE,
            SwitchState.OFF));
  }
}
