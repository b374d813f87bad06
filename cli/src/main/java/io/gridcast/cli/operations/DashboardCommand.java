package io.gridcast.cli.operations;

import io.gridcast.monitoring.dashboard.Dashboard;
import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.monitoring.http.ReadOnlyServer;
import io.gridcast.monitoring.source.StatusSource;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Serves the dashboard in the foreground. */
@Command(
    name = "dashboard",
    description = "Serve a read-only web page of all groups, and print its URL.")
public final class DashboardCommand extends OperatorCommand {
  private static final int DEFAULT_PORT = 7380;
  private static final long POLL_INTERVAL_MILLIS = 1000;

  @Mixin private StatusSourceOption hosts = new StatusSourceOption();

  @Option(
      names = "--listen",
      paramLabel = "HOST[:PORT]",
      description = "Where to serve the page. Default: 127.0.0.1:" + DEFAULT_PORT + ".")
  private String listenAddress = "127.0.0.1";

  @Option(
      names = "--allow-host",
      paramLabel = "NAME",
      description = "Another DNS name by which browsers reach the page. Repeatable.")
  private List<String> allowedHosts = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address = ListenAddress.parseAddress(listenAddress, DEFAULT_PORT);
    try (StatusSource source = hosts.openSource()) {
      return serveDashboard(address, source);
    }
  }

  private int serveDashboard(InetSocketAddress address, StatusSource statusSource)
      throws IOException, InterruptedException {
    Dashboard dashboard = new Dashboard(statusSource);
    try (ReadOnlyServer server =
        ReadOnlyServer.start(address, allowedHosts, dashboard.createResources())) {
      if (!server.getAddress().getAddress().isLoopbackAddress()) {
        printNote(
            "warning: the page has no authentication, and --listen is not a loopback address");
      }
      printLine(ListenAddress.toUri(server.getAddress(), "/").toString());
      while (true) {
        dashboard.pollStatus();
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
  }
}
