package com.example.permits;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.RejectedException;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the packaged jar on a local cell of 7 replicas and 7 wormholes. */
class PermitsIT {
  @Test
  @Timeout(240)
  void grantsPermitToOneConsoleAtATime(@TempDir Path directory) throws Exception {
    Inventory inventory =
        Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    Deployment deployment =
        Deployment.createDevelopment(
            directory.resolve("cell"), inventory, Path.of("target/permits.jar"));
    List<String> logLines = new CopyOnWriteArrayList<>();
    try (LocalCell cell =
            LocalCell.start(
                deployment, LaunchOptions.DEFAULT.withLog(logLines::add), Isolation.createLocal());
        ClientRuntime runtime = ClientRuntime.start()) {
      cell.waitUntilReady(Duration.ofMinutes(2));
      assertEquals(List.of(), logLines.stream().filter(line -> line.contains("training")).toList());
      PermitClient first =
          new PermitClient(runtime, deployment.getClientBundle(ClientId.ofConsole(0)));
      PermitClient second =
          new PermitClient(runtime, deployment.getClientBundle(ClientId.ofConsole(1)));
      BlockingQueue<String> changes = new LinkedBlockingQueue<>();
      second.watchPermits(changes::add);

      assertEquals("bay 12 is held by console-0", first.sendRequest("acquire", "12").get());
      Throwable refusal =
          assertThrows(ExecutionException.class, second.sendRequest("acquire", "12")::get)
              .getCause();
      assertInstanceOf(RejectedException.class, refusal);
      assertEquals("bay 12 is held by console-0", refusal.getMessage());
      assertEquals("bay 12 is free", first.sendRequest("release", "12").get());
      assertEquals("bay 12 is free", second.sendRequest("show", "12").get());

      assertEquals("bay 12 is held by console-0", changes.take());
      assertEquals("bay 12 is free", changes.take());
    }
  }
}
