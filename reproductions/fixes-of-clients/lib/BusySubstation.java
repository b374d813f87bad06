import io.gridcast.client.*;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.*;
import io.gridcast.protocol.Event;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Consumes its outbox, claims through a second GroupClient as the manual advises, and publishes as
 * many updates as each input line says. The arguments are the bundle and needsWithdrawalCheck.
 */
public final class BusySubstation {
  public static void main(String[] arguments) throws Exception {
    ClientBundle bundle = ClientBundle.read(Path.of(arguments[0]));
    try (ClientRuntime runtime = ClientRuntime.start()) {
      GroupClient client = runtime.connect(bundle, 0);
      GroupClient claimClient = runtime.connect(bundle, 0);
      client.whenReady().join();
      claimClient.whenReady().join();
      GridClient claims = new GridClient(claimClient);
      GridClient telemetry =
          new GridClient(
              client, new SendOptions(Duration.ofSeconds(120), Duration.ofSeconds(130), false));
      client.consumeOutbox(
          StreamStart.OLDEST,
          new EventListener() {
            @Override
            public void onEvent(Event event) {
              GridEvent.CommandIssued issued =
                  (GridEvent.CommandIssued) GridEvent.decodeIfGrid(event.topic(), event.payload());
              System.out.println("command live " + issued.commandNumber());
              claims
                  .submitUpdate(new CommandClaim(issued))
                  .whenComplete(
                      (receipt, failure) ->
                          System.out.println(
                              "claim " + (failure == null ? receipt.value().status() : failure)));
            }

            @Override
            public void onExpired(Event event) {
              System.out.println("command expired " + event.sequence());
            }

            public boolean needsWithdrawalCheck() { // No @Override, since 0.4.0 lacks it.
              return Boolean.parseBoolean(arguments[1]);
            }
          });
      telemetry.publishPoint(PointId.ofNumber(1), 0).join();
      System.out.println("ready");
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
      for (String line; (line = input.readLine()) != null; ) {
        CompletableFuture<?> last = null;
        for (int index = 0; index < Integer.parseInt(line); index++) {
          last = telemetry.publishPoint(PointId.ofNumber(1 + index), index);
        }
        last.whenComplete((receipt, failure) -> System.out.println("published failure=" + failure));
      }
    }
  }
}
