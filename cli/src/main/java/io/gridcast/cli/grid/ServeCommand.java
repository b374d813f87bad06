package io.gridcast.cli.grid;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.SubstationGroups;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.http.BearerToken;
import io.gridcast.http.HttpService;
import io.gridcast.monitoring.http.ListenAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Runs the HTTP interface. */
@CommandLine.Command(
    name = "serve",
    description = {
      "Offer a client's groups as JSON over HTTP, until interrupted.",
      "GET /v1/openapi.json describes the interface."
    })
public final class ServeCommand extends GridSubcommand {
  private static final int DEFAULT_PORT = 7390;
  private static final long POLL_INTERVAL_MILLIS = 500;

  @Option(
      names = "--listen",
      paramLabel = "HOST[:PORT]",
      description = "Port 0 selects a free one. Default: ${DEFAULT-VALUE}.")
  private String listen = "127.0.0.1:" + DEFAULT_PORT;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      required = true,
      description =
          "Holds the bearer token that every request needs. It is created if it is missing.")
  private Path tokenFile = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address = ListenAddress.parseAddress(listen, DEFAULT_PORT);
    ClientBundle bundle = client.loadNamedBundle();
    if (client.hasTarget(bundle)) {
      throw new IllegalArgumentException(
          "serve offers all groups of "
              + bundle.getClient()
              + ", so --group and --substation cannot narrow it");
    }
    SubstationGroups substationGroups = client.fetchSubstationGroups(bundle);
    try (ClientRuntime runtime = ClientRuntime.start(FleetPrinter.IO_THREAD_COUNT);
        FleetClient fleet =
            new FleetClient(runtime, bundle, client.getSendOptions(), substationGroups);
        HttpService service =
            new HttpService(fleet, address, BearerToken.readOrCreate(tokenFile))) {
      if (ListenAddress.listLocalAddresses(address).stream()
          .anyMatch(local -> !local.isLoopbackAddress())) {
        printNotice(
            "--listen="
                + listen
                + " is not a loopback address, and HTTP does not encrypt the token");
      }
      InetSocketAddress bound =
          InetSocketAddress.createUnresolved(address.getHostString(), service.getPort());
      printNotice("serving " + bundle.getClient() + " at " + ListenAddress.toUri(bound, "/v1"));
      List<Integer> printedGroups = List.of();
      while (true) { // A substation that is added later can be in any group.
        List<Integer> missingGroups = fleet.listMissingGroups();
        if (!missingGroups.equals(printedGroups)) {
          ListPrinter.printMissingGroups(this, "each list and stream", bundle, missingGroups);
          printedGroups = missingGroups;
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
        substationGroups.refreshAssignments();
      }
    }
  }
}
