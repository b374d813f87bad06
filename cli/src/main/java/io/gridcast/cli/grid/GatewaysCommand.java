package io.gridcast.cli.grid;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.GroupClient;
import io.gridcast.gateway.iec104.CommonAddresses;
import io.gridcast.json.Values;
import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.monitoring.http.ReadOnlyServer;
import io.gridcast.monitoring.metrics.GatewayMetrics;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.TomlSection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs many gateways in one process. Each has its own thread, spool and connections. */
@CommandLine.Command(
    name = "gateways",
    description = {
      "Run a gateway for each [[gateway]] table of a TOML file, until interrupted.",
      "Its keys are the options of `gateway`, with _ for -. Keys above the first table are defaults."
    })
public final class GatewaysCommand implements Callable<Integer> {
  private static final int MAX_GATEWAY_COUNT = 1000;
  private static final int DEFAULT_METRICS_PORT = 7391;
  private static final int IO_THREAD_COUNT = 2;
  private static final long RESTART_DELAY_SECONDS = 10;

  @Spec private CommandLine.Model.CommandSpec spec = CommandLine.Model.CommandSpec.create();

  @Parameters(paramLabel = "FILE", description = "The configuration.")
  private Path file = Path.of("");

  @Option(
      names = "--metrics",
      paramLabel = "HOST[:PORT]",
      description = "Serve /metrics here. The default port is " + DEFAULT_METRICS_PORT + ".")
  private @Nullable String metricsAddress;

  /** One table of the file, and the state of its gateway. */
  private final class Entry {
    private final GatewayCommand options;
    private final int substation;
    private final AtomicLong failureCount = new AtomicLong();
    private volatile @Nullable GatewayRunner runner;

    Entry(GatewayCommand options, int substation) {
      this.options = options;
      this.substation = substation;
    }

