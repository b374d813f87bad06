package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On a slow link, replies wait behind records of which no frame has been delivered yet. */
class PartialInputTest {
  private final CoreFixture fixture = CoreFixture.createConnected();

  @ParameterizedTest
  @CsvSource({"3,1400,true", "2,1400,false", "7,0,false"})
  void progressOfThreeMembersFramesCountsAsStreamData(
      int partialCount, int addedBytes, boolean isCounted) {
    for (int step = 0; step < 4; step++) {
      fixture.runFor(250 * ScriptedGroup.MILLI);
      for (int slot = 0; slot < partialCount; slot++) {
        fixture.clientLinks[slot].hasPartialFrame = true;
        fixture.clientLinks[slot].receivedBytes += step == 0 ? 1400 : addedBytes;
      }
      fixture.core.samplePartialFrames(fixture.scheduler.nowNanos);
    }

    assertThat(fixture.core.getStreamFrameAtNanos() == fixture.scheduler.nowNanos)
        .isEqualTo(isCounted);
  }
}
