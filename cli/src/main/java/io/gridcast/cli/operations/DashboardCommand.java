package io.gridcast.cli.operations;

import io.gridcast.monitoring.dashboard.Dashboard;
import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.monitoring.http.ReadOnlyServer;
import io.gridcast.monitoring.source.RemoteHosts;
import io.gridcast.monitoring.source.StatusCache;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.InventoryFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Serves the dashboard in the foreground. */
@Command(
    name = "dashboard",
    description = "Serve a read-only web page of all groups, and print its URL.")
public final class DashboardCommand extends OperatorCommand {
  private static final int DEFAULT_PORT = 7380;
  private static final long POLL_INTERVAL_MILLIS = 1000;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "Show the hosts that run on this machine: the directory of `dev`, or a host's bundle.")
  private @Nullable Path directory;

  @Option(
      names = "--inventory",
      paramLabel = "FILE",
      description = "Show all hosts of an inventory, read from their status endpoints.")
  private @Nullable Path inventoryFile;

  @Option(
      names = "--endpoint",
      paramLabel = "NAME=HOST[:PORT]",
      description =
          "With --inventory: a host's endpoint, if not at its address and base port. Repeatable.")
  private Map<String, String> endpoints = new HashMap<>();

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
    if (directory != null && inventoryFile == null && endpoints.isEmpty()) {
      return serveDashboard(address, new StatusCache(Deployment.openHostBundles(directory)));
    }
    if (directory != null || inventoryFile == null) {
      throw new IllegalArgumentException(
          "expected either --dir, or --inventory with optional --endpoint");
    }
    try (RemoteHosts hosts = RemoteHosts.start(InventoryFile.read(inventoryFile), endpoints)) {
      return serveDashboard(address, hosts);
    }
  }

  private int serveDashboard(InetSocketAddress address, Supplier<DeploymentStatus> statusSource)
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
