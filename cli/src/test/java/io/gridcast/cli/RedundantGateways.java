package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.host.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Substation 1, with a point list, an outstation, two gateways and {@link InterlockExtension}. */
final class RedundantGateways implements AutoCloseable {
  private static final String POINT_LIST = "IOA,Name,Type\n501,Q0,31\n2001,Q0.CMD,46\n";

  private final Installation gridcast;
  private final Path fleet;
  private final List<Run> runs = new ArrayList<>();
  private Run outstation;
  private Run active;

  RedundantGateways(Installation gridcast, Path fleet) {
    this.gridcast = gridcast;
    this.fleet = fleet;
  }

  static Path writeExtension(Path directory) throws IOException {
    return ExtensionJars.writeJar(
        directory.resolve("interlock.jar"),
        InterlockExtension.class,
        "name=interlock\nsubstations=1\nwatch=\"Q0\"\nvalidate=\"Q0.CMD\"");
  }

  void startGateways() throws Exception {
    Files.writeString(gridcast.directory().resolve("points.csv"), POINT_LIST);
    assertThat(startClient("point import points.csv").waitForExit().exitCode()).isZero();
    String address = "127.0.0.1:" + Ports.findFreeRange(1);
    outstation = gridcast.startCommand("outstation", "--trip-interval", 0, "--listen", address);
    runs.add(outstation);
    // With a standing claim, the result of a command at the takeover would be unknown.
    String gateway =
        "gateway --time-tagged-commands --claim-each-command --confirmation-timeout 60 --outstation "
            + address;
    active = startClient(gateway);
    waitForLog(active, "interrogation complete");
    waitForLog(startClient(gateway), "standing by");
  }

  /** Kills the active gateway, and opens the breaker through the standby. */
  void takeOver() throws Exception {
    active.close();
    Outcome outcome = startClient("command Q0.CMD off --expiry 120 --wait").waitForExit();
    assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
    Installation.waitUntil(
        "the position",
        () -> startClient("read Q0 --json").waitForExit().output().contains("\"state\":\"off\""));
  }

  void checkLockout() throws Exception {
    assertThat(startClient("command Q0.CMD on").waitForExit().errors()).contains("locked out");
    assertThat(Files.readAllLines(outstation.errorFile()))
        .filteredOn(line -> line.contains("address=2001"))
        .hasSize(1);
  }

  @Override
  public void close() {
    runs.forEach(Run::close);
  }

  private Run startClient(String command) throws IOException {
    List<Object> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    arguments.addAll(List.of("--dir", fleet, "--substation", 1, "--timeout", 120));
    Run run = gridcast.startCommand(arguments.toArray());
    runs.add(run);
    return run;
  }

  private static void waitForLog(Run run, String text) throws Exception {
    Installation.waitUntil(
        text, () -> !run.process().isAlive() || Files.readString(run.errorFile()).contains(text));
    assertThat(run.errorFile()).content().contains(text);
  }
}
