package io.gridcast.cli.grid;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.cli.csv.CommonAddressConverter;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.GroupClient;
import io.gridcast.gateway.GatewaySettings;
import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.CommandEncoder;
import io.gridcast.gateway.iec104.CommonAddresses;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.gateway.process.DirectorySpool;
import io.gridcast.grid.client.GridClient;
import io.gridcast.json.Values;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Runs the IEC 60870-5-104 gateway. */
@CommandLine.Command(
    name = "gateway",
    description =
        "Connect an IEC 60870-5-104 outstation to its substation's group, until interrupted.")
public final class GatewayCommand extends GridSubcommand {
  private static final int DEFAULT_PORT = 2404;
  private static final double MAX_TIMER_SECONDS = 172_800;
  private static final Pattern ENDPOINT =
      Pattern.compile("(\\[[0-9A-Za-z:.%]+\\]|[\\w.-]+)(?::([0-9]{1,5}))?");
  private static final Pattern ADDRESS_RANGE = Pattern.compile("([0-9]{1,8})(?:-([0-9]{1,8}))?");

  @Option(
      names = "--outstation",
      required = true,
      paramLabel = "HOST[:PORT]",
      description = "The outstation's address. The default port is 2404.")
  private String outstation = "";

  @Option(
      names = "--common-address",
      paramLabel = "N[+OFFSET],...",
      converter = CommonAddressConverter.class,
      description =
          "The outstation's common addresses of ASDU, as in 12,13+100000. A point's number is its IOA plus the offset. Default: ${DEFAULT-VALUE}.")
  private CommonAddresses commonAddresses = CommonAddresses.ofAddress(1);

  @Option(
      names = "--alarm",
      split = ",",
      paramLabel = "FIRST[-LAST]",
      description = "Object addresses whose changes raise an alarm.")
  private List<String> alarmRanges = new ArrayList<>();

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of the outstation's time tags. Default: ${DEFAULT-VALUE}.")
  private ZoneId zone = ZoneId.of("UTC");

  @Option(
      names = "--set-point-format",
      paramLabel = "FORMAT",
      description = "float, scaled or normalized. Default: ${DEFAULT-VALUE}.")
  private String setPointFormat = "float";

  @CommandLine.Mixin
  private final GatewayCommandOptions commandOptions = new GatewayCommandOptions();

  @Option(
      names = "--spool",
      paramLabel = "DIRECTORY",
      description =
          "Where uncommitted frames and sent commands are kept. Default: D/spool with --dir, or else ~/.local/state/gridcast/spool.")
  private @Nullable Path spoolDirectory;

  @Option(
      names = "--interrogation-interval",
      paramLabel = "SECONDS",
      description =
          "Between station interrogations; 0 for no periodic ones. Default: ${DEFAULT-VALUE}.")
  private double interrogationSeconds = 900;

  @Option(
      names = "--counter-interval",
      paramLabel = "SECONDS",
      description = "Between counter interrogations, which read without a freeze. Default: none.")
  private double counterSeconds;

  @Option(
      names = "--clock-interval",
      paramLabel = "SECONDS",
      description = "Between settings of the outstation's clock to this machine's. Default: none.")
  private double clockSeconds;

  @Option(
      names = "--t0",
      paramLabel = "SECONDS",
      description = "Connection timeout. Default: ${DEFAULT-VALUE}.")
  private double t0Seconds = (double) LinkParameters.DEFAULT.connectTimeout().toSeconds();

  @Option(
      names = "--t1",
      paramLabel = "SECONDS",
      description = "Timeout for the acknowledgement of a sent frame. Default: ${DEFAULT-VALUE}.")
  private double t1Seconds = (double) LinkParameters.DEFAULT.acknowledgementTimeout().toSeconds();

  @Option(
      names = "--t2",
      paramLabel = "SECONDS",
      description = "Delay of an acknowledgement that is logged. Default: ${DEFAULT-VALUE}.")
  private double t2Seconds = (double) LinkParameters.DEFAULT.acknowledgementDelay().toSeconds();

  @Option(
      names = "--t3",
      paramLabel = "SECONDS",
      description = "Idle time before a test frame. Default: ${DEFAULT-VALUE}.")
  private double t3Seconds = (double) LinkParameters.DEFAULT.idleTimeout().toSeconds();

  @Option(
      names = {"-k", "--k"},
      paramLabel = "N",
      description = "Sent frames that may be unacknowledged. Default: ${DEFAULT-VALUE}.")
  private int sendWindow = LinkParameters.DEFAULT.sendWindow();

  @Option(
      names = {"-w", "--w"},
      paramLabel = "N",
      description =
          "Unacknowledged frames that count as a full window; at most 2/3 of the outstation's k. Default: ${DEFAULT-VALUE}.")
  private int receiveWindow = LinkParameters.DEFAULT.receiveWindow();

