package io.gridcast.gateway;

import static io.gridcast.grid.message.Command.Action.OPERATE;
import static io.gridcast.grid.message.Command.Action.SELECT;
import static io.gridcast.grid.message.CommandResult.Status.FAILED;
import static io.gridcast.grid.message.CommandResult.Status.SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.client.MessagePosition;
import io.gridcast.client.Rejections;
import io.gridcast.gateway.iec104.CommandEncoder;
import io.gridcast.gateway.iec104.CommandEncoder.SetPointFormat;
import io.gridcast.gateway.iec104.CommonAddresses;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.gateway.process.DirectorySpool;
import io.gridcast.gateway.process.Gateway;
import io.gridcast.grid.application.InMemoryGroup;
import io.gridcast.grid.client.Committed;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.Quality.Flag;
import io.gridcast.grid.message.SwitchState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ie.IeBinaryCounterReading;
import org.openmuc.j60870.ie.IeBinaryStateInformation;
import org.openmuc.j60870.ie.IeDoubleCommand;
import org.openmuc.j60870.ie.IeDoublePointWithQuality;
import org.openmuc.j60870.ie.IeDoublePointWithQuality.DoublePointInformation;
import org.openmuc.j60870.ie.IeNormalizedValue;
import org.openmuc.j60870.ie.IeQualifierOfInterrogation;
import org.openmuc.j60870.ie.IeQualifierOfSetPointCommand;
import org.openmuc.j60870.ie.IeQuality;
import org.openmuc.j60870.ie.IeScaledValue;
import org.openmuc.j60870.ie.IeShortFloat;
import org.openmuc.j60870.ie.IeSingleCommand;
import org.openmuc.j60870.ie.IeSinglePointWithQuality;
import org.openmuc.j60870.ie.IeTime56;
import org.openmuc.j60870.ie.IeValueWithTransientState;
import org.openmuc.j60870.ie.InformationElement;
import org.openmuc.j60870.ie.InformationObject;

/** Runs the gateway's process, with its socket and spool, against the independent j60870. */
@Timeout(120)
class InteroperabilityTest implements GroupPort {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final int ALARM_ADDRESS = 500;
  private static final int COMMAND_ADDRESS = 0xabcdef;
  private static final TimeZone UTC = TimeZone.getTimeZone("UTC");
  private static final IeQuality GOOD = new IeQuality(false, false, false, false, false);
  private static final long TIME_MILLIS = Instant.parse("2026-12-31T23:58:59.987Z").toEpochMilli();

  @TempDir Path spoolDirectory;
  private final InMemoryGroup group = new InMemoryGroup();
  private J60870Outstation outstation;
  private Gateway gateway;
  private CommonAddresses commonAddresses =
      CommonAddresses.ofAddress(J60870Outstation.COMMON_ADDRESS);

  @AfterEach
  void stopProcesses() {
    gateway.close();
    outstation.close();
  }

