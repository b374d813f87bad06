package io.gridcast.cli.operations;

import io.gridcast.host.SandboxedServer;
import io.gridcast.host.SandboxedServer.Endpoint;
import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.monitoring.metrics.HostMonitor;
import io.gridcast.monitoring.source.StatusCache;
import io.gridcast.provisioning.bundle.HostBundle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The options of the monitoring endpoints that {@code dev} and {@code start} serve, as a mixin. */
final class MonitorOption {
  private static final long HISTORY_INTERVAL_MILLIS = 2000;

  @Option(
      names = "--monitor-address",
      paramLabel = "HOST[:PORT]",
      description =
          "Where each host serves /metrics and /status. Default: 127.0.0.1, on the host's base port.")
  private String address = "127.0.0.1";

  @Option(
      names = "--allow-host",
      paramLabel = "NAME",
      description = "Another DNS name by which clients reach the endpoints. Repeatable.")
  private List<String> allowedHosts = new ArrayList<>();

  /** Serves until the JVM exits. A port in use is only a warning: it must not keep a host down. */
  void startMonitors(List<HostBundle> hosts, Consumer<String> log) {
    try {
      List<Endpoint> endpoints = new ArrayList<>();
      for (HostBundle host : hosts) {
        endpoints.add(createEndpoint(host, log));
      }
      HostBundle firstHost = hosts.get(0);
      Foreground.closeOnExit(
          SandboxedServer.start(
              firstHost.inventory().isolation(),
              firstHost.getSandboxRoot().resolve("monitor"),
              endpoints,
              log));
    } catch (IOException e) {
      log.accept("warning: serving no metrics: " + e.getMessage());
    }
  }

  private static void recordHistory(HostMonitor monitor, Consumer<String> log) {
    boolean isFailing = false;
    while (true) {
      try {
        Thread.sleep(HISTORY_INTERVAL_MILLIS);
        monitor.recordHistory(System.currentTimeMillis());
        isFailing = false;
      } catch (IOException e) {
        if (!isFailing) {
          log.accept("warning: cannot record the dashboard's history: " + e.getMessage());
        }
        isFailing = true;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  private Endpoint createEndpoint(HostBundle host, Consumer<String> log) throws IOException {
    List<String> hostNames = new ArrayList<>(allowedHosts);
    hostNames.add(host.host().address());
    HostMonitor monitor = new HostMonitor(host, new StatusCache(List.of(host)));
    Thread recorder = new Thread(() -> recordHistory(monitor, log), "gridcast-history");
    recorder.setDaemon(true);
    recorder.start();
    return new Endpoint(
        ListenAddress.parseAddress(address, host.host().basePort()),
        hostNames,
        monitor.getResources(),
        cause ->
            log.accept("warning: host=" + host.host().name() + " serves no metrics: " + cause));
  }
}
