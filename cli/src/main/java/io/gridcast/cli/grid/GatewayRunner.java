package io.gridcast.cli.grid;

import io.gridcast.client.GroupClient;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.Subscription;
import io.gridcast.gateway.GatewaySettings;
import io.gridcast.gateway.process.ClientGroupPort;
import io.gridcast.gateway.process.DirectorySpool;
import io.gridcast.gateway.process.Gateway;
import io.gridcast.grid.client.GridClient;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one substation's gateway, and starts it again after a change of the group's history. */
final class GatewayRunner {
  private final GatewaySettings settings;
  private final GroupClient group;
  private final ClientGroupPort port;
  private final DirectorySpool spool;
  private final Consumer<String> log;
  private volatile @Nullable Gateway current;

  GatewayRunner(
      GatewaySettings settings, GridClient grid, DirectorySpool spool, Consumer<String> log) {
    this.settings = settings;
    this.spool = spool;
    this.log = log;
    group = grid.getGroupClient();
    port = new ClientGroupPort(group, grid.getSendOptions());
  }

  boolean isOutstationConnected() {
    Gateway gateway = current;
    return gateway != null && gateway.isConnected();
  }

  boolean isGroupConnected() {
    return group.getStatus().isReady();
  }

  /** Returns once the process is shutting down. */
  void runUntilStopped() throws ExecutionException, InterruptedException, IOException {
    while (true) {
      try {
        runGateway();
        return;
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof HistoryChangedException change)) {
          throw e;
        }
        // Command numbers repeat in the new history, so no queued command may outlive the old one.
        log.accept("restarting: " + change.getMessage());
      }
    }
  }

  private void runGateway() throws ExecutionException, InterruptedException, IOException {
    try (Gateway gateway = Gateway.start(settings, port, spool, log);
        Subscription subscription = port.forwardCommands(gateway::enqueueEvent, log)) {
      current = gateway;
      Thread hook = new Thread(gateway::close, "gateway-shutdown");
      Runtime.getRuntime().addShutdownHook(hook);
      try {
        CompletableFuture.anyOf(gateway.getTermination(), subscription.getTermination()).get();
      } catch (ExecutionException | InterruptedException e) {
        Runtime.getRuntime().removeShutdownHook(hook);
        throw e;
      }
    } finally {
      current = null;
    }
  }
}