  @Test
  void publishesEachTypeWithQualityAndTime() throws Exception {
    ASdu interrogation = startGateway(SetPointFormat.FLOAT, false);
    assertThat(interrogation.getCommonAddress()).isEqualTo(J60870Outstation.COMMON_ADDRESS);
    assertThat(((IeQualifierOfInterrogation) getElements(interrogation)[0]).getValue())
        .isEqualTo(20);

    IeTime56 time = new IeTime56(TIME_MILLIS, UTC, false);
    sendValue(
        ASduType.M_SP_TB_1, 1, new IeSinglePointWithQuality(true, true, false, false, false), time);
    sendValue(
        ASduType.M_DP_TB_1,
        2,
        new IeDoublePointWithQuality(DoublePointInformation.ON, false, true, false, false),
        time);
    sendValue(ASduType.M_ST_TB_1, 3, new IeValueWithTransientState(-64, true), GOOD, time);
    sendValue(ASduType.M_BO_NA_1, 4, new IeBinaryStateInformation(new byte[] {1, 2, 3, -1}), GOOD);
    sendValue(ASduType.M_ME_TD_1, 5, new IeNormalizedValue(-16_384), GOOD, time);
    sendValue(
        ASduType.M_ME_TF_1,
        6,
        new IeShortFloat(49.98f),
        new IeQuality(true, false, false, true, true),
        time);
    sendValue(
        ASduType.M_IT_TB_1,
        7,
        new IeBinaryCounterReading(123_456, 31, IeBinaryCounterReading.Flag.CARRY),
        time);
    sendValue(ASduType.M_ME_NC_1, 8, new IeShortFloat(Float.NaN), GOOD);
    sendValue(ASduType.M_ME_ND_1, 9, new IeNormalizedValue(8_192));
    InformationElement[][] sequence = {
      {new IeScaledValue(-32_768), GOOD}, {new IeScaledValue(17), GOOD}
    };
    outstation
        .getConnection()
        .send(
            new ASdu(
                ASduType.M_ME_NB_1,
                true,
                CauseOfTransmission.INTERROGATED_BY_STATION,
                false,
                false,
                0,
                J60870Outstation.COMMON_ADDRESS,
                new InformationObject(0xfedcba, sequence)));

    expectPoint(1, 1, TIME_MILLIS, Flag.BLOCKED);
    expectPoint(2, 2, TIME_MILLIS, Flag.SUBSTITUTED);
    expectPoint(3, -64, TIME_MILLIS);
    expectPoint(4, (double) 0xff030201L, 0);
    expectPoint(5, -0.5, TIME_MILLIS);
    expectPoint(6, 49.98, TIME_MILLIS, Flag.INVALID, Flag.NOT_TOPICAL, Flag.OVERFLOW);
    expectPoint(7, 123_456, TIME_MILLIS, Flag.OVERFLOW);
    expectPoint(8, 0, 0, Flag.INVALID);
    expectPoint(9, 0.25, 0);
    expectPoint(0xfedcba, -32_768, 0);
    expectPoint(0xfedcbb, 17, 0);
  }

  @Test
  void raisesAlarmsOfManyWindowsInOrderAndReconnects() throws Exception {
    startGateway(SetPointFormat.FLOAT, false);
    for (int index = 0; index < 1000; index++) {
      outstation.sendPoint(
          ASduType.M_ME_NB_1,
          CauseOfTransmission.SPONTANEOUS,
          ALARM_ADDRESS,
          new IeScaledValue(index),
          GOOD);
    }
    sendValue(ASduType.M_ME_NB_1, 1, new IeScaledValue(5), GOOD);
    expectPoint(1, 5, 0);
    assertThat(group.getAlarms())
        .map(alarm -> (int) ((GridEvent.Alarm) alarm).update().value())
        .isEqualTo(IntStream.range(0, 1000).boxed().toList());

    outstation.getConnection().close();
    waitUntil(() -> outstation.getConnectionCount() == 2);
    expectPoint(1, 5, 0, Flag.NOT_TOPICAL);
  }

  @Test
  void servesSeveralCommonAddressesOnOneConnection() throws Exception {
    commonAddresses = CommonAddresses.parse("513, 7+1000, 8+2000");
    ASdu first = startGateway(SetPointFormat.FLOAT, false);
    assertThat(first.getCommonAddress()).isEqualTo(513);
    // Neither a missing termination nor a refusal stops the next common address.
    ASdu refused = outstation.takeInterrogation();
    assertThat(refused.getCommonAddress()).isEqualTo(7);
    outstation.sendResponse(refused, CauseOfTransmission.UNKNOWN_COMMON_ADDRESS_OF_ASDU, true);
    assertThat(outstation.takeInterrogation().getCommonAddress()).isEqualTo(8);

    sendValue(ASduType.M_ME_NB_1, 1005, new IeScaledValue(-1), GOOD); // Beyond its range.
    for (int commonAddress : List.of(9, 513, 8)) {
      outstation.sendPoint(
          commonAddress,
          ASduType.M_ME_NB_1,
          CauseOfTransmission.INTERROGATED_BY_STATION,
          5,
          new IeScaledValue(commonAddress),
          GOOD);
    }
    expectPoint(2005, 8, 0);
    assertThat(group.answerQuery(CONSOLE, new GridQuery.ListPoints(SUBSTATION.index(), null)))
        .map(state -> state.point() + "=" + state.value())
        .containsExactly("5=513.0", "2005=8.0");

    long commandNumber =
        submitCommand(
            new Command(
                SUBSTATION.index(),
                PointId.ofNumber(2020),
                SELECT,
                Command.Type.SINGLE,
                SwitchState.ON));
    ASdu request = outstation.takeCommand();
    assertThat(request.getCommonAddress()).isEqualTo(8);
    assertThat(request.getInformationObjects()[0].getInformationObjectAddress()).isEqualTo(20);
    // The same address of another common address is other equipment.
    outstation.sendPoint(
        7,
        request.getTypeIdentification(),
        CauseOfTransmission.ACTIVATION_CON,
        20,
        getElements(request));
    outstation.sendResponse(request, CauseOfTransmission.ACTIVATION_CON, true);
    assertThat(awaitStatus(commandNumber)).isEqualTo(FAILED);
  }

