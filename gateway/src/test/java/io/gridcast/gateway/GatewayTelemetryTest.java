package io.gridcast.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openmuc.j60870.CauseOfTransmission.ACTIVATION;
import static org.openmuc.j60870.CauseOfTransmission.INTERROGATED_BY_STATION;
import static org.openmuc.j60870.CauseOfTransmission.SPONTANEOUS;

import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality.Flag;
import java.io.IOException;
import java.time.Instant;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ie.IeBinaryCounterReading;
import org.openmuc.j60870.ie.IeBinaryStateInformation;
import org.openmuc.j60870.ie.IeCauseOfInitialization;
import org.openmuc.j60870.ie.IeDoublePointWithQuality;
import org.openmuc.j60870.ie.IeDoublePointWithQuality.DoublePointInformation;
import org.openmuc.j60870.ie.IeNormalizedValue;
import org.openmuc.j60870.ie.IeQualifierOfInterrogation;
import org.openmuc.j60870.ie.IeQuality;
import org.openmuc.j60870.ie.IeScaledValue;
import org.openmuc.j60870.ie.IeShortFloat;
import org.openmuc.j60870.ie.IeSinglePointWithQuality;
import org.openmuc.j60870.ie.IeTime56;
import org.openmuc.j60870.ie.IeValueWithTransientState;
import org.openmuc.j60870.ie.InformationElement;
import org.openmuc.j60870.ie.InformationObject;

class GatewayTelemetryTest extends GatewayFixture {
  private static final IeQuality GOOD = new IeQuality(false, false, false, false, false);
  private static final long TIME_MILLIS = Instant.parse("2026-12-31T23:58:59.987Z").toEpochMilli();

  @Test
  void publishesInterrogatedSequenceOfElements() throws Exception {
    ASdu interrogation = startGateway();
    assertThat(interrogation.getCauseOfTransmission()).isEqualTo(ACTIVATION);
    assertThat(interrogation.getCommonAddress()).isEqualTo(TestOutstation.COMMON_ADDRESS);
    InformationElement qualifier =
        interrogation.getInformationObjects()[0].getInformationElements()[0][0];
    assertThat(((IeQualifierOfInterrogation) qualifier).getValue()).isEqualTo(20);

    InformationElement[][] elements = {
      {new IeScaledValue(-32_768), GOOD}, {new IeScaledValue(17), GOOD}
    };
    outstation
        .getConnection()
        .send(
            new ASdu(
                ASduType.M_ME_NB_1,
                true,
                INTERROGATED_BY_STATION,
                false,
                false,
                0,
                TestOutstation.COMMON_ADDRESS,
                new InformationObject(0xfedcba, elements)));

    assertPoint(0xfedcba, -32_768, 0);
    assertPoint(0xfedcbb, 17, 0);
  }

  @Test
  void publishesEachTypeWithQualityAndTime() throws Exception {
    startGateway();
    IeTime56 time = new IeTime56(TIME_MILLIS, TimeZone.getTimeZone("UTC"), false);
    sendChange(
        ASduType.M_SP_TB_1, 1, new IeSinglePointWithQuality(true, true, false, false, false), time);
    sendChange(
        ASduType.M_DP_TB_1,
        2,
        new IeDoublePointWithQuality(DoublePointInformation.ON, false, true, false, false),
        time);
    sendChange(ASduType.M_ST_TB_1, 3, new IeValueWithTransientState(-64, true), GOOD, time);
    sendChange(ASduType.M_BO_NA_1, 4, new IeBinaryStateInformation(new byte[] {1, 2, 3, -1}), GOOD);
    sendChange(ASduType.M_ME_TD_1, 5, new IeNormalizedValue(-16_384), GOOD, time);
    sendChange(
        ASduType.M_ME_TF_1,
        6,
        new IeShortFloat(49.98f),
        new IeQuality(true, false, false, true, true),
        time);
    sendChange(
        ASduType.M_IT_TB_1,
        7,
        new IeBinaryCounterReading(123_456, 31, IeBinaryCounterReading.Flag.CARRY),
        time);
    sendChange(ASduType.M_ME_NC_1, 8, new IeShortFloat(Float.NaN), GOOD);
    sendChange(ASduType.M_ME_ND_1, 9, new IeNormalizedValue(8_192));

    assertPoint(1, 1, TIME_MILLIS, Flag.BLOCKED);
    assertPoint(2, 2, TIME_MILLIS, Flag.SUBSTITUTED);
    assertPoint(3, -64, TIME_MILLIS);
    assertPoint(4, (double) 0xff030201L, 0);
    assertPoint(5, -0.5, TIME_MILLIS);
    assertPoint(6, 49.98, TIME_MILLIS, Flag.INVALID, Flag.NOT_TOPICAL, Flag.OVERFLOW);
    assertPoint(7, 123_456, TIME_MILLIS, Flag.OVERFLOW);
    assertPoint(8, 0, 0, Flag.INVALID);
    assertPoint(9, 0.25, 0);
  }

