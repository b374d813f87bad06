package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.base.Decoder;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.EventListener;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RevokedException;
import io.gridcast.client.StreamStart;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.host.Ports;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.upgrade.ReleaseFixture;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Opens both groups of each earlier release in one shard, and compares them with what that release
 * printed.
 */
class UpgradeIT {
  @TempDir Path scratch;
  private Installation gridcast;

  @ParameterizedTest
  @EnumSource
  void hostsThatAreUpgradedSeparatelyServeAllData(ReleaseFixture fixture) throws Exception {
    unpackFixture(fixture);
    Deployment.open(scratch.resolve("grid")).writePlacements(1);
    // Only a checkpoint and batches from the other hosts' directories can replace these.
    FileTrees.deleteTree(scratch.resolve("grid/hosts/host-2/state/replicas/group-0"));
    assertThat(upgradeHost(0, 5).errors()).contains("intactLogCount=5");
    // Each release is killed in another phase.
    CommandKiller.killAtRename(
        gridcast, 2 + 3 * fixture.ordinal(), listUpgradeArguments(3, "grid/hosts", 7));
    Set<String> states = new HashSet<>();
    for (Outcome outcome : upgradeAllHosts()) {
      assertThat(outcome.exitCode()).as(outcome.errors()).isZero();
      states.add(outcome.errors().substring(outcome.errors().indexOf("state=")));
    }
    assertThat(states).hasSize(1);
    assertThat(upgradeHost(0, 7).output()).contains("needs no upgrade");
    // As if the upgrade had been killed before its last step.
    Files.delete(scratch.resolve("grid/hosts/host-1/state/wormhole/segment-0"));
    assertThat(upgradeHost(1, 7).errors()).endsWith(states.iterator().next());

    try (Run dev = gridcast.startCommand("dev", "--dir", "grid", "--base-port", findBasePort(2))) {
      dev.waitUntilReady();
      Map<String, List<String>> outputs = new HashMap<>();
      for (int substation = 0; substation < 3; substation++) {
        List<String> points = readExpected("points-" + substation);
        outputs.put(
            "read --json --substation " + substation,
            fixture == ReleaseFixture.V0_1_0 ? markNumberedPointsNotTopical(points) : points);
        outputs.put(
            "read --history --substation " + substation, readExpected("history-" + substation));
      }
      String watch = "watch --console 0 --group 0 --count ";
      outputs.put(watch + readExpected("group").size() + " --from oldest", readExpected("group"));
      outputs.put(watch + "21 --stream alarms --from oldest", readExpected("alarms"));
      outputs.put(
          watch + "9 --stream alarms --cursor alarms.cursor",
          readExpected("alarms").subList(12, 21));
      assertPrints(outputs);
      assertNumbersContinue(0);
      assertNumbersContinue(1);
      if (fixture == ReleaseFixture.V0_3_0) {
        assertOnlyWithdrawnCursorsAreRefused();
        assertGatewayDataIsKept();
      }
      assertRecordsAreIntact();
      assertRevokedBundleIsRefused();
      assertThat(gridcast.getOutput("command", "--dir", "grid", "--substation", 0, 2001, "on"))
          .containsPattern("^command (\\d{10}00000)?5 "); // The upgrade may begin an epoch.
      if (fixture != ReleaseFixture.V0_1_0) {
        assertLoadAndPendingCommandsAreKept();
      }
    }
  }

  private void unpackFixture(ReleaseFixture fixture) throws Exception {
    fixture.unpackInto(scratch);
    gridcast = Installation.unpack(scratch);
  }

  /** The release has had a forced cold start, and then a restore that withdrew the third alarm. */
  private void assertOnlyWithdrawnCursorsAreRefused() throws Exception {
    String watch = "watch --console 0 --group 1 --stream alarms --count 3 --cursor ";
    List<String> alarms = readExpected("gateway-alarms");
    assertPrints(
        Map.of(
            watch + "before-fork.cursor",
            alarms.subList(2, 5),
            watch + "after-fork.cursor",
            alarms.subList(3, 6)));
    for (String name : List.of("withdrawn", "earlier-history")) {
      Outcome outcome =
          gridcast.runCommand((Object[]) (watch + name + ".cursor --dir grid").split(" ", -1));
      assertThat(outcome.exitCode()).as(outcome.toString()).isNotZero();
      assertThat(outcome.output()).doesNotContain("\"alarm\"");
      assertThat(outcome.errors()).containsAnyOf("has withdrawn", "the cursor has history=");
    }
  }

