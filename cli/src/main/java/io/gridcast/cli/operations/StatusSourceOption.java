package io.gridcast.cli.operations;

import io.gridcast.monitoring.source.RemoteHosts;
import io.gridcast.monitoring.source.StatusCache;
import io.gridcast.monitoring.source.StatusSource;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.InventoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the hosts of {@code status} and {@code dashboard}, as a mixin. */
final class StatusSourceOption {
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

  StatusSource openSource() throws IOException, InterruptedException {
    if (directory != null && inventoryFile == null && endpoints.isEmpty()) {
      return new StatusCache(Deployment.openHostBundles(directory));
    }
    if (directory != null || inventoryFile == null) {
      throw new IllegalArgumentException(
          "expected either --dir, or --inventory with optional --endpoint");
    }
    RemoteHosts hosts = RemoteHosts.start(InventoryFile.read(inventoryFile), endpoints);
    hosts.waitForRecentAnswers();
    return hosts;
  }
}