  @Override
  public Integer call() throws ExecutionException, InterruptedException, IOException {
    parseSettings();
    try (Connection connection = client.connectAsNamedClient()) {
      requireSubstation(connection.getGroupClient().getClientId());
      Consumer<String> log =
          line -> spec.commandLine().getErr().println(Instant.now() + " " + line);
      createRunner(connection.getGroupClient(), connection.getAccess(), log).runUntilStopped();
      return 0;
    }
  }

  ClientBundle loadSubstationBundle() throws IOException {
    ClientBundle bundle = client.loadNamedBundle();
    requireSubstation(bundle.getClient());
    return bundle;
  }

  GatewayRunner createRunner(GroupClient group, GroupAccess access, Consumer<String> log)
      throws IOException {
    return new GatewayRunner(
        parseSettings(),
        new GridClient(group, client.getSendOptions()),
        openSpool(access.getDeploymentId() + "-" + group.getClientId(), log),
        log);
  }

  private static void requireSubstation(ClientId clientId) {
    if (clientId.role() != Role.SUBSTATION) {
      throw new IllegalArgumentException("a gateway runs as a substation, not as " + clientId);
    }
  }

  /**
   * Each substation of each deployment has a subdirectory, so that no record reaches another's
   * group.
   */
  private DirectorySpool openSpool(String name, Consumer<String> log) throws IOException {
    Path stateDirectory =
        Objects.requireNonNullElse(
            client.getDirectory(),
            Path.of(System.getProperty("user.home"), ".local/state/gridcast"));
    Path directory =
        Objects.requireNonNullElse(spoolDirectory, stateDirectory.resolve("spool")).resolve(name);
    try {
      return new DirectorySpool(directory, log);
    } catch (IOException e) {
      throw new IOException(
          "cannot create the spool in directory="
              + directory
              + " ("
              + e
              + "); choose another with --spool",
          e);
    }
  }

  GatewaySettings parseSettings() {
    if (clockSeconds != 0 && !commandOptions.allowsLateCommands()) {
      throw new IllegalArgumentException(
          "--clock-interval needs --allow-late-commands: a delayed synchronization sets the outstation's clock back, so that it accepts expired time tags");
    }
    CommandEncoder.SetPointFormat format =
        Values.parseEnum(
            "--set-point-format", setPointFormat, CommandEncoder.SetPointFormat.values());
    return new GatewaySettings(
        parseEndpoint(),
        new LinkParameters(
            parseTimer("--t0", t0Seconds),
            parseTimer("--t1", t1Seconds),
            parseTimer("--t2", t2Seconds),
            parseTimer("--t3", t3Seconds),
            sendWindow,
            receiveWindow),
        new CommandEncoder(commonAddresses, format, commandOptions.hasTimeTags(), zone),
        parseAlarmAddresses(),
        parseInterval("--interrogation-interval", interrogationSeconds),
        commandOptions.parseSettings(),
        parseInterval("--counter-interval", counterSeconds),
        parseInterval("--clock-interval", clockSeconds));
  }

  private static Duration parseInterval(String option, double seconds) {
    return seconds == 0 ? Duration.ZERO : parseTimer(option, seconds);
  }

  private InetSocketAddress parseEndpoint() {
    Matcher matcher = ENDPOINT.matcher(Values.cleanText(outstation));
    if (matcher.matches()) {
      int port = matcher.group(2) == null ? DEFAULT_PORT : Integer.parseInt(matcher.group(2));
      if (port >= 1 && port <= Inventory.MAX_PORT) {
        return InetSocketAddress.createUnresolved(matcher.group(1), port);
      }
    }
    throw new IllegalArgumentException(
        "--outstation="
            + Values.quoteText(outstation)
            + " is not HOST, HOST:PORT or [IPV6]:PORT with a port in 1..65535");
  }

  private BitSet parseAlarmAddresses() {
    BitSet addresses = new BitSet();
    for (String range : alarmRanges) {
      Matcher matcher = ADDRESS_RANGE.matcher(Values.cleanText(range));
      int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
      int last = first < 0 || matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
      if (first < 0 || last < first || last > Asdu.MAX_OBJECT_ADDRESS) {
        throw new IllegalArgumentException(
            "--alarm="
                + Values.quoteText(range)
                + " is not an address or an ascending range in 0.."
                + Asdu.MAX_OBJECT_ADDRESS);
      }
      addresses.set(first, last + 1);
    }
    return addresses;
  }

  static Duration parseTimer(String option, double seconds) {
    return Values.parseSeconds(option, seconds, MAX_TIMER_SECONDS);
  }
}