  @ParameterizedTest
  @CsvSource({
    "SINGLE, FLOAT, 1, C_SC_NA_1, C_SC_TA_1",
    "DOUBLE, FLOAT, 1, C_DC_NA_1, C_DC_TA_1",
    "SET_POINT, NORMALIZED, -0.5, C_SE_NA_1, C_SE_TA_1",
    "SET_POINT, SCALED, -300, C_SE_NB_1, C_SE_TB_1",
    "SET_POINT, FLOAT, 12.5, C_SE_NC_1, C_SE_TC_1"
  })
  void selectsAndExecutesWithAndWithoutTimeTag(
      Command.Type type,
      SetPointFormat format,
      double value,
      ASduType untaggedType,
      ASduType taggedType)
      throws Exception {
    PointId point = PointId.ofNumber(COMMAND_ADDRESS);
    Command select =
        type == Command.Type.SET_POINT
            ? new Command(SUBSTATION.index(), point, SELECT, type, value)
            : new Command(SUBSTATION.index(), point, SELECT, type, SwitchState.ON);
    startGateway(format, false);
    expectSelectAndRefusedOperate(select, untaggedType);
    stopProcesses();
    startGateway(format, true);
    expectSelectAndRefusedOperate(select, taggedType);
  }

  @Override
  public int getSubstation() {
    return SUBSTATION.index();
  }

  @Override
  public <R> CompletableFuture<Committed<R>> submitQuery(GridQuery<R> query) {
    return commitRequest(() -> group.answerQuery(SUBSTATION, query));
  }

  @Override
  public <R> CompletableFuture<Committed<R>> submitUpdate(GridUpdate<R> update) {
    return commitRequest(() -> group.applyUpdate(SUBSTATION, update));
  }

  @Override
  public CompletableFuture<?> acknowledgeOutbox(long sequence) {
    return CompletableFuture.completedFuture(sequence);
  }

  /** The agreed time hardly advances, so that a busy machine ends no lease and ages no point. */
  private <R> CompletableFuture<Committed<R>> commitRequest(Supplier<R> request) {
    MessagePosition position = new MessagePosition(0, group.advanceTime(1), 0, 0, 0, 0);
    try {
      return CompletableFuture.completedFuture(new Committed<>(request.get(), position));
    } catch (RejectedMessageException e) {
      return CompletableFuture.failedFuture(Rejections.createRejection(e.getMessage()));
    }
  }

  /** Returns the first interrogation. */
  private ASdu startGateway(SetPointFormat format, boolean isTimeTagged) throws Exception {
    outstation = new J60870Outstation();
    BitSet alarmAddresses = new BitSet();
    alarmAddresses.set(ALARM_ADDRESS);
    GatewaySettings settings =
        new GatewaySettings(
            InetSocketAddress.createUnresolved(
                InetAddress.getLoopbackAddress().getHostAddress(), outstation.getPort()),
            LinkParameters.DEFAULT,
            new CommandEncoder(commonAddresses, format, isTimeTagged, ZoneOffset.UTC),
            alarmAddresses,
            Duration.ZERO,
            new CommandSettings(
                Duration.ofSeconds(60),
                false,
                !isTimeTagged,
                Duration.ofSeconds(10),
                Map.of(),
                false));
    gateway =
        Gateway.start(settings, this, new DirectorySpool(spoolDirectory, line -> {}), line -> {});
    ASdu interrogation = outstation.takeInterrogation();
    outstation.sendResponse(interrogation, CauseOfTransmission.ACTIVATION_CON, false);
    return interrogation;
  }

