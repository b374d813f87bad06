package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointId;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.protocol.GroupDescriptor;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The fleet view on a shard of 2 groups, under load, beside 2 lying replicas and a rebuild. */
@Timeout(400)
class FleetIT {
  static final SendOptions OPTIONS =
      SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(60)).withTimeout(Duration.ofSeconds(90));
  private static final int REBUILT_SLOT = 0;

  @TempDir Path directory;
  private final ClientRuntime runtime = ClientRuntime.start();
  private LocalCell cell;
  private CountingLoad load;

  @BeforeEach
  void startCell() throws Exception {
    cell = HostileCell.startCell(directory.resolve("cell"), CountingLoad.SUBSTATION_COUNT, 1);
    load = new CountingLoad(runtime, cell.getDeployment());
  }

  @AfterEach
  void stopCell() throws IOException {
    runtime.close();
    cell.close();
  }

  @Test
  void consoleGetsEveryPointAndThenEachOfItsChangesOnce() throws Exception {
    load.startWriting();
    HostileCell.waitForLies(cell);
    checkSnapshotsAcrossRestarts();
    ServeChecks serve = new ServeChecks(directory, load);
    serve.checkHistorianAndCommandAcrossKills();
    checkSingleGroupCursor();
    assertThat(startCommand("call query text").expectExitCode(2).getErrors())
        .contains("pass --group");
    assertThat(
            startCommand("call query text --console 0 --substation 1")
                .expectExitCode(2)
                .getErrors())
        .contains("malformed message");
    checkUnreachableGroup();
    serve.checkOperations();
    checkRevocation();
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(100);
    }
  }

  private void checkSnapshotsAcrossRestarts() throws Exception {
    long rebuildCount = HostileCell.getReplica(cell, REBUILT_SLOT).committed().rebuildCount();
    String watchAll = "watch --groups all --snapshot --cursor " + directory.resolve("all");
    String watchSome =
        "watch --snapshot --substations 1,2 --point 7 --point 1100 --cursor "
            + directory.resolve("some");
    PointFilter filter =
        new PointFilter(List.of(1, 2), List.of(PointId.ofNumber(7), PointId.ofNumber(1100)));
    List<String> allLines = new ArrayList<>();
    List<String> someLines = new ArrayList<>();
    for (int lineCount : List.of(1, 700, 1500)) {
      allLines.addAll(runCommand(watchAll + " --count " + lineCount));
      someLines.addAll(runCommand(watchSome + " --count 1"));
    }
    allLines.addAll(readLinesAroundSigterm(watchAll));
    cell.getHosts().get(REBUILT_SLOT).getAdminClient().orderRebuild(0, REBUILT_SLOT, true);
    try (CommandRun all = startCommand(watchAll);
        CommandRun some = startCommand(watchSome)) {
      waitUntil(
          () ->
              HostileCell.getReplica(cell, REBUILT_SLOT).isRebuiltSince(rebuildCount)
                  && some.getLines().size() > 200);
      load.stopWriting();
      waitUntil(() -> load.checkLines(concatLines(allLines, all), PointFilter.ALL));
      waitUntil(() -> load.checkLines(concatLines(someLines, some), filter));
      waitUntil(
          () ->
              concatLines(allLines, all).stream()
                      .filter(line -> line.contains("snapshot_end"))
                      .count()
                  == 2);
    }
    assertThat(runCommand("read --groups all --json"))
        .hasSize(CountingLoad.SUBSTATION_COUNT * CountingLoad.POINT_COUNT)
        .doesNotHaveDuplicates();
    assertThat(runCommand("read --groups 1 7"))
        .containsExactly("substation-1\t7\t1\tgood", "substation-3\t7\t1\tgood");
  }

  private List<String> readLinesAroundSigterm(String commandLine) throws Exception {
    Process process =
        ServeProcess.createCommand(
                (commandLine + " --timeout 60 --dir " + directory.resolve("cell")).split(" "))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (BufferedReader reader = process.inputReader()) {
      String firstLine = Objects.requireNonNull(reader.readLine());
      process.toHandle().destroy(); // Process.destroy would also close the pipe.
      process.waitFor();
      return Stream.concat(Stream.of(firstLine), reader.lines()).toList();
    } finally {
      process.destroyForcibly();
    }
  }

  private void checkRevocation() throws Exception {
    try (CommandRun watch = startCommand("watch --groups all --stream alarms --from oldest")) {
      waitUntil(() -> !watch.getLines().isEmpty());
      new CommandRun("client revoke --console 0 --dir " + directory.resolve("cell"))
          .expectExitCode(0);
      assertThat(watch.expectExitCode(2).getLines())
          .filteredOn(line -> line.contains("\"type\":\"failure\""))
          .hasSize(2);
    }
  }

  private void checkSingleGroupCursor() throws Exception {
    String watch = "watch --stream alarms --from oldest --cursor " + directory.resolve("alarms");
    for (int substation : List.of(1, 3, 2)) {
      runCommand("publish trip 1 --alarm --substation " + substation);
    }
    assertThat(runCommand(watch + " --group 1 --count 1").get(0)).contains("\"substation\":1");
    assertThat(runCommand(watch + " --groups all --count 2"))
        .satisfiesExactlyInAnyOrder(
            line -> assertThat(line).contains("\"group\":1", "\"substation\":3"),
            line -> assertThat(line).contains("\"group\":0", "\"substation\":2"));
    assertThat(startCommand(watch).expectExitCode(2).getErrors()).contains("needs --groups");
    assertThat(
            startCommand(watch.replace("--stream alarms", "--groups all"))
                .expectExitCode(2)
                .getErrors())
        .contains("stream=ROLE");
  }

  /** Group 0 appears to be in another cell, which is down. */
  private void checkUnreachableGroup() throws Exception {
    ClientBundle bundle = cell.getDeployment().getClientBundle(ClientId.ofConsole(0));
    GroupDescriptor real = bundle.getGroup(0).descriptor();
    InetSocketAddress closedPort =
        InetSocketAddress.createUnresolved("127.0.0.1", Ports.findFreeRange(1));
    GroupDescriptor down =
        new GroupDescriptor(
            0,
            Collections.nCopies(7, closedPort),
            Collections.nCopies(7, real.authorityKey()),
            real.authorityKey());
    Path file = directory.resolve("partial.bundle");
    new ClientBundle(
            bundle.privateKey(),
            2,
            bundle.hedgeDelayNanos(),
            List.of(new GroupAccess(bundle.getGroup(0).credential(), down), bundle.getGroup(1)))
        .write(file);

    try (CommandRun watch =
            new CommandRun(
                "watch --groups all --stream alarms --from oldest --timeout 1 --bundle " + file);
        CommandRun list = new CommandRun("alarm list --timeout 3600 --bundle " + file)) {
      waitUntil(() -> watch.getLines().toString().contains("\"group\":0,\"type\":\"unreachable\""));
      waitUntil(() -> watch.getLines().toString().contains("\"substation\":3"));
      waitUntil(() -> list.getLines().size() == 2);
    }
  }

  private static List<String> concatLines(List<String> earlier, CommandRun run) {
    return Stream.concat(earlier.stream(), run.getLines().stream()).toList();
  }

  private List<String> runCommand(String commandLine) throws Exception {
    return startCommand(commandLine).expectExitCode(0).getLines();
  }

  private CommandRun startCommand(String commandLine) {
    return new CommandRun(
        commandLine + " --timeout 60", "--dir", directory.resolve("cell").toString());
  }
}
