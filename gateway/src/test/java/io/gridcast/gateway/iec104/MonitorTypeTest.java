package io.gridcast.gateway.iec104;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonitorTypeTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/Vienna");
  private static final Instant NOW = Instant.parse("2027-01-09T08:00:00Z");

  @Test
  void summerTimeBitSelectsOccurrenceOfRepeatedHour() throws IOException {
    assertThat(decodeSourceTime("00001e82190a1a")).isEqualTo("2026-10-25T00:30:00Z");
    assertThat(decodeSourceTime("00001e02190a1a")).isEqualTo("2026-10-25T01:30:00Z");
  }

  @Test
  void summerTimeBitOverridesRulesOfZone() throws IOException {
    assertThat(decodeSourceTime("00001e031d031a")).isEqualTo("2026-03-29T02:30:00Z");
    assertThat(decodeSourceTime("00001e83190a1a")).isEqualTo("2026-10-25T01:30:00Z");
    assertThat(decodeSourceTime("00001e821d031a"))
        .as("in the gap")
        .isEqualTo("2026-03-29T00:30:00Z");
  }

  @Test
  void bufferedTimeWithoutSummerTimeBitFollowsRulesOfZone() throws IOException {
    assertThat(decodeSourceTime("00001e0c01071a")).isEqualTo("2026-07-01T10:30:00Z");
  }

  /** One of the two zones has summer time at any date. */
  @Test
  void presentTimeWithoutSummerTimeBitFollowsRulesOfZone() {
    Instant instant = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    for (ZoneId zone : new ZoneId[] {ZONE, ZoneId.of("Australia/Sydney")}) {
      ByteBuffer tag = ByteBuffer.allocate(TimeTag.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      TimeTag.writeTime(tag, instant, zone);
      tag.put(3, (byte) (tag.get(3) & 0x7f)).flip();
      PointUpdate update =
          TimeTag.readSourceTime(tag, zone, instant, new PointUpdate(PointId.ofNumber(1), 0));
      // A repeated hour has two readings.
      boolean isRepeated =
          zone.getRules().getValidOffsets(instant.atZone(zone).toLocalDateTime()).size() == 2;
      assertThat(update.sourceTimeMicros()).isEqualTo(instant.toEpochMilli() * 1000);
      assertThat(update.quality().hasFlag(Quality.Flag.AMBIGUOUS_TIME)).isEqualTo(isRepeated);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "first day of summer time, 00001e031d031a, true",
    "midsummer, 00001e0c01071a, true",
    "repeated hour, 00001e02190a1a, true",
    "midsummer with the bit, 00001e8c01071a, false",
    "winter, 00001e0c01011a, false"
  })
  void flagsPastTimeThatHasTwoReadings(String label, String timeHex, boolean isAmbiguous)
      throws IOException {
    assertThat(decodeUpdate(timeHex).quality().hasFlag(Quality.Flag.AMBIGUOUS_TIME))
        .as(label)
        .isEqualTo(isAmbiguous);
  }

  @Test
  void ignoresReservedBitsOfQualityOctet() throws IOException {
    Asdu asdu = new Asdu(11, 1, 3, 1, HexFormat.of().parseHex("01000000000e"));
    assertThat(MonitorType.SCALED_VALUE.decodeObjects(asdu, ZONE, NOW).get(0).quality())
        .isEqualTo(Quality.GOOD);
  }

  /** {@code Float.toString} gives other digits for the last two on JDK 17 than on JDK 19. */
  @ParameterizedTest
  @CsvSource({"0.1", "-230.45", "0.33333334", "1.0e-10", "-0.0", "33554448", "2147483648"})
  void decodesFloatIndependentlyOfJdk(double expectedValue) throws IOException {
    ByteBuffer object = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN);
    Asdu asdu = new Asdu(13, 1, 3, 1, object.putFloat(3, (float) expectedValue).array());
    assertThat(MonitorType.FLOAT_VALUE.decodeObjects(asdu, ZONE, NOW).get(0).value())
        .isEqualTo(expectedValue);
  }

  @Test
  void flagsAdjustedCounterAsSubstituted() throws IOException {
    Asdu asdu = new Asdu(15, 1, 3, 1, HexFormat.of().parseHex("010000070000005f"));
    assertThat(MonitorType.INTEGRATED_TOTAL.decodeObjects(asdu, ZONE, NOW).get(0).quality())
        .isEqualTo(Quality.GOOD.withFlag(Quality.Flag.SUBSTITUTED));
  }

  @Test
  void dropsInvalidOrImpossibleTime() throws IOException {
    assertThat(decodeSourceTime("00009e02190a1a")).isEqualTo(Instant.EPOCH);
    assertThat(decodeSourceTime("00001e021f021a")).isEqualTo(Instant.EPOCH);
  }

  @Test
  void readsYearOfUnsetClockInTwentiethCentury() throws IOException {
    assertThat(decodeSourceTime("00001e02020146")).isEqualTo("1970-01-02T01:30:00Z");
    assertThat(decodeSourceTime("00001e02020163")).isEqualTo("1999-01-02T01:30:00Z");
    assertThat(decodeSourceTime("00000000010146")).as("before the epoch").isEqualTo(Instant.EPOCH);
    assertThat(decodeSourceTime("000000131f0c45")).as("1969").isEqualTo(Instant.EPOCH);
  }

  @Test
  void refusesObjectsOfWrongLength() {
    Asdu asdu = new Asdu(13, 2, 3, 1, new byte[8]);
    assertThatThrownBy(() -> MonitorType.FLOAT_VALUE.decodeObjects(asdu, ZONE, NOW))
        .isInstanceOf(ProtocolException.class)
        .hasMessageContaining("expected 16");
  }

  private static Instant decodeSourceTime(String timeHex) throws IOException {
    return Instant.ofEpochMilli(decodeUpdate(timeHex).sourceTimeMicros() / 1000);
  }

  private static PointUpdate decodeUpdate(String timeHex) throws IOException {
    Asdu asdu = new Asdu(30, 1, 3, 1, HexFormat.of().parseHex("01000001" + timeHex));
    return MonitorType.SINGLE_POINT.decodeObjects(asdu, ZONE, NOW).get(0);
  }
}
