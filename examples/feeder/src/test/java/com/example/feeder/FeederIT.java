package com.example.feeder;

import static com.example.feeder.FeederExtension.BREAKER;
import static com.example.feeder.FeederExtension.FAULT_SIGNAL;
import static com.example.feeder.FeederExtension.UPSTREAM_BREAKER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridcast.cli.GridcastCommand;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.AttackOrder;
import io.gridcast.hostile.HostileReplicaMain;
import io.gridcast.hostile.OrderChannel;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Adds the packaged jar to a running cell, and runs it through a gateway under attack. */
@Timeout(600)
class FeederIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final List<Integer> HOSTILE_SLOTS = List.of(5, 6);
  private static final String POINT_LIST =
      """
      IOA,Name,Type,Scale,Feedback IOA
      501,UPSTREAM,M_DP_TB_1,,
      502,Q1,M_DP_TB_1,,
      503,Q0,M_DP_TB_1,,
      510,FAULT,M_SP_TB_1,,
      2001,UPSTREAM.CMD,C_DC_NA_1,,501
      2002,Q1.CMD,C_DC_NA_1,,502
      2003,Q0.CMD,C_DC_NA_1,,503
      """;

  @TempDir Path directory;
  private LocalCell cell;

  @Test
  void controlsAFeederBesideTwoHostileReplicasAndAcrossARebuild() throws Exception {
    ExecutorService gateway = Executors.newSingleThreadExecutor();
    try (LocalCell started = startCell();
        SimulatedFeeder feeder = new SimulatedFeeder()) {
      cell = started;
      cell.waitUntilReady(TIMEOUT);
      runCommand(0, "publish --substation 0 frequency 50");
      importList(0, POINT_LIST + "100,frequency,M_ME_NC_1,1,");
      gateway.submit(
          () ->
              runCommand(
                  0,
                  "gateway --substation 0 --time-tagged-commands --feedback 2001=501,2002=502,2003=503",
                  "--outstation=127.0.0.1:" + feeder.getPort()));
      try {
        addExtension();
        waitUntil("a settled connection", () -> isReportTopical(feeder));
        startAttack();
        checkInterlock(feeder);
        checkIsolation(feeder);
        checkListChanges(feeder);
        assertTrue(
            cell.getStatus().getAlarms().stream()
                .noneMatch(alarm -> alarm.alarm().type().name().contains("DIVERGED")));
      } finally {
        gateway.shutdownNow();
        assertTrue(gateway.awaitTermination(1, TimeUnit.MINUTES));
      }
    }
  }

  private void addExtension() throws Exception {
    assertTrue(runCommand(2, "call query", "status 0").contains("malformed message"));
    runCommand(0, "image pin", runCommand(0, "image build --application target/feeder.jar"));
    for (int slot = 0; slot < 7; slot++) {
      rebuildSlot(slot);
    }
    cell.waitForStatus(
        status ->
            status
                .groups()
                .get(0)
                .getApplication()
                .equals(status.cells().get(0).rollout().application()),
        TIMEOUT);
    assertEquals("in_service", readStatus());
    assertTrue(runCommand(2, "call query", "status 9999").contains("is not provisioned"));
    assertEquals(
        50, Double.parseDouble(runCommand(0, "read --console 0 --substation 0 frequency")));
  }

  /** Until its connection has settled, the gateway publishes a change as not topical. */
  private boolean isReportTopical(SimulatedFeeder feeder) throws Exception {
    feeder.reportValue(UPSTREAM_BREAKER.position(), SimulatedFeeder.OFF);
    boolean isTopical = !waitForState(501, "off").contains("not_topical");
    feeder.reportValue(UPSTREAM_BREAKER.position(), SimulatedFeeder.ON);
    waitForState(501, "on");
    return isTopical;
  }

  private void checkInterlock(SimulatedFeeder feeder) {
    String refusal = runCommand(2, "command --substation 0 2002 off --type double");
    assertTrue(refusal.endsWith("extension feeder: the breaker is not known to be open"), refusal);
    assertEquals(List.of(), feeder.listExecutedCommands());
  }

  private void checkIsolation(SimulatedFeeder feeder) throws Exception {
    feeder.reportValue(FAULT_SIGNAL, 1);
    waitUntil("the breaker's command", () -> !feeder.listExecutedCommands().isEmpty());
    rebuildSlot(0);
    waitForState(501, "off");
    assertTrue(readStatus().startsWith("breaker_failed"));

    feeder.reportValue(BREAKER.position(), SimulatedFeeder.OFF);
    waitUntil("the isolation", () -> readStatus().startsWith("isolated"));
    assertTrue(
        runCommand(2, "command --substation 0 2002 on --type double").contains("locked out"));

    feeder.reportValue(FAULT_SIGNAL, 0);
    waitForState(510, "off");
    assertEquals("in_service", runCommand(0, "call update", "reset 0"));
    runCommand(0, "command --substation 0 2002 on --type double --wait");
    assertEquals(
        List.of("2003 off", "2001 off", "2002 off", "2002 on"), feeder.listExecutedCommands());
    String history = runCommand(0, "read --console 0 --substation 0 --history");
    assertEquals(
        3,
        history
            .lines()
            .filter(line -> line.matches(".*\"type\":\"command\".*\"extension\":\"feeder\".*"))
            .count(),
        history);
  }

  /** The list is from before the rollout, and the two hostile replicas still attack. */
  private void checkListChanges(SimulatedFeeder feeder) throws IOException {
    List<String> executedCommands = List.copyOf(feeder.listExecutedCommands());
    runCommand(0, "tag set --substation 0 Q1 --reason crew");
    assertTrue(importList(2, POINT_LIST.replace(",,502", ",,")).contains("point=502 is tagged"));
    assertTrue(importList(0, POINT_LIST + "101,frequency,M_ME_NC_1,2,").contains("revision 2"));
    assertEquals(
        100, Double.parseDouble(runCommand(0, "read --console 0 --substation 0 frequency")));
    assertTrue(runCommand(2, "command --substation 0 Q1.CMD off").contains("tagged: crew"));
    assertEquals(executedCommands, feeder.listExecutedCommands());
  }

  private String importList(int expectedExitCode, String text) throws IOException {
    Path file = Files.writeString(directory.resolve("points.csv"), text);
    return runCommand(
        expectedExitCode, "point import --substation 0 --timeout 60", file.toString());
  }

  private LocalCell startCell() throws Exception {
    Inventory inventory =
        Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    Deployment deployment =
        Deployment.createDevelopment(
            directory.resolve("cell"),
            inventory.withClients(1, 1, 1).withRecovery(inventory.recovery().withInterval(0)),
            null);
    LaunchOptions options =
        LaunchOptions.DEFAULT.withMainClasses(
            LaunchOptions.DEFAULT.wormholeMainClass(),
            HostileReplicaMain.class.getName(),
            HostileReplicaMain.class,
            GridUpdate.class);
    return LocalCell.start(deployment, options, Isolation.createLocal());
  }

  private void startAttack() throws Exception {
    List<Attack> attacks =
        Stream.of(AttackKind.LIE, AttackKind.EQUIVOCATE, AttackKind.FALSE_ACK)
            .map(Attack::createDefault)
            .toList();
    for (int slot : HOSTILE_SLOTS) {
      ReplicaReport replica = getReplica(slot);
      long incarnation = replica.committed().incarnation();
      OrderChannel.writeOrder(
          replica.dataDirectory(),
          new AttackOrder(incarnation, attacks, false, HOSTILE_SLOTS, 100, 1));
      waitUntil(
          "a lie of slot=" + slot,
          () -> {
            assertEquals("in_service", readStatus());
            return OrderChannel.readReport(replica.dataDirectory())
                .filter(report -> report.actionCounts().getOrDefault(AttackKind.LIE, 0L) > 0)
                .isPresent();
          });
    }
  }

  private void rebuildSlot(int slot) throws Exception {
    long rebuildCount = getReplica(slot).committed().rebuildCount();
    cell.getHosts().get(slot).getAdminClient().orderRebuild(0, slot, true);
    waitUntil("the rebuild of slot=" + slot, () -> getReplica(slot).isRebuiltSince(rebuildCount));
  }

  private ReplicaReport getReplica(int slot) throws IOException {
    return cell.getStatus().groups().get(0).replicas().get(slot);
  }

  private String readStatus() {
    return runCommand(0, "call query --timeout 60", "status 0");
  }

  private String waitForState(int point, String state) throws Exception {
    Callable<String> reader =
        () -> runCommand(0, "read --console 0 --substation 0 --timeout 60 --json " + point);
    waitUntil(
        "point=" + point + " " + state,
        () -> reader.call().contains("\"state\":\"" + state + "\""));
    return reader.call();
  }

  /** Returns the output, or the errors of a command that fails. */
  private String runCommand(int expectedExitCode, String words, String... extraArguments) {
    String[] arguments =
        Stream.of(
                words.split(" "),
                extraArguments,
                new String[] {"--dir=" + directory.resolve("cell")})
            .flatMap(Arrays::stream)
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        GridcastCommand.createCommandLine(arguments)
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errors, true))
            .execute(arguments);
    assertEquals(expectedExitCode, exitCode, words + ": " + output + errors);
    return (exitCode == 0 ? output : errors).toString().strip();
  }

  private static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertTrue(deadlineNanos - System.nanoTime() > 0, "timeout before " + description);
      Thread.sleep(100);
    }
  }
}
