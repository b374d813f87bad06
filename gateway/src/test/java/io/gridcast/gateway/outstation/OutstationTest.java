package io.gridcast.gateway.outstation;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.outstation.OutstationVariant.Confirmations;
import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.gateway.outstation.OutstationVariant.EventBuffer;
import io.gridcast.gateway.outstation.OutstationVariant.TimeTags;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the outstation's bytes. The simulations rely on each variant doing what it says. */
class OutstationTest {
  private static final String STARTDT = "680407000000";
  private static final String STARTDT_CON = "68040b000000";
  private static final String INTERROGATION = "64010600010000000014";
  private static final String ON_REPORT = "010103000100f4010001";
  private static final String OFF_REPORT = "010103000100f4010000";
  private static final String SELECT_REQUEST = "2d0106000100e4070081";
  private static final String SELECT_CONFIRMATION = "2d0107000100e4070081";
  private static final OutstationVariant UNTAGGED =
      OutstationVariant.DEFAULT.withTimeTags(TimeTags.NONE);

  private final List<String> logLines = new ArrayList<>();
  private final Map<OutstationLink, Integer> sentCounts = new HashMap<>();
  private DemoSubstation substation;
  private Outstation outstation;
  private long nowMillis;

  @ParameterizedTest
  @CsvSource({"NONE, 0, 0", "SHARED, 1, 0", "PER_GATEWAY, 2, 0", "LATE_REPLAY, 0, 1"})
  void replaysEventsAsItsBufferPrescribes(EventBuffer buffer, int startCount, int closeCount) {
    OutstationLink first = startOutstation(UNTAGGED.withEventBuffer(buffer));
    reportValues(1, 0);
    assertThat(takeAsdus(first)).containsExactly(ON_REPORT, OFF_REPORT);
    sendBytes(first, "680401000200");

    OutstationLink second = startLink(1);
    assertThat(takeAsdus(second))
        .isEqualTo(List.of(ON_REPORT, OFF_REPORT).subList(2 - startCount, 2));
    outstation.closeLink(first, "test");
    assertThat(takeAsdus(second)).isEqualTo(Collections.nCopies(closeCount, OFF_REPORT));
  }

  @Test
  void keepsWindowAndClosesAfterT1() {
    OutstationLink link = startOutstation(UNTAGGED);
    reportValues(new int[20]);
    assertThat(takeAsdus(link)).hasSize(12);
    sendBytes(link, "680401000600");
    assertThat(takeAsdus(link)).hasSize(3);
    outstation.advanceTime(nowMillis + 15_001);
    assertThat(link.isClosed()).isTrue();
  }

  @Test
  void wrapsSequenceNumbers() {
    OutstationLink link = startOutstation(UNTAGGED);
    for (int count = 1; count <= 33_000; count++) {
      reportValues(1);
      assertThat(takeAsdus(link)).hasSize(1);
      sendBytes(link, "68040100" + formatSequence(count));
    }
    assertThat(link.getAcknowledgedCount()).isEqualTo(33_000);
  }

  @Test
  void confirmsStopOnceItsFramesAreAcknowledged() {
    OutstationLink link = startOutstation(UNTAGGED);
    reportValues(1);
    takeAsdus(link);
    sendBytes(link, "680413000000");
    assertThat(link.takeOutput()).isEmpty();
    sendBytes(link, "680401000200");
    assertThat(link.takeOutput()).asHexString().isEqualTo("680423000000");
  }

  @ParameterizedTest
  @CsvSource({
    "EXACT, 1e0103000100f401000119790000810146",
    "COARSE, 1e0103000100f401000130750000810146",
    "DOUBLE, 010103000100f4010001 1e0103000100f401000119790000810146"
  })
  void tagsReports(TimeTags timeTags, String expectedAsdus) {
    nowMillis = 31_001;
    OutstationLink link = startOutstation(UNTAGGED.withTimeTags(timeTags));
    reportValues(1);
    assertThat(takeAsdus(link)).containsExactly(expectedAsdus.split(" "));
  }

  @Test
  void sendsResponsesBeforeEventsUnlessTheyAreQueued() {
    assertThat(selectDuringReport(UNTAGGED)).containsExactly(SELECT_CONFIRMATION, ON_REPORT);
    assertThat(selectDuringReport(UNTAGGED.withDeviation(Deviation.QUEUED_RESPONSES)))
        .containsExactly(ON_REPORT, SELECT_CONFIRMATION);
    assertThat(takeAsdus(startLink(0))).containsExactly(ON_REPORT);
    selectDuringReport(UNTAGGED.withConfirmations(Confirmations.EVENT_QUEUE));
    assertThat(takeAsdus(startLink(0))).containsExactly(ON_REPORT, SELECT_CONFIRMATION);
  }

  @Test
  void packsConsecutivePointsIntoSequences() {
    OutstationLink link = startOutstation(UNTAGGED);
    for (int index = 0; index < 130; index++) {
      outstation.setPoint(new PointValue(PointValue.Type.SINGLE, 4096 + index, 1));
    }
    sendAsdu(link, INTERROGATION);
    assertThat(takeAsdus(link))
        .startsWith("64010700010000000014")
        .endsWith(
            "01ff14000100001000" + "01".repeat(127),
            "0183140001007f1000010101",
            "64010a00010000000014");
  }

