package io.gridcast.cli.grid;

import io.gridcast.gateway.outstation.DemoSubstation;
import io.gridcast.gateway.outstation.OutstationServer;
import io.gridcast.gateway.outstation.OutstationVariant;
import io.gridcast.gateway.outstation.OutstationVariant.Confirmations;
import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.gateway.outstation.OutstationVariant.EventBuffer;
import io.gridcast.gateway.outstation.OutstationVariant.TimeTags;
import io.gridcast.json.Values;
import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.protocol.transport.HostAddresses;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a simulated outstation, and prints the commands that use it. */
@Command(
    name = "outstation",
    description =
        "Simulate an IEC 60870-5-104 outstation, to try the gateway without hardware. Runs until"
            + " interrupted.")
public final class OutstationCommand implements Callable<Integer> {
  private static final int DEFAULT_PORT = 2404;
  private static final double MAX_TRIP_INTERVAL_SECONDS = 86_400;
  private static final String CLIENT_OPTIONS = "--dir /tmp/grid --substation 1";

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--listen",
      paramLabel = "HOST[:PORT]",
      description = "Where to listen; port 0 selects a free one. Default: 127.0.0.1:2404.")
  private String listenAddress = "127.0.0.1";

  @Option(
      names = "--common-address",
      paramLabel = "N",
      description = "The common address of ASDU. Default: ${DEFAULT-VALUE}.")
  private int commonAddress = 1;

  @Option(
      names = "--trip-interval",
      paramLabel = "SECONDS",
      description = "Between the trips of feeder 3; 0 for none. Default: 30.")
  private double tripIntervalSeconds = 30;

  @Option(
      names = "--event-buffer",
      paramLabel = "MODE",
      description =
          "Who gets unacknowledged events again: shared (the next connection), per-gateway (a queue"
              + " for each of two ports), late-replay (the next connection, once the old one has"
              + " closed) or none. Default: ${DEFAULT-VALUE}.")
  private String eventBuffer = "shared";

  @Option(
      names = "--time-tags",
      paramLabel = "MODE",
      description =
          "The time tags of reports: exact, coarse (30 s), double (each report without one, then"
              + " with one) or none. Default: ${DEFAULT-VALUE}.")
  private String timeTags = "exact";

  @Option(
      names = "--confirmations",
      paramLabel = "MODE",
      description =
          "single, repeated (copies of earlier ones) or event-queue (buffered like events)."
              + " Default: ${DEFAULT-VALUE}.")
  private String confirmations = "single";

  @Option(
      names = "--deviation",
      split = ",",
      paramLabel = "NAME",
      description =
          "buffered-scans, queued-responses, unmirrored-time-tag, no-terminations or"
              + " one-connection; paced-events and events-first violate the gateway's assumptions.")
  private List<String> deviations = new ArrayList<>();

  @Option(
      names = {"-k", "--k"},
      paramLabel = "N",
      description = "Sent frames that may be unacknowledged. Default: ${DEFAULT-VALUE}.")
  private int sendWindow = OutstationVariant.DEFAULT.sendWindow();

  @Override
  public Integer call() throws IOException {
    OutstationVariant variant = parseVariant();
    long tripIntervalMillis =
        tripIntervalSeconds == 0
            ? 0
            : Values.parseSeconds("--trip-interval", tripIntervalSeconds, MAX_TRIP_INTERVAL_SECONDS)
                .toMillis();
    Consumer<String> log = line -> spec.commandLine().getErr().println(Instant.now() + " " + line);
    DemoSubstation substation =
        new DemoSubstation(commonAddress, variant, tripIntervalMillis, new Random(), log);
    InetSocketAddress parsed = ListenAddress.parseAddress(listenAddress.strip(), DEFAULT_PORT);
    List<InetAddress> hosts = HostAddresses.listLocal(parsed.getHostString());
    try (OutstationServer server =
        OutstationServer.open(substation.getOutstation(), hosts, parsed.getPort())) {
      if (!hosts.stream().allMatch(InetAddress::isLoopbackAddress)) {
        log.accept("warning: IEC 104 has no authentication, and --listen is not on loopback");
      }
      printInstructions(variant, server.getAddresses());
      log.accept("waiting for a gateway");
      server.serveConnections(substation::advanceTime);
    }
    return 0;
  }

  private OutstationVariant parseVariant() {
    return new OutstationVariant(
        Values.parseEnum("--event-buffer", eventBuffer, EventBuffer.values()),
        Values.parseEnum("--time-tags", timeTags, TimeTags.values()),
        Values.parseEnum("--confirmations", confirmations, Confirmations.values()),
        sendWindow,
        deviations.stream()
            .map(name -> Values.parseEnum("--deviation", name, Deviation.values()))
            .collect(Collectors.toSet()));
  }

  private void printInstructions(OutstationVariant variant, List<InetSocketAddress> addresses) {
    PrintWriter output = spec.commandLine().getOut();
    output.println(DemoSubstation.POINT_LIST);
    output.println("Start a cell, and once it is ready a gateway, each in its own terminal:");
    output.println("  gridcast dev --dir /tmp/grid");
    for (InetSocketAddress address : addresses) {
      output.printf(
          "  gridcast gateway %s --outstation %s %s%n",
          CLIENT_OPTIONS,
          ListenAddress.toUri(address, "").getRawAuthority(),
          String.join(" ", listGatewayOptions(variant)));
    }
    output.printf(
        """
        Read the points, open breaker 1, and follow the alarms:
          gridcast read %1$s
          gridcast command %1$s 2001 off --type double --wait
          gridcast watch --dir /tmp/grid --stream alarms --from oldest
        """,
        CLIENT_OPTIONS);
  }

  /** Returns the options under which the results of commands to {@code variant} are definite. */
  private List<String> listGatewayOptions(OutstationVariant variant) {
    List<String> options = new ArrayList<>(List.of("--alarm " + DemoSubstation.ALARM_ADDRESSES));
    if (!variant.hasDeviation(Deviation.UNMIRRORED_TIME_TAG)) {
      options.add("--time-tagged-commands");
    } else if (variant.confirmations() == Confirmations.SINGLE) {
      options.add("--allow-late-commands --confirmations single");
    } else {
      options.add("--allow-late-commands --confirmations may-repeat");
      options.add("--feedback " + String.join(",", DemoSubstation.listFeedbackPairs()));
    }
    if (commonAddress != 1) {
      options.add("--common-address " + commonAddress);
    }
    if (sendWindow != OutstationVariant.DEFAULT.sendWindow()) {
      options.add("--w " + Math.max(1, 2 * sendWindow / 3));
    }
    return options;
  }
}
