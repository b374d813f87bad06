package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.RevokedException;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.upgrade.ReleaseFixture;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens the data of each earlier release, and compares it with what that release printed. */
class UpgradeIT {
  @TempDir Path scratch;
  private Installation gridcast;

  @ParameterizedTest
  @EnumSource
  void hostsThatAreUpgradedSeparatelyServeAllData(ReleaseFixture fixture) throws Exception {
    unpackFixture(fixture);
    // Only a checkpoint and batches from the other hosts' directories can replace these.
    FileTrees.deleteTree(scratch.resolve("grid/hosts/host-2/state/replicas/group-0"));
    assertThat(upgradeHost(0, 5).errors()).contains("intactLogCount=5");
    Set<String> states = new HashSet<>();
    for (int host = 0; host < 7; host++) {
      Outcome outcome = upgradeHost(host, 7);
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
      for (int substation = 0; substation < 3; substation++) {
        assertPrints(
            readExpected("points-" + substation), "read --json --substation " + substation);
        assertPrints(
            readExpected("history-" + substation), "read --history --substation " + substation);
      }
      String watch = "watch --console 0 --group 0 --count ";
      assertPrints(readExpected("group"), watch + readExpected("group").size() + " --from oldest");
      assertPrints(readExpected("alarms"), watch + "21 --stream alarms --from oldest");
      assertPrints(
          readExpected("alarms").subList(12, 21),
          watch + "9 --stream alarms --cursor alarms.cursor");
      if (fixture == ReleaseFixture.V0_3_0) {
        assertOnlyWithdrawnCursorsAreRefused();
        assertGatewayDataIsKept();
      }
      assertRecordsAreIntact();
      assertRevokedBundleIsRefused();
      assertThat(gridcast.getOutput("command", "--dir", "grid", "--substation", 0, 2001, "on"))
          .startsWith("command 5 ");
      if (fixture != ReleaseFixture.V0_1_0) {
        assertLoadAndPendingCommandsAreKept();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void refusesTheStateOfAnotherCell(ReleaseFixture fixture) throws Exception {
    unpackFixture(fixture);
    Path log = scratch.resolve("grid/hosts/host-6/state/wormhole");
    FileTrees.deleteTree(log);
    Files.move(scratch.resolve("permits/hosts/host-6/state/wormhole"), log);

    assertThat(upgradeHost(0, 7).errors()).contains("different cells");
    assertThat(scratch.resolve("grid/hosts/host-0/state/replicas/group-0/batches-0")).exists();
  }

  private void unpackFixture(ReleaseFixture fixture) throws Exception {
    fixture.unpackInto(scratch);
    gridcast = Installation.unpack(scratch);
  }

  /** The release has had a forced cold start, and then a restore that withdrew the third alarm. */
  private void assertOnlyWithdrawnCursorsAreRefused() throws Exception {
    String watch = "watch --console 0 --group 1 --stream alarms --count 3 --cursor ";
    List<String> alarms = readExpected("gateway-alarms");
    assertPrints(alarms.subList(2, 5), watch + "before-fork.cursor");
    assertPrints(alarms.subList(3, 6), watch + "after-fork.cursor");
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
    assertPrints(
        readExpected("points-5").stream()
            .map(line -> line.replace("\"quality\":[]", "\"quality\":[\"not_topical\"]"))
            .toList(),
        "read --json --substation 5");
    assertPrints(readExpected("history-5"), "read --history --substation 5");
    // That release printed a constant here. Now only a heartbeat makes points topical.
    List<String> events =
        readExpected("gateway-group").stream()
            .map(line -> line.replace("\"acquire\",\"topical_for_ms\":4000", "\"acquire\""))
            .toList();
    assertPrints(events, "watch --console 0 --group 1 --from oldest --count " + events.size());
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

  private Outcome upgradeHost(int host, int copyCount) throws Exception {
    List<Object> arguments =
        new ArrayList<>(List.of("upgrade", "--dir", "grid/hosts/host-" + host));
    IntStream.range(0, copyCount)
        .forEach(other -> arguments.add("grid/hosts/host-" + other + "/state"));
    return gridcast.runCommand(arguments.toArray());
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

  /** Later releases may add keys to a line. */
  private void assertPrints(List<String> expectedLines, String command) throws Exception {
    List<String> lines =
        gridcast.getOutput((Object[]) (command + " --dir grid").split(" ", -1)).lines().toList();
    assertThat(lines).as(command).hasSameSizeAs(expectedLines);
    ObjectMapper json = new ObjectMapper();
    for (int index = 0; index < lines.size(); index++) {
      assertThat(json.readTree(lines.get(index)).properties())
          .containsAll(json.readTree(expectedLines.get(index)).properties());
    }
  }

  private List<String> readExpected(String name) throws IOException {
    return Files.readAllLines(scratch.resolve("expected/" + name + ".jsonl"));
  }

  static int findBasePort(int groupCount) throws IOException {
    return Ports.findFreeRange(Inventory.getLocalPortCount(groupCount));
  }
}