  @Test
  void keepsUpWithManyWindowsAndRaisesAlarmsForChangesOnly() throws Exception {
    startGateway();
    outstation.sendPoint(
        ASduType.M_ME_NC_1, INTERROGATED_BY_STATION, ALARM_ADDRESS, new IeShortFloat(-1), GOOD);
    for (int index = 0; index < 1000; index++) {
      sendChange(ASduType.M_ME_NC_1, ALARM_ADDRESS, new IeShortFloat((float) index), GOOD);
    }
    sendChange(ASduType.M_ME_NC_1, 1, new IeShortFloat(1), GOOD);

    assertPoint(1, 1, 0);
    assertThat(group.getAlarms())
        .hasSize(1000)
        .map(alarm -> ((GridEvent.Alarm) alarm).update().value())
        .isSorted()
        .startsWith(0.0);
  }

  @Test
  void marksPointsNotTopicalAndInterrogatesAgainAfterDisconnect() throws Exception {
    startGateway();
    sendChange(ASduType.M_ME_NC_1, 1, new IeShortFloat(5), GOOD);
    assertPoint(1, 5, 0);
    outstation.getConnection().close();

    outstation.takeInterrogation();
    assertPoint(1, 5, 0, Flag.NOT_TOPICAL);
  }

  @Test
  void interrogatesAgainAfterFailedCommitAndAfterOutstationRestart() throws Exception {
    startGateway();
    failingUpdates = update -> update instanceof PointUpdate;
    sendChange(ASduType.M_ME_NC_1, 1, new IeShortFloat(5), GOOD);
    outstation.takeInterrogation();
    assertThat(logLines).anyMatch(line -> line.contains("the group did not commit an update"));

    outstation.sendPoint(
        ASduType.M_EI_NA_1,
        CauseOfTransmission.INITIALIZED,
        0,
        new IeCauseOfInitialization(0, false));
    assertThat(outstation.takeInterrogation().getCauseOfTransmission()).isEqualTo(ACTIVATION);
  }

  private void sendChange(ASduType type, int address, InformationElement... elements)
      throws IOException {
    outstation.sendPoint(type, SPONTANEOUS, address, elements);
  }

  private void assertPoint(
      int address, double expectedValue, long expectedTimeMillis, Flag... expectedFlags)
      throws InterruptedException {
    GridQuery.ReadPoint query = new GridQuery.ReadPoint(3, PointId.ofNumber(address));
    waitUntil(() -> group.answerQuery(CONSOLE, query).isPresent());
    PointState state = group.answerQuery(CONSOLE, query).orElseThrow();
    assertThat(state.value()).isEqualTo(expectedValue);
    assertThat(state.sourceTimeMicros()).isEqualTo(expectedTimeMillis * 1000);
    assertThat(state.quality().getFlags()).containsExactly(expectedFlags);
  }
}
