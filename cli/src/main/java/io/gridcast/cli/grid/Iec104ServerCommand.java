package io.gridcast.cli.grid;

import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.gateway.process.AddressRange;
import io.gridcast.gateway.process.Iec104Server;
import io.gridcast.gateway.server.ServerSettings;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.message.Command;
import io.gridcast.json.Values;
import io.gridcast.monitoring.http.ListenAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Runs the IEC 60870-5-104 server. */
@CommandLine.Command(
    name = "iec104-server",
    description = {
      "Offer a console's substations to an IEC 60870-5-104 master, until interrupted.",
      "Each substation with a point list is one common address. It prints `ready` once it accepts."
    })
public final class Iec104ServerCommand extends GridSubcommand {
  private static final int DEFAULT_PORT = 2404;
  private static final Pattern ADDRESS_PAIR = Pattern.compile("([0-9]{1,9})\\s*=\\s*([0-9]{1,9})");

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS[:PORT]",
      description = "Port 0 selects a free one. Default: ${DEFAULT-VALUE}.")
  private String listen = "127.0.0.1:" + DEFAULT_PORT;

  @Option(
      names = "--allow",
      split = ",",
      paramLabel = "ADDRESS[/PREFIX]",
      description = "The masters' IP addresses. Required unless --listen is a loopback address.")
  private List<String> allowedRanges = new ArrayList<>();

  @Option(
      names = "--enable-commands",
      description = "Pass the masters' commands to the substations. Otherwise they are refused.")
  private boolean allowsCommands;

  @Option(
      names = "--common-address",
      split = ",",
      paramLabel = "SUBSTATION=N",
      description = "A substation's common address. Default: its number.")
  private List<String> addressPairs = new ArrayList<>();

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of the masters' time tags. Default: ${DEFAULT-VALUE}.")
  private ZoneId zone = ZoneId.of("UTC");

  @Option(
      names = "--expiry",
      paramLabel = "SECONDS",
      description =
          "How long a command stays valid after its time tag or its arrival. Default: ${DEFAULT-VALUE}.")
  private double expirySeconds = Command.DEFAULT_LIFETIME_MILLIS / 1000.0;

  @Option(
      names = "--select-timeout",
      paramLabel = "SECONDS",
      description = "How long a selection stays valid. Default: ${DEFAULT-VALUE}.")
  private double selectSeconds = 30;

  @Option(
      names = "--t1",
      paramLabel = "SECONDS",
      description =
          "Timeout for a frame's acknowledgement, and for a value in a master's queue. Default: ${DEFAULT-VALUE}.")
  private double t1Seconds = (double) LinkParameters.DEFAULT.acknowledgementTimeout().toSeconds();

  @Option(
      names = "--t3",
      paramLabel = "SECONDS",
      description = "Idle time before a test frame. Default: ${DEFAULT-VALUE}.")
  private double t3Seconds = (double) LinkParameters.DEFAULT.idleTimeout().toSeconds();

  @Option(
      names = {"-k", "--k"},
      paramLabel = "N",
      description =
          "Sent frames that may be unacknowledged; more than the master's w. Default: ${DEFAULT-VALUE}.")
  private int sendWindow = LinkParameters.DEFAULT.sendWindow();

  @Override
  public Integer call() throws IOException {
    ServerSettings settings = parseSettings();
    InetSocketAddress address = ListenAddress.parseAddress(listen, DEFAULT_PORT);
    List<AddressRange> ranges =
        allowedRanges.stream().map(text -> AddressRange.parse(Values.cleanText(text))).toList();
    List<InetAddress> hosts = ListenAddress.listLocalAddresses(address);
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("--listen=" + listen + " names an unknown host");
    }
    if (ranges.isEmpty() && !hosts.stream().allMatch(InetAddress::isLoopbackAddress)) {
      throw new IllegalArgumentException(
          "missing option: --allow ADDRESS. IEC 104 has no authentication, and --listen="
              + listen
              + " is not a loopback address");
    }
    ClientBundle bundle = client.loadNamedBundle();
    if (bundle.getClient().role() != Role.CONSOLE || client.hasTarget(bundle)) {
      throw new IllegalArgumentException(
          "iec104-server offers all groups of a console, so it needs a console's bundle, and takes no --group or --substation");
    }
    Consumer<String> log =
        line -> spec.commandLine().getErr().println(Instant.now() + " " + Values.formatText(line));
    try (Iec104Server server = Iec104Server.open(hosts, address.getPort(), ranges);
        ClientRuntime runtime = ClientRuntime.start(FleetPrinter.IO_THREAD_COUNT);
        FleetClient fleet = new FleetClient(runtime, bundle, client.getSendOptions())) {
      ListPrinter.printMissingGroups(this, "the server", bundle, fleet.listMissingGroups());
      server.serveMasters(
          fleet,
          settings,
          log,
          stationCount -> {
            log.accept(
                "serving %d common addresses at %s:%d, %s commands"
                    .formatted(
                        stationCount,
                        address.getHostString(),
                        server.getPort(),
                        allowsCommands ? "with" : "without"));
            getOutput().println("ready");
          });
    }
    return 0;
  }

  private ServerSettings parseSettings() {
    LinkParameters defaults = LinkParameters.DEFAULT;
    Duration t1 = GatewayCommand.parseTimer("--t1", t1Seconds);
    double maxLifetimeSeconds = Command.MAX_LIFETIME_MILLIS / 1000.0;
    return new ServerSettings(
        new LinkParameters(
            defaults.connectTimeout(),
            t1,
            t1.dividedBy(2), // Each frame is acknowledged at once, so t2 and w have no effect.
            GatewayCommand.parseTimer("--t3", t3Seconds),
            sendWindow,
            defaults.receiveWindow()),
        zone,
        parseCommonAddresses(),
        allowsCommands,
        Values.parseSeconds("--expiry", expirySeconds, maxLifetimeSeconds),
        Values.parseSeconds("--select-timeout", selectSeconds, maxLifetimeSeconds));
  }

  private Map<Integer, Integer> parseCommonAddresses() {
    Map<Integer, Integer> addresses = new HashMap<>();
    for (String pair : addressPairs) {
      Matcher matcher = ADDRESS_PAIR.matcher(Values.cleanText(pair));
      if (!matcher.matches()
          || addresses.put(Integer.valueOf(matcher.group(1)), Integer.valueOf(matcher.group(2)))
              != null) {
        throw new IllegalArgumentException(
            "--common-address="
                + Values.quoteText(pair)
                + " is not SUBSTATION=N, such as 12=1012, or repeats its substation");
      }
    }
    return addresses;
  }
}
