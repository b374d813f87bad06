import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.grid.message.PointFilter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Follows substation 1 for 8 s, with the manual's constructor. The arguments are the bundle, and a
 * cursor file or "snapshot".
 */
public final class SubstationFollower {
  public static void main(String[] arguments) throws Exception {
    ClientBundle bundle = ClientBundle.read(Path.of(arguments[0]));
    boolean hasSnapshot = arguments[1].equals("snapshot");
    FleetSelection selection =
        hasSnapshot ? FleetSelection.SNAPSHOT_AND_CHANGES : FleetSelection.CHANGES;
    FleetCursor start =
        hasSnapshot ? FleetCursor.START : FleetCursor.parse(Files.readString(Path.of(arguments[1])));
    try (ClientRuntime runtime = ClientRuntime.start();
        FleetClient fleet = new FleetClient(runtime, bundle, SendOptions.DEFAULT)) {
      fleet.subscribe(
          selection.withFilter(new PointFilter(List.of(1), List.of())),
          start,
          (event, cursor) ->
              System.out.println(event.getClass().getSimpleName() + " group=" + event.group()));
      Thread.sleep(8000);
    }
  }
}
