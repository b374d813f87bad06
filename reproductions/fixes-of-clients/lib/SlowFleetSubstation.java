import io.gridcast.client.*;
import io.gridcast.grid.client.*;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.protocol.StreamId;
import java.nio.file.Path;
import java.util.Set;

/** Follows its outbox through "fleet" or "group". Each command lasts until an input line. */
public final class SlowFleetSubstation {
  public static void main(String[] arguments) throws Exception {
    ClientBundle bundle = ClientBundle.read(Path.of(arguments[0]));
    try (ClientRuntime runtime = ClientRuntime.start();
        FleetClient fleet = new FleetClient(runtime, bundle, SendOptions.DEFAULT)) {
      if (arguments[1].equals("fleet")) {
        fleet.subscribe(
            new FleetSelection(StreamId.OUTBOX, Set.of(), PointFilter.ALL, false, true),
            FleetCursor.START,
            (event, cursor) -> {
              if (event instanceof FleetEvent.Change change) {
                executeCommand(change.isExpired());
              }
            });
      } else {
        runtime
            .connect(bundle, 0)
            .subscribe(
                StreamId.OUTBOX,
                StreamStart.OLDEST,
                new EventListener() {
                  @Override
                  public void onEvent(io.gridcast.protocol.Event event) {
                    executeCommand(false);
                  }

                  @Override
                  public void onExpired(io.gridcast.protocol.Event event) {
                    executeCommand(true);
                  }
                });
      }
      Thread.sleep(200_000);
    }
  }

  private static void executeCommand(boolean isExpired) {
    System.out.println(isExpired ? "command expired" : "command live");
    try {
      System.in.read();
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }
}