  /** Its points are no longer topical, since its lease has ended. */
  private void assertGatewayDataIsKept() throws Exception {
    List<String> points = markNumberedPointsNotTopical(readExpected("points-5"));
    // That release printed a constant here. Now only a heartbeat makes points topical.
    List<String> events =
        readExpected("gateway-group").stream()
            .map(line -> line.replace("\"acquire\",\"topical_for_ms\":4000", "\"acquire\""))
            .toList();
    assertPrints(
        Map.of(
            "read --json --substation 5",
            points,
            "read --history --substation 5",
            readExpected("history-5"),
            "watch --console 0 --group 1 --from oldest --count " + events.size(),
            events));
  }

  private void assertLoadAndPendingCommandsAreKept() throws Exception {
    double confirmedValue =
        Double.parseDouble(Files.readString(scratch.resolve("expected/confirmed-counter")));
    assertThat(
            Double.parseDouble(gridcast.getOutput("read", "--dir", "grid", "--substation", 3, 1)))
        .isBetween(confirmedValue, confirmedValue + 1);
    String watch = "watch --dir grid --substation 0 --cursor outbox.cursor --count 3";
    assertThat(gridcast.getOutput((Object[]) watch.split(" ", -1)).lines())
        .map(line -> new ObjectMapper().readTree(line))
        .map(json -> json.path("sequence").asInt() + " " + json.path("type").asText())
        .containsExactly("3 expired", "4 expired", "5 command");
  }

  /** The group's stream has the views of both releases, and then a new message. */
  private void assertNumbersContinue(int group) throws Exception {
    BlockingQueue<Event> queue = new LinkedBlockingQueue<>();
    List<Event> events = new ArrayList<>();
    try (ClientRuntime runtime = ClientRuntime.start()) {
      GroupClient client =
          runtime.connect(
              ClientBundle.read(scratch.resolve("grid/clients/console-0.bundle")), group);
      byte[] marker = "after the upgrade".getBytes(StandardCharsets.UTF_8);
      client.multicast(marker).join();
      client.subscribe(
          StreamId.GROUP,
          StreamStart.OLDEST,
          new EventListener() {
            @Override
            public void onEvent(Event event) {
              queue.add(event);
            }

            @Override
            public void onView(Event event, View view) {
              queue.add(event);
            }
          });
      do {
        events.add(
            Objects.requireNonNull(queue.poll(Installation.TIMEOUT.toSeconds(), TimeUnit.SECONDS)));
      } while (!Arrays.equals(events.get(events.size() - 1).payload(), marker));
    }
    assertThat(events).extracting(Event::logIndex).isSorted();
    List<Long> viewNumbers =
        events.stream()
            .filter(event -> event.kind() == Event.Kind.VIEW)
            .map(event -> Decoder.decode(event.payload(), View::readFrom).number())
            .toList();
    long firstNumber = viewNumbers.get(0);
    assertThat(viewNumbers)
        .isEqualTo(
            LongStream.range(firstNumber, firstNumber + viewNumbers.size()).boxed().toList());
  }

  /** The hosts of a fixture share their images, so the first builds the new one alone. */
  /** Concurrent upgrades read copies, as in the manual, since each moves its own host's files. */
  private List<Outcome> upgradeAllHosts() throws Exception {
    List<Outcome> outcomes = new ArrayList<>(List.of(upgradeHost(0, 7)));
    for (int host = 0; host < 7; host++) {
      FileTrees.copyTree(
          scratch.resolve("grid/hosts/host-" + host + "/state"),
          Files.createDirectories(scratch.resolve("copies/host-" + host)).resolve("state"));
    }
    List<Run> runs = new ArrayList<>();
    for (int host = 1; host < 7; host++) {
      runs.add(gridcast.startCommand(listUpgradeArguments(host, "copies", 7)));
    }
    for (Run run : runs) {
      outcomes.add(run.waitForExit());
    }
    return outcomes;
  }

