package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrderDuringElectionIT {
  @Test
  void rebuildWaitsUntilTheCellHasACoordinator(@TempDir Path scratch) throws Exception {
    Installation gridcast = Installation.unpack(scratch);
    Path directory = scratch.resolve("cell");
    try (Run dev = gridcast.startCommand("dev", "--dir", directory, "--rebuild-interval", 0)) {
      dev.waitUntilReady();
      List<HostBundle> hosts = Deployment.openHostBundles(directory);
      sendSignal(gridcast, "STOP", hosts.subList(0, 4));
      Installation.waitUntil(
          "the loss of the coordinator",
          () ->
              StatusCollector.collectStatus(hosts).hosts().stream()
                  .noneMatch(HostReport::hasCoordinator));

      try (Run rebuild =
          gridcast.startCommand(
              "rebuild", "--dir", directory, "--group", 0, "--slot", 6, "--wait")) {
        boolean hasExited = rebuild.process().waitFor(5, TimeUnit.SECONDS);
        sendSignal(gridcast, "CONT", hosts.subList(0, 4));

        Outcome outcome = rebuild.waitForExit();
        assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
        assertThat(hasExited).as("an exit without a coordinator").isFalse();
      }
    }
  }

  private static void sendSignal(Installation gridcast, String signal, List<HostBundle> hosts)
      throws Exception {
    for (HostBundle host : hosts) {
      String pid = Files.readString(host.getPidFile()).strip();
      gridcast.runProgram("sh", "-c", "kill -" + signal + " " + pid);
    }
  }
}
