package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Quality;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Malformed, unusual and conflicting input in the monitoring direction. */
class GatewayInputTest extends ScriptedGatewayFixture {
  private static final String SINGLE_AT_100 = createAsdu(1, 3, 100, "01");
  private static final String FLOAT_AT_100 = createAsdu(13, 3, 100, "0000204000");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0d02030001006400000000204000", // Declares 2 objects and holds 1.
        "0d0103000100640000000020400000", // A surplus octet.
        "0d00030001006400000000204000", // Declares no object.
        "0d0103", // A truncated header.
        "",
        "018203000100ffffff0101", // A sequence past the last address.
        "0d016f0001006400000000204000" // A negative cause.
      })
  void skipsMalformedAsduAndKeepsConnection(String malformed) throws Exception {
    startActiveGateway();
    outstation.sendEvents(createAsdu(1, 3, 500, "01"), malformed, createAsdu(1, 3, 501, "01"));
    waitUntilPublished();
    waitUntil(outstation::isAcknowledged);

    assertThat(listAlarms()).containsExactly("500=1.0", "501=1.0");
    assertThat(readPoint("100")).isNull();
    assertThat(outstation.connectionCount).hasValue(1);
    assertThat(logLines).anyMatch(line -> line.contains("malformed"));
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
  void raisesAlarmForEveryTypeAndTimeTag(
      int plainTypeId, int shortTagTypeId, int longTagTypeId, String element, double value)
      throws Exception {
    String[] asdus =
        Stream.of(
                createAsdu(plainTypeId, 3, 501, element), // Not a double transmission.
                createAsdu(shortTagTypeId, 3, 500, element + "e8031e"),
                createAsdu(longTagTypeId, 3, 500, element + "e8031e0a06011b"))
            .filter(asdu -> !asdu.startsWith("00"))
            .toArray(String[]::new);
    startActiveGateway();
    outstation.sendEvents(asdus);
    waitUntilPublished();

    List<String> expectedAlarms =
        Stream.of(asdus)
            .map(asdu -> (asdu.startsWith("%02x".formatted(plainTypeId)) ? "501=" : "500=") + value)
            .toList();
    assertThat(listAlarms()).isEqualTo(expectedAlarms);
    String point = longTagTypeId == 0 ? "501" : "500";
    assertThat(readPoint(point).quality().getFlags()).containsExactly(Quality.Flag.INVALID);
    assertThat(Instant.ofEpochMilli(readPoint(point).sourceTimeMicros() / 1000))
        .isEqualTo(longTagTypeId == 0 ? Instant.EPOCH : Instant.parse("2027-01-06T10:30:01Z"));
  }

  @Test
  void keepsTwoTypesAtOneAddressApartAcrossRestart() throws Exception {
    GatewayProcess first = startActiveGateway();
    outstation.sendEvents(SINGLE_AT_100, createAsdu(36, 3, 100, "0000404000e8031e0a06011b"));
    waitUntilPublished();
    assertThat(readPoint("100").value()).isEqualTo(1);
    assertThat(logLines).anyMatch(line -> line.contains("address=100"));

    first.gateway.close();
    startActiveGateway();
    outstation.sendEvents(FLOAT_AT_100, SINGLE_AT_100);
    waitUntilPublished();
    assertThat(readPoint("100").value()).isEqualTo(1);
    assertThat(readPoint("100/float").value()).isEqualTo(2.5);
  }

  @Test
  void logsAddressWhoseTypeChangedBetweenConnections() throws Exception {
    outstation.sendEvents(SINGLE_AT_100);
    startActiveGateway().gateway.close();
    startActiveGateway();
    outstation.sendEvents(FLOAT_AT_100);
    waitUntilPublished();
    assertThat(logLines).contains("address=100 changed from type=SINGLE to type=FLOAT");
  }

  @Test
  void bufferedEventOfSecondTypeDoesNotTakeNumber() throws Exception {
    outstation.interrogatedAsdus = List.of(ScriptedOutstation.replaceCause(FLOAT_AT_100, 20));
    startActiveGateway().gateway.close();
    outstation.sendEvents(SINGLE_AT_100);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      GatewayProcess process = startActiveGateway();
      assertThat(hasGoodValue(100, 2.5)).isTrue();
      assertThat(readPoint("100/single").value()).isEqualTo(1);
      process.gateway.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interrogatedTypeGetsNumberBesideBufferedEvent(boolean hasNewType) throws Exception {
    outstation.interrogatedAsdus = List.of(ScriptedOutstation.replaceCause(SINGLE_AT_100, 20));
    startActiveGateway().gateway.close();
    outstation.interrogatedAsdus = List.of(ScriptedOutstation.replaceCause(FLOAT_AT_100, 20));
    outstation.sendEvents(hasNewType ? FLOAT_AT_100 : SINGLE_AT_100);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      GatewayProcess process = startActiveGateway();
      assertThat(hasGoodValue(100, 2.5)).isTrue();
      process.gateway.close();
    }
  }

  @Test
  void repeatsRefusedInterrogation() throws Exception {
    outstation.refusedInterrogationCount = 1;
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 100, "01"));
    startActiveGateway();
    waitUntil(() -> readPoint("100") != null);
    assertThat(outstation.interrogationCount).hasValue(2);
  }
}
