package io.gridcast.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.ExpiredException;
import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.TimeTag;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLimits;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.Scaling;
import io.gridcast.grid.message.TagSet;
import io.gridcast.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ServedCommandsTest extends ServerFixture {
  private static final PointDefinition TAP = createPoint(1, IecType.C_RC_NA_1);
  private static final List<PointDefinition> DEFINITIONS =
      List.of(
          TAP,
          createSetPoint(0.1),
          createPoint(3, IecType.C_SC_NA_1),
          createPoint(4, IecType.C_SE_NC_1));
  private static final Asdu RAISE = createRequest(47, 6, "01000002");
  private static final Asdu LOWER = createRequest(47, 6, "01000001");
  private static final Asdu SELECT = createRequest(47, 6, "01000082");
  private static final String POSITIVE = "3 type=47 cause=7";
  private static final String NEGATIVE = POSITIVE + " negative";
  private static final String TERMINATION = "3 type=47 cause=10";

  /** Each makes the server refuse a new execute for {@link #TAP}. */
  enum Change {
    OTHER_SELECTION(7, true),
    ADDRESS_REMOVED(47, true),
    TYPE_CHANGED(47, true),
    LIST_REMOVED(46, true),
    FORMAT(46, false),
    FORMAT_AND_SERVER_RESTART(46, false),
    FORMAT_AND_OTHER_LIST(47, false);

    final int refusalCause;
    final boolean keepsResult;

    Change(int refusalCause, boolean keepsResult) {
      this.refusalCause = refusalCause;
      this.keepsResult = keepsResult;
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    startServer(DEFINITIONS);
  }

  @ParameterizedTest
  @CsvSource({"SUCCEEDED, 7 10", "FAILED, 7 negative", "EXPIRED, 7 negative", "UNKNOWN, ''"})
  void confirmsOnlyWhatTheResultSays(Status status, String expectedCauses) throws IOException {
    assertThat(sendRequest(RAISE)).isEmpty();
    assertThat(String.join(" ", reportResult(status)).replace("3 type=47 cause=", ""))
        .isEqualTo(expectedCauses);
    advanceTime(30_000);
    assertThat(master.takeLines()).isEmpty();
  }

  @Test
  void aLostAnswerOrResultIsNeverConfirmed() throws IOException {
    server.commandFailure = new IllegalStateException("timed out");
    assertThat(sendRequest(RAISE)).isEmpty();
    assertThat(reportResult(Status.SUCCEEDED)).isEmpty();
    server.commandFailure = null;
    assertThat(sendRequest(RAISE)).isEmpty();
    assertThat(sendRequest(LOWER)).isEmpty();
    advanceTime(30_000);

    assertThat(reportResult(Status.SUCCEEDED)).isEmpty();
    assertThat(listCommands()).containsExactly("DIRECT_OPERATE 1.0", "DIRECT_OPERATE -1.0");
  }

  @Test
  void readsAResultThatTheStreamHasNotBrought() throws IOException {
    server.isStreamHeld = true;
    sendRequest(RAISE);
    reportResult(Status.SUCCEEDED);
    advanceTime(500);

    assertThat(master.takeLines()).containsExactly(POSITIVE, TERMINATION);
  }

  @Test
  void theResultOfAnotherHistorysCommandIsNoConfirmation() throws IOException {
    sendRequest(RAISE);
    fleet.replaceHistory(() -> fleet.importList(STATION, DEFINITIONS));
    fleet.applyUpdate(
        ClientId.ofConsole(5),
        new Command(STATION, TAP.getPoint(), Command.Action.DIRECT_OPERATE, Command.Type.STEP, 1));

    assertThat(reportResult(Status.SUCCEEDED)).isEmpty();
    assertThat(server.log).anyMatch(line -> line.contains("UNKNOWN: the group no longer has it"));
  }

  @Test
  void anEqualCommandIsNewOnlyAfterTheMasterHasSeenTheConfirmation() throws IOException {
    sendRequest(RAISE);
    assertThat(sendRequest(RAISE)).isEmpty();
    assertThat(sendRequest(LOWER)).containsExactly(NEGATIVE);
    fleet.applyUpdate(SUBSTATION, new CommandResult(getLastCommand(), Status.SUCCEEDED, ""));
    fleet.advanceTime(1);
    master.connection.fillOutput();
    assertThat(sendRequest(RAISE)).containsExactly(POSITIVE, TERMINATION);
    assertThat(listCommands()).hasSize(1);

    sendRequest(RAISE);
    assertThat(reportResult(Status.SUCCEEDED)).containsExactly(POSITIVE, TERMINATION);
    assertThat(listCommands()).hasSize(2);
  }

  @Test
  void aCopyThroughAnotherConnectionOrServerIsNotExecuted() throws IOException {
    sendRequest(RAISE);
    master = new SimulatedMaster(server);
    assertThat(sendRequest(RAISE)).isEmpty();
    assertThat(reportResult(Status.SUCCEEDED)).isEmpty();
    master = new SimulatedMaster(fleet.startServer(1, SETTINGS));
    assertThat(sendRequest(RAISE)).isEmpty();
    assertThat(listCommands()).hasSize(1);

    advanceTime(60_000);
    sendRequest(RAISE);
    assertThat(listCommands()).hasSize(2);
  }

  @Test
  void aCopyWithATimeTagGetsTheFirstAnswer() throws IOException {
    Asdu first = addTimeTag(RAISE, 0);
    sendRequest(first);
    List<String> answer = reportResult(Status.SUCCEEDED);
    assertThat(answer).containsExactly("3 type=60 cause=7", "3 type=60 cause=10");
    assertThat(sendRequest(first)).isEqualTo(answer);
    master = new SimulatedMaster(fleet.startServer(1, SETTINGS));
    assertThat(sendRequest(first)).isEqualTo(answer);
    sendRequest(addTimeTag(RAISE, 0));
    reportResult(Status.SUCCEEDED);

    assertThat(sendRequest(first)).as("a refusal would be false").isEmpty();
    assertThat(sendRequest(addTimeTag(LOWER, 11_000)))
        .containsExactly("3 type=60 cause=7 negative");
    assertThat(listCommands()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void aCopyWithATimeTagGetsTheFirstAnswerOrNoneAfterAChange(Change change) throws IOException {
    Asdu first = addTimeTag(RAISE, 0);
    List<String> answer = executeAndReconnect(first);
    applyChange(change);
    List<String> commands = listCommands();

    assertThat(sendRequest(first)).isEqualTo(change.keepsResult ? answer : List.of());
    advanceTime(11_000);
    assertThat(sendRequest(first)).isEmpty();
    assertThat(sendRequest(addTimeTag(RAISE, 0)))
        .containsExactly("3 type=60 cause=" + change.refusalCause + " negative");
    assertThat(listCommands()).isEqualTo(commands);
  }

  @ParameterizedTest
  @EnumSource
  void aCopyWithoutATimeTagGetsNoAnswerAfterAChange(Change change) throws IOException {
    executeAndReconnect(RAISE);
    applyChange(change);

    assertThat(sendRequest(RAISE)).isEmpty();
    advanceTime(60_000);
    if (change == Change.OTHER_SELECTION) { // The first selection has expired.
      applyChange(change);
    }
    assertThat(sendRequest(RAISE))
        .containsExactly("3 type=47 cause=" + change.refusalCause + " negative");
    assertThat(listCommands())
        .filteredOn(command -> command.contains("OPERATE"))
        .hasSizeLessThan(2);
  }

  @Test
  void aCopyIsNotRefusedAfterALaterExecuteAndASelection() throws IOException {
    executeAndReconnect(RAISE);
    executeAndReconnect(LOWER);
    applyChange(Change.OTHER_SELECTION);

    assertThat(sendRequest(RAISE)).isEmpty();
  }

  @Test
  void aCopyIsNotRefusedBeforeTheServerLearnsOfAFormat() throws IOException {
    executeAndReconnect(RAISE);
    server.isStreamHeld = true;
    applyChange(Change.FORMAT);

    assertThat(sendRequest(RAISE)).isEmpty();
  }

  @Test
  void aCopyIsNotExecutedAfterAFormatAndAnImport() throws IOException {
    executeAndReconnect(RAISE);
    fleet.replaceHistory(() -> fleet.importList(STATION, DEFINITIONS));
    takeLines();

    assertThat(sendRequest(RAISE)).isEmpty();
    assertThat(listCommands()).isEmpty();
    advanceTime(60_000);
    sendRequest(RAISE);
    assertThat(listCommands()).hasSize(1);
  }

  @Test
  @ExpectedFailure("format-forgets-last-execute")
  void aCopyIsNotExecutedAfterAFormatAnImportAndAServerRestart() throws IOException {
    executeAndReconnect(RAISE);
    fleet.replaceHistory(() -> fleet.importList(STATION, DEFINITIONS));
    master = new SimulatedMaster(fleet.startServer(0, SETTINGS));

    sendRequest(RAISE);
    assertThat(listCommands()).isEmpty();
  }

  @Test
  void anExpiredCopyGetsNoAnswer() throws IOException {
    Asdu first = addTimeTag(RAISE, 0);
    sendRequest(first);
    reportResult(Status.SUCCEEDED);
    advanceTime(10_000);

    assertThat(sendRequest(first)).isEmpty();
    assertThat(listCommands()).hasSize(1);
  }

  @Test
  void aCopyThatTheGroupHasNotSeenIsNotRefused() throws IOException {
    sendRequest(RAISE);
    server.core.handleEvent(new FleetEvent.Unreachable(0, "test"));
    server.commandFailure = new ExpiredException(null);
    master = new SimulatedMaster(server);

    assertThat(sendRequest(RAISE)).isEmpty();
    assertThat(listCommands()).hasSize(1);
  }

  @Test
  void aRefusedOperateOrSecondSelectCancelsTheSelection() throws IOException {
    for (Asdu request : List.of(RAISE, SELECT)) {
      sendRequest(SELECT);
      reportResult(Status.SUCCEEDED);
      assertThat(sendRequest(addTimeTag(request, -31_000)))
          .containsExactly("3 type=60 cause=7 negative");
    }

    assertThat(listCommands())
        .containsExactly("SELECT 1.0", "CANCEL 1.0", "SELECT 1.0", "CANCEL 1.0");
  }

  @Test
  void aSelectionServesOneExecuteOfItsOwnConnection() throws IOException {
    SimulatedMaster selector = master;
    sendRequest(SELECT);
    assertThat(reportResult(Status.SUCCEEDED)).containsExactly(POSITIVE);
    master = new SimulatedMaster(server);
    assertThat(sendRequest(RAISE)).containsExactly(NEGATIVE);
    assertThat(sendRequest(SELECT)).containsExactly(NEGATIVE);
    assertThat(sendRequest(SELECT.withCause(8))).containsExactly("3 type=47 cause=9 negative");

    master = selector;
    sendRequest(RAISE);
    assertThat(reportResult(Status.SUCCEEDED)).containsExactly(POSITIVE, TERMINATION);
    assertThat(sendRequest(RAISE)).isEmpty();
    assertThat(listCommands()).containsExactly("SELECT 1.0", "OPERATE 1.0");
  }

  @ParameterizedTest
  @CsvSource({"FAILED, 0, 2", "UNKNOWN, 0, 2", "SUCCEEDED, 30000, 2", "SUCCEEDED, 0, 1"})
  void anExecuteWithoutItsSelectionIsNoDirectOperate(Status status, long delayMillis, int step)
      throws IOException {
    sendRequest(SELECT);
    assertThat(reportResult(status))
        .containsExactly(status == Status.SUCCEEDED ? POSITIVE : NEGATIVE);
    advanceTime(delayMillis);

    assertThat(sendRequest(step == 2 ? RAISE : LOWER)).containsExactly(NEGATIVE);
    assertThat(listCommands()).noneMatch(command -> command.contains("OPERATE"));
  }

  @Test
  void aDeactivationOrTheConnectionsEndCancelsASelection() throws IOException {
    sendRequest(SELECT);
    reportResult(Status.SUCCEEDED);
    sendRequest(SELECT.withCause(8));
    assertThat(reportResult(Status.SUCCEEDED)).containsExactly("3 type=47 cause=9");
    sendRequest(SELECT);
    reportResult(Status.SUCCEEDED);
    master.sendBytes("680413000000");
    master = new SimulatedMaster(server);
    sendRequest(SELECT);
    master.connection.close("test");
    reportResult(Status.SUCCEEDED);

    assertThat(listCommands()).hasSize(6).filteredOn("CANCEL 1.0"::equals).hasSize(3);
  }

  @Test
  void aSetPointKeepsItsRawValueUnderAListThatTheServerHasNotSeen() throws IOException {
    server.isStreamHeld = true;
    fleet.importList(STATION, List.of(createPoint(1, IecType.C_DC_NA_1), createSetPoint(2)));

    assertThat(sendRequest(RAISE)).containsExactly(NEGATIVE);
    sendRequest(createRequest(49, 6, "020000f6ff00"));
    assertThat(listCommands()).containsExactly("DIRECT_OPERATE 80.0");
    assertThat(getLastCommand().command().binding().rawValue()).isEqualTo(-10);
  }

  @ParameterizedTest
  @CsvSource({
    "47, 0x86, 01000002, 7",
    "47, 0x46, 01000002, 45",
    "47, 3, 01000002, 45",
    "47, 8, 01000002, 9",
    "47, 6, 01000003, 7",
    "47, 6, 01000006, 7",
    "47, 6, 01000012, 7",
    "47, 6, 09000002, 47",
    "46, 6, 01000002, 47",
    "45, 6, 03000003, 7",
    "49, 6, 020000000001, 7",
    "50, 6, 0400000000c07f00, 7",
    "60, 6, 0100000200008000010100, 7",
    "51, 6, 0100000000000000, 44",
    "100, 6, 00000015, 7",
    "101, 6, 00000045, 7",
    "102, 5, 010000, 47",
    "103, 6, 00000000000000010100, 7"
  })
  void refusesWhatItCannotPassOn(int typeId, int causeOctet, String objects, int expectedCause)
      throws IOException {
    assertThat(sendRequest(createRequest(typeId, causeOctet, objects)))
        .containsExactly("3 type=" + typeId + " cause=" + expectedCause + " negative");
    assertThat(listCommands()).isEmpty();
  }

  @Test
  void refusesACommandThatIsDisabledOrTagged() throws IOException {
    fleet.applyUpdate(ClientId.ofConsole(4), new TagSet(STATION, PointId.ofNumber(3), "crew", ""));
    assertThat(sendRequest(createRequest(45, 6, "03000001")))
        .containsExactly("3 type=45 cause=7 negative");
    master =
        new SimulatedMaster(fleet.startServer(0, SimulatedFleet.createSettings(false, Map.of())));
    assertThat(sendRequest(RAISE)).containsExactly(NEGATIVE);

    assertThat(listCommands()).isEmpty();
  }

  @Test
  void aCommandThatWaitedThroughAPauseIsDiscarded() throws IOException {
    fleet.advanceTime(5000);
    master.sendRequest(RAISE);

    assertThat(master.connection.isClosed()).isTrue();
    assertThat(listCommands()).isEmpty();
  }

  /** Returns the positive answer to {@code request}. */
  private List<String> executeAndReconnect(Asdu request) throws IOException {
    sendRequest(request);
    List<String> answer = reportResult(Status.SUCCEEDED);
    assertThat(answer).hasSize(2);
    master.connection.close("test");
    master = new SimulatedMaster(server);
    return answer;
  }

  private void applyChange(Change change) throws IOException {
    List<PointDefinition> others = DEFINITIONS.subList(1, DEFINITIONS.size());
    switch (change) {
      case OTHER_SELECTION -> {
        sendRequest(SELECT);
        assertThat(reportResult(Status.SUCCEEDED)).containsExactly(POSITIVE);
        master = new SimulatedMaster(server);
      }
      case ADDRESS_REMOVED -> fleet.importList(STATION, others);
      case TYPE_CHANGED -> fleet.importList(STATION, List.of(createPoint(1, IecType.C_DC_NA_1)));
      case LIST_REMOVED -> fleet.importList(STATION, List.of());
      case FORMAT -> fleet.replaceHistory(() -> {});
      case FORMAT_AND_SERVER_RESTART -> {
        fleet.replaceHistory(() -> {});
        master = new SimulatedMaster(fleet.startServer(0, SETTINGS));
      }
      case FORMAT_AND_OTHER_LIST -> fleet.replaceHistory(() -> fleet.importList(STATION, others));
    }
    takeLines();
  }

  private List<String> sendRequest(Asdu request) throws IOException {
    master.sendRequest(request);
    return takeLines();
  }

  private List<String> reportResult(Status status) throws IOException {
    fleet.applyUpdate(SUBSTATION, new CommandResult(getLastCommand(), status, ""));
    return takeLines();
  }

  private GridEvent.CommandIssued getLastCommand() {
    List<GridEvent> outbox = fleet.group.getOutbox(SUBSTATION);
    return (GridEvent.CommandIssued) outbox.get(outbox.size() - 1);
  }

  private List<String> listCommands() {
    return fleet.group.getOutbox(SUBSTATION).stream()
        .map(event -> ((GridEvent.CommandIssued) event).command())
        .map(command -> command.action() + " " + command.value())
        .toList();
  }

  private Asdu addTimeTag(Asdu request, long offsetMillis) {
    ByteBuffer object =
        ByteBuffer.allocate(request.objects().length + TimeTag.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    Instant time = Instant.ofEpochMilli(fleet.getMicros() / 1000 + offsetMillis);
    TimeTag.writeTime(object.put(request.objects()), time, ZoneOffset.UTC);
    return new Asdu(request.typeId() + 13, 1, request.causeOctet(), STATION, object.array());
  }

  private static Asdu createRequest(int typeId, int causeOctet, String objects) {
    return new Asdu(typeId, 1, causeOctet, STATION, HexFormat.of().parseHex(objects));
  }

  private static PointDefinition createSetPoint(double scale) {
    return new PointDefinition(
        2,
        "USET",
        "",
        IecType.C_SE_NB_1,
        new Scaling(scale, 100),
        "kV",
        null,
        PointLimits.NONE,
        0,
        null,
        false,
        Pulse.DEFAULT);
  }
}