  private Outcome upgradeHost(int host, int copyCount) throws Exception {
    return gridcast.runCommand(listUpgradeArguments(host, "grid/hosts", copyCount));
  }

  private static Object[] listUpgradeArguments(int host, String copyDirectory, int copyCount) {
    List<Object> arguments =
        new ArrayList<>(List.of("upgrade", "--dir", "grid/hosts/host-" + host));
    IntStream.range(0, copyCount)
        .forEach(other -> arguments.add(copyDirectory + "/host-" + other + "/state"));
    return arguments.toArray();
  }

  private void assertRecordsAreIntact() throws IOException {
    try (ClientRuntime runtime = ClientRuntime.start()) {
      GridClient grid =
          new GridClient(
              runtime.connect(
                  ClientBundle.read(scratch.resolve("grid/clients/substation-0.bundle")), 0));
      for (int number = 1; number <= 40; number++) {
        assertThat(
                grid.submitQuery(new GridQuery.ReadRecord(0, number))
                    .join()
                    .value()
                    .map(record -> new String(record.data(), StandardCharsets.UTF_8)))
            .isEqualTo(
                number == 7
                    ? Optional.empty()
                    : Optional.of(("record " + number + ";").repeat(number * 50)));
      }
    }
  }

  private void assertRevokedBundleIsRefused() throws IOException {
    ClientBundle revoked = ClientBundle.read(scratch.resolve("revoked.bundle"));
    GroupAccess access =
        new GroupAccess(
            revoked.groups().get(0).credential(),
            Deployment.open(scratch.resolve("grid")).getGroupDescriptor(0));
    ClientBundle readdressed =
        new ClientBundle(revoked.privateKey(), 2, revoked.hedgeDelayNanos(), List.of(access));
    try (ClientRuntime runtime = ClientRuntime.start()) {
      assertThatThrownBy(runtime.connect(readdressed, 0).multicast(new byte[1])::join)
          .hasCauseInstanceOf(RevokedException.class);
    }
  }

  /** Runs the commands at once. */
  private void assertPrints(Map<String, List<String>> expectedLinesByCommand) throws Exception {
    Map<String, Run> runs = new HashMap<>();
    try {
      for (String command : expectedLinesByCommand.keySet()) {
        runs.put(
            command, gridcast.startCommand((Object[]) (command + " --dir grid").split(" ", -1)));
      }
      for (String command : runs.keySet()) {
        Outcome outcome = runs.get(command).waitForExit();
        assertThat(outcome.exitCode()).as("%s: %s", command, outcome).isZero();
        assertLinesMatch(
            command, outcome.output().lines().toList(), expectedLinesByCommand.get(command));
      }
    } finally {
      runs.values().forEach(Run::close);
    }
  }

  /** Later releases may add keys to a line. */
  private static void assertLinesMatch(
      String command, List<String> lines, List<String> expectedLines) throws IOException {
    assertThat(lines).as(command).hasSameSizeAs(expectedLines);
    ObjectMapper json = new ObjectMapper();
    for (int index = 0; index < lines.size(); index++) {
      assertThat(json.readTree(lines.get(index)).properties())
          .containsAll(json.readTree(expectedLines.get(index)).properties());
    }
  }

  private static List<String> markNumberedPointsNotTopical(List<String> lines) {
    return lines.stream()
        .map(
            line ->
                line.replaceFirst("^(\\{\"point\":\\d.*\"quality\":)\\[]", "$1[\"not_topical\"]"))
        .toList();
  }

  private List<String> readExpected(String name) throws IOException {
    return Files.readAllLines(scratch.resolve("expected/" + name + ".jsonl"));
  }

  static int findBasePort(int groupCount) throws IOException {
    return Ports.findFreeRange(Inventory.getLocalPortCount(groupCount));
  }
}
