package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestPacerTest {
  @ParameterizedTest
  @CsvSource({"3, 2, 4, false", "3, 2, 8, true", "22, 28, 52, false", "22, 28, 120, true"})
  void pacesOnlyBeyondTheLatencyOfAnUnloadedLane(
      long hedgeDelayMillis, long directMillis, long laneMillis, boolean expectedPaced) {
    RequestPacer pacer = new RequestPacer(hedgeDelayMillis * MILLI);
    pacer.addSample(directMillis * MILLI, 0);

    for (int count = 0; count < 50; count++) {
      pacer.addSample(laneMillis * MILLI, 0);
      pacer.recordRequest(1, 0);
    }

    assertThat(pacer.getReadyNanos(true) > 0).isEqualTo(expectedPaced);
  }
}