  private void expectSelectAndRefusedOperate(Command select, ASduType expectedType)
      throws Exception {
    for (Command.Action action : List.of(SELECT, OPERATE)) {
      long commandNumber = submitCommand(select.withAction(action));
      ASdu request = outstation.takeCommand();
      assertThat(request.getTypeIdentification()).isEqualTo(expectedType);
      assertThat(request.getInformationObjects()[0].getInformationObjectAddress())
          .isEqualTo(COMMAND_ADDRESS);
      assertThat(decodeCommand(getElements(request)))
          .isEqualTo(new DecodedCommand(select.value(), action == SELECT));

      outstation.sendResponse(request, CauseOfTransmission.ACTIVATION_CON, action == OPERATE);
      assertThat(awaitStatus(commandNumber)).isEqualTo(action == SELECT ? SUCCEEDED : FAILED);
    }
  }

  private long submitCommand(Command command) {
    long commandNumber = group.applyUpdate(CONSOLE, command.withLifetime(120_000)).commandNumber();
    gateway.enqueueEvent(commandNumber, group.getCommand(SUBSTATION, commandNumber));
    return commandNumber;
  }

  private CommandResult.Status awaitStatus(long commandNumber) throws InterruptedException {
    GridQuery.ReadCommand query = new GridQuery.ReadCommand(SUBSTATION.index(), commandNumber);
    waitUntil(() -> group.answerQuery(CONSOLE, query).orElseThrow().result() != null);
    return group.answerQuery(CONSOLE, query).orElseThrow().result().status();
  }

  private record DecodedCommand(double value, boolean isSelect) {}

  private static DecodedCommand decodeCommand(InformationElement[] elements) {
    if (elements[0] instanceof IeSingleCommand single) {
      return new DecodedCommand(single.isCommandStateOn() ? 1 : 0, single.isSelect());
    }
    if (elements[0] instanceof IeDoubleCommand element) {
      return new DecodedCommand(
          element.getCommandState() == IeDoubleCommand.DoubleCommandState.ON ? 1 : 0,
          element.isSelect());
    }
    boolean isSelect = ((IeQualifierOfSetPointCommand) elements[1]).isSelect();
    if (elements[0] instanceof IeScaledValue scaled) {
      return new DecodedCommand(scaled.getUnnormalizedValue(), isSelect);
    }
    return elements[0] instanceof IeNormalizedValue normalized
        ? new DecodedCommand(normalized.getNormalizedValue(), isSelect)
        : new DecodedCommand(((IeShortFloat) elements[0]).getValue(), isSelect);
  }

  private static InformationElement[] getElements(ASdu asdu) {
    return asdu.getInformationObjects()[0].getInformationElements()[0];
  }

  /** An interrogated value is good before its connection has settled. */
  private void sendValue(ASduType type, int address, InformationElement... elements)
      throws IOException {
    outstation.sendPoint(type, CauseOfTransmission.INTERROGATED_BY_STATION, address, elements);
  }

  private void expectPoint(
      int address, double expectedValue, long expectedTimeMillis, Flag... expectedFlags)
      throws InterruptedException {
    GridQuery.ReadPoint query =
        new GridQuery.ReadPoint(SUBSTATION.index(), PointId.ofNumber(address));
    waitUntil(() -> group.answerQuery(CONSOLE, query).isPresent());
    PointState state = group.answerQuery(CONSOLE, query).orElseThrow();
    assertThat(state.value()).isEqualTo(expectedValue);
    assertThat(state.sourceTimeMicros()).isEqualTo(expectedTimeMillis * 1000);
    assertThat(state.quality().getFlags()).containsExactly(expectedFlags);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
