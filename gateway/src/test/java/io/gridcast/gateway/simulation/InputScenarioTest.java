package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.SimulatedSubstation.COMMON_ADDRESS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.MEASUREMENT;
import static io.gridcast.gateway.simulation.SimulatedSubstation.STATUS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.outstation.PointValue;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.Quality;
import java.time.Instant;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Malformed, unusual and conflicting input in the monitoring direction. */
class InputScenarioTest extends ScenarioFixture {
  @ParameterizedTest
  @CsvSource({
    "2, 3, 6500000000204000", // Declares 2 objects and holds 1.
    "1, 3, 650000000020400000", // A surplus octet.
    "0, 3, 6500000000204000", // Declares no object.
    "130, 3, ffffff00002040000000204000", // A sequence past the last address.
    "1, 111, 6500000000204000" // A negative cause.
  })
  void skipsAndAcknowledgesMalformedAsduAndInterrogates(int structure, int cause, String objects) {
    startSettledGateway(BUFFERED);
    reportValues(STATUS, 1);
    queueAsdu(13, structure, cause, COMMON_ADDRESS, objects);
    reportValues(STATUS, 0);
    advanceTime(30_000);

    expectAlarms(STATUS, "1 0");
    assertThat(simulation.group.readPoint(PointId.ofNumber(101))).isEmpty();
    assertThat(substation.startedLinks).hasSize(1);
    assertThat(substation.interrogationCount).isEqualTo(3);
    assertThat(primary.logLines).anyMatch(line -> line.contains("malformed"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5})
  void skipsAndAcknowledgesTruncatedHeaderAndInterrogates(int asduBytes) {
    startSettledGateway(BUFFERED);
    primary.socket.truncateNextAsdu(asduBytes);
    queueAsdu(13, 1, 3, COMMON_ADDRESS, "6500000000204000");
    reportValues(STATUS, 1, 0);
    advanceTime(30_000);
    expectAlarms(STATUS, "1 0");
    assertThat(simulation.group.readPoint(PointId.ofNumber(101))).isEmpty();
    assertThat(substation.startedLinks).hasSize(1);
    assertThat(substation.interrogationCount).isEqualTo(3);
    assertThat(primary.logLines).anyMatch(line -> line.contains("asduBytes=" + asduBytes));
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 1", "1, 131, 513", "126, 3, 513"})
  void ignoresOtherStationTestAsduAndUnknownType(int typeId, int cause, int commonAddress) {
    startSettledGateway(BUFFERED);
    for (int index = 0; index < 30; index++) {
      queueAsdu(typeId, 1, cause, commonAddress, "f4010001");
    }
    advanceTime(30_000);
    expectAlarms(STATUS, "");
    assertThat(substation.outstation.getBacklogCount()).isZero();
    assertThat(substation.startedLinks).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 2, 30, 81, 1",
    "3, 4, 31, 82, 2",
    "5, 6, 32, 7f80, -1",
    "7, 8, 33, 0500000080, 5",
    "9, 10, 34, 004080, 0.5",
    "11, 12, 35, 070080, 7",
    "13, 14, 36, 0000204080, 2.5",
    "15, 16, 37, 0900000080, 9",
    "0, 17, 38, 8a1000, 2",
    "0, 18, 39, 21881000, 33",
    "0, 19, 40, 09881000, 9",
    "20, 0, 0, 0180ffff80, 32769"
  })
  void raisesAlarmForEveryTypeTimeTagAndReportCause(
      int plainTypeId, int shortTagTypeId, int longTagTypeId, String element, double value) {
    startSettledGateway(BUFFERED);
    queueAsdu(plainTypeId, 1, 3, COMMON_ADDRESS, "260200" + element);
    queueAsdu(shortTagTypeId, 1, 11, COMMON_ADDRESS, "260200" + element + "e8031e");
    queueAsdu(longTagTypeId, 1, 12, COMMON_ADDRESS, "260200" + element + "e8031e0a06011b");
    advanceTime(1000);

    long typeCount =
        IntStream.of(plainTypeId, shortTagTypeId, longTagTypeId).filter(id -> id != 0).count();
    assertThat(streamAlarms())
        .hasSize((int) typeCount)
        .allMatch(alarm -> alarm.evidence() == Evidence.REPORT && alarm.update().value() == value);
    assertThat(readPoint(SimulatedSubstation.UNTRACKED_ALARM).quality().getFlags())
        .containsExactly(Quality.Flag.INVALID);
    assertThat(
            Instant.ofEpochMilli(
                readPoint(SimulatedSubstation.UNTRACKED_ALARM).sourceTimeMicros() / 1000))
        .isEqualTo(longTagTypeId == 0 ? Instant.EPOCH : Instant.parse("2027-01-06T10:30:01Z"));
  }

  @Test
  void interrogatesAndComparesMeasurementAfterEndOfInitialization() {
    createSimulation(BUFFERED);
    simulation.alarmAddresses.set(MEASUREMENT);
    startPrimary();
    setValue(MEASUREMENT, 140);
    queueAsdu(Asdu.TYPE_END_OF_INITIALIZATION, 1, 4, COMMON_ADDRESS, "00000000");
    advanceTime(8000);
    expectAlarms(MEASUREMENT, "140/INTERROGATION?");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondTypeAtAddressGetsNamedPoint(boolean isBuffered) {
    startSettledGateway(BUFFERED);
    if (isBuffered) {
      stopPrimary();
    }
    queueAsdu(1, 1, 3, COMMON_ADDRESS, "64000001");
    advanceTime(1000);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      stopPrimary();
      startPrimary();
      assertThat(simulation.matchesOutstation(MEASUREMENT)).isTrue();
      assertThat(simulation.group.readPoint(PointId.parse("100/single")).map(PointState::value))
          .contains(1.0);
    }
    assertThat(primary.logLines).anyMatch(line -> line.contains("100/single"));
  }

  @Test
  void interrogatedTypeReplacesThatOfLastConnection() {
    startSettledGateway(BUFFERED);
    stopPrimary();
    reportValues(MEASUREMENT, 49);
    substation.setPoint(new PointValue(PointValue.Type.SINGLE, MEASUREMENT, 1));
    startPrimary();
    assertThat(readPoint(MEASUREMENT).type()).isEqualTo(PointType.SINGLE);
    assertThat(simulation.matchesOutstation(MEASUREMENT)).isTrue();
    assertThat(primary.logLines).anyMatch(line -> line.contains("=100") && line.contains("type"));
  }

  private void queueAsdu(int typeId, int structure, int cause, int commonAddress, String objects) {
    substation.outstation.queueEvent(
        new Asdu(typeId, structure, cause, commonAddress, HexFormat.of().parseHex(objects)));
  }
}