    /** Each attempt reads the bundle again, so a revoked one can be replaced meanwhile. */
    void runWithRestarts(ClientRuntime runtime) {
      try {
        while (!tryRun(runtime)) {
          TimeUnit.SECONDS.sleep(RESTART_DELAY_SECONDS);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    private boolean tryRun(ClientRuntime runtime) throws InterruptedException {
      try {
        ClientBundle bundle = options.loadSubstationBundle();
        if (bundle.getClient().index() != substation) {
          throw new IllegalArgumentException("its bundle is now for " + bundle.getClient());
        }
        GroupAccess access = bundle.groups().get(0);
        try (GroupClient group = runtime.connect(bundle, access.getGroup())) {
          GatewayRunner started = options.createRunner(group, access, this::writeLog);
          runner = started;
          started.runUntilStopped();
          return true;
        }
      } catch (ExecutionException | IOException | RuntimeException e) {
        Throwable cause =
            e instanceof ExecutionException ? Objects.requireNonNullElse(e.getCause(), e) : e;
        failureCount.incrementAndGet();
        writeLog(
            "has failed, and restarts in " + RESTART_DELAY_SECONDS + " s: " + cause.getMessage());
        return false;
      } finally {
        runner = null;
      }
    }

    private GatewayMetrics.Sample getSample() {
      GatewayRunner current = runner;
      return new GatewayMetrics.Sample(
          substation,
          current != null && current.isOutstationConnected(),
          current != null && current.isGroupConnected(),
          failureCount.get());
    }

    private void writeLog(String line) {
      spec.commandLine().getErr().println(Instant.now() + " substation-" + substation + " " + line);
    }
  }

  @Override
  @SuppressWarnings("try") // The server only runs.
  public Integer call() throws IOException, InterruptedException {
    List<Entry> entries = readEntries();
    List<Thread> threads = new ArrayList<>();
    try (ClientRuntime runtime = ClientRuntime.start(IO_THREAD_COUNT);
        ReadOnlyServer server = startMetrics(entries)) {
      try {
        for (Entry entry : entries) {
          Thread thread =
              new Thread(() -> entry.runWithRestarts(runtime), "gateway-" + entry.substation);
          threads.add(thread);
          thread.start();
        }
        for (Thread thread : threads) {
          thread.join();
        }
      } finally {
        threads.forEach(Thread::interrupt);
      }
    }
    return 0;
  }

  private @Nullable ReadOnlyServer startMetrics(List<Entry> entries) throws IOException {
    return metricsAddress == null
        ? null
        : ReadOnlyServer.start(
            ListenAddress.parseAddress(metricsAddress, DEFAULT_METRICS_PORT),
            List.of(),
            Map.of(
                "/metrics",
                GatewayMetrics.createResource(
                    () -> entries.stream().map(Entry::getSample).toList())));
  }

  /** Checks every table and bundle before any gateway starts. */
  private List<Entry> readEntries() {
    List<Map<String, String>> tables = TomlSection.read(file, this::readTables);
    if (tables.isEmpty() || tables.size() > MAX_GATEWAY_COUNT) {
      throw new ConfigurationException(
          file
              + ": it has "
              + tables.size()
              + " [[gateway]] tables; expected 1 to "
              + MAX_GATEWAY_COUNT);
    }
    Map<Integer, Entry> entries = new LinkedHashMap<>();
    for (Map<String, String> table : tables) {
      try {
        GatewayCommand options = new GatewayCommand();
        new CommandLine(options)
            .parseArgs(
                table.values().stream()
                    .filter(argument -> !argument.isEmpty())
                    .toArray(String[]::new));
        options.parseSettings();
        ClientId client = options.loadSubstationBundle().getClient();
        if (entries.putIfAbsent(client.index(), new Entry(options, client.index())) != null) {
          throw new IllegalArgumentException(
              client + " is repeated; run a standby in another process");
        }
      } catch (IOException | RuntimeException e) {
        throw new ConfigurationException(
            file + ": [[gateway]] table " + (entries.size() + 1) + ": " + e.getMessage());
      }
    }
    return List.copyOf(entries.values());
  }

  private List<Map<String, String>> readTables(TomlSection root) {
    List<CommandLine.Model.OptionSpec> options =
        new CommandLine(new GatewayCommand()).getCommandSpec().options();
    Map<String, String> defaults = readArguments(root, options);
    List<Map<String, String>> tables = new ArrayList<>();
    for (TomlSection section : root.getSections("gateway")) {
      Map<String, String> arguments = new LinkedHashMap<>(defaults);
      arguments.putAll(readArguments(section, options));
      tables.add(arguments);
    }
    return tables;
  }

  /** Returns each key's argument, which is empty if the key switches its option off. */
  private Map<String, String> readArguments(
      TomlSection section, List<CommandLine.Model.OptionSpec> options) {
    Map<String, String> arguments = new LinkedHashMap<>();
    for (CommandLine.Model.OptionSpec option : options) {
      String name = option.longestName();
      String key = name.substring(2).replace('-', '_');
      if (!section.hasKey(key)) {
        continue;
      }
      if (option.type() == boolean.class) {
        arguments.put(key, section.getBoolean(key, false) ? name : "");
      } else {
        String value = readValue(section, key, option.type());
        arguments.put(key, value.isEmpty() ? "" : name + "=" + value);
      }
    }
    return arguments;
  }

  private String readValue(TomlSection section, String key, Class<?> type) {
    if (type == int.class
        || type == Integer.class
        || (type == CommonAddresses.class && !section.isString(key))) {
      return Integer.toString(section.getInt(key, 0, Integer.MAX_VALUE));
    } else if (type == double.class) {
      return Values.formatNumber(section.getDouble(key, 0, Integer.MAX_VALUE));
    } else if (type == Path.class) {
      return file.resolveSibling(section.getString(key)).toString();
    }
    return type == List.class && !section.isString(key)
        ? String.join(",", section.getStringList(key))
        : section.getString(key);
  }
}