  @ParameterizedTest
  @CsvSource({
    "65010600010000000005, 6c", // A counter interrogation.
    "2d0103000100e4070001, 6d",
    "64010600020000000014, 6e",
    "2d010600010001000001, 6f",
    "2d0106000100d1070001, 6f", // A single command for a breaker.
    "2e0106000100d1070003, 47",
    "3201060001003408000000c07f00, 47", // A set point of NaN.
    "64010600010000000015, 47"
  })
  void refusesUnsupportedRequest(String request, String expectedCauseOctet) {
    OutstationLink link = startOutstation(UNTAGGED);
    sendAsdu(link, request);
    assertThat(takeAsdus(link))
        .containsExactly(request.substring(0, 4) + expectedCauseOctet + request.substring(6));
  }

  @ParameterizedTest
  @CsvSource({
    "474554202f, not an IEC 104 frame",
    "68ff, frameBytes=257",
    "680401000200, outside the send window",
    "68050100000000, an S or U frame",
    "6804ff000000, unexpected U frame",
    "680402000000, sendSequence=1",
    "680400000000, asduBytes=0",
    "680a000000002d0106000100, objectBytes=0"
  })
  void closesLinkAfterMalformedFrame(String bytes, String expectedReason) {
    OutstationLink link = startOutstation(UNTAGGED);
    sendBytes(link, bytes);
    assertThat(link.isClosed()).isTrue();
    assertThat(logLines).last().asString().contains(expectedReason);
  }

  @Test
  void survivesRandomRequests() {
    Random random = new Random(1);
    OutstationLink link = startOutstation(UNTAGGED);
    int responseCount = 0;
    for (int index = 0; index < 20_000; index++) {
      byte[] objects = new byte[random.nextInt(17)];
      random.nextBytes(objects);
      Asdu request = new Asdu(40 + random.nextInt(64), 1, 6 + random.nextInt(3), 1, objects);
      sendAsdu(link, HexFormat.of().formatHex(request.encode()));
      responseCount += takeAsdus(link).size();
      link = startLink(0);
    }
    assertThat(responseCount).isGreaterThan(10_000);
  }

  @Test
  void reportsOverflowOnce() {
    startOutstation(UNTAGGED);
    reportValues(new int[SendQueues.MAX_QUEUE_LENGTH + 5]);
    assertThat(outstation.getBacklogCount()).isEqualTo(SendQueues.MAX_QUEUE_LENGTH);
    assertThat(logLines).filteredOn(line -> line.contains("discarding")).hasSize(1);
  }

  @Test
  void tripsAndReclosesFeederUnlessCommandHasOpenedIt() {
    startOutstation(UNTAGGED);
    assertThat(sampleFeederAt(0)).isEqualTo("trip=0 position=2 hasCurrent=true");
    assertThat(sampleFeederAt(30_000)).isEqualTo("trip=1 position=1 hasCurrent=false");
    assertThat(sampleFeederAt(33_000)).isEqualTo("trip=0 position=2 hasCurrent=true");
    sendAsdu(startLink(0), "2e0106000100d3070001");
    outstation.advanceTime(34_000);
    assertThat(sampleFeederAt(63_000)).isEqualTo("trip=0 position=1 hasCurrent=false");
    assertThat(sampleFeederAt(66_000)).isEqualTo("trip=0 position=1 hasCurrent=false");
  }

  private String sampleFeederAt(long timeMillis) {
    nowMillis = timeMillis;
    substation.advanceTime(nowMillis);
    return "trip=%.0f position=%.0f hasCurrent=%b"
        .formatted(
            outstation.getPoint(510).value(),
            outstation.getPoint(503).value(),
            outstation.getPoint(113).value() > 0);
  }

  private List<String> selectDuringReport(OutstationVariant variant) {
    OutstationLink link = startOutstation(variant);
    reportValues(1);
    sendAsdu(link, SELECT_REQUEST);
    return takeAsdus(link);
  }

  private OutstationLink startOutstation(OutstationVariant variant) {
    substation = new DemoSubstation(1, variant, 30_000, new Random(1), logLines::add);
    outstation = substation.getOutstation();
    return startLink(0);
  }

  private OutstationLink startLink(int redundancyGroup) {
    OutstationLink link = outstation.acceptConnection(redundancyGroup, nowMillis);
    sendBytes(link, STARTDT);
    assertThat(link.takeOutput()).isEqualTo(HexFormat.of().parseHex(STARTDT_CON));
    return link;
  }

  private void reportValues(int... values) {
    for (int value : values) {
      outstation.reportPoint(new PointValue(PointValue.Type.SINGLE, 500, value), nowMillis);
    }
  }

  private void sendAsdu(OutstationLink link, String asdu) {
    String sequence = formatSequence(sentCounts.merge(link, 1, Integer::sum) - 1);
    sendBytes(link, "68%02x%s0000%s".formatted(4 + asdu.length() / 2, sequence, asdu));
  }

  private void sendBytes(OutstationLink link, String hex) {
    for (byte each : HexFormat.of().parseHex(hex)) {
      outstation.receiveBytes(link, ByteBuffer.wrap(new byte[] {each}), nowMillis);
    }
  }

  /** Advances the time by 100 ms, and returns the ASDUs that the link has sent. */
  private List<String> takeAsdus(OutstationLink link) {
    nowMillis += 100;
    outstation.advanceTime(nowMillis);
    byte[] output = link.takeOutput();
    List<String> asdus = new ArrayList<>();
    int offset = 0;
    while (offset < output.length) {
      int endOffset = offset + 2 + Byte.toUnsignedInt(output[offset + 1]);
      if (endOffset > offset + 6) {
        asdus.add(HexFormat.of().formatHex(output, offset + 6, endOffset));
      }
      offset = endOffset;
    }
    return asdus;
  }

  private static String formatSequence(int count) {
    return HexFormat.of().toHexDigits(Short.reverseBytes((short) (count << 1)));
  }
}
