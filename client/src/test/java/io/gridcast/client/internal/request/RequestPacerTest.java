package io.gridcast.client.internal.request;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.internal.link.LinkEstimate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestPacerTest {
  @ParameterizedTest
  @CsvSource({
    "3, 2, 4, false",
    "3, 2, 16, false",
    "3, 2, 24, true",
    "22, 28, 52, false",
    "22, 28, 120, true"
  })
  void pacesOnlyBeyondTheLatencyOfAnUnloadedProposer(
      long hedgeDelayMillis, long directMillis, long proposalMillis, boolean expectedPaced) {
    LinkEstimate estimate = new LinkEstimate(hedgeDelayMillis * MILLI);
    RequestPacer pacer = new RequestPacer(estimate);
    estimate.addSample(100, 7, 50, directMillis * MILLI, 0);

    for (int count = 0; count < 50; count++) {
      estimate.addSample(100, 7, 50, proposalMillis * MILLI, 0);
      pacer.recordReply();
      pacer.recordRequest(1, 0);
    }

    assertThat(pacer.getReadyNanos(true, Long.MIN_VALUE) > 0).isEqualTo(expectedPaced);
  }

  @ParameterizedTest
  @CsvSource({"30, 55", "45, 40", "60, 70", "200, 230"})
  void limitsTheIntervalUntilTheLatencyShowsOverload(long latencyMillis, long expectedMillis) {
    LinkEstimate estimate = new LinkEstimate(2 * MILLI);
    RequestPacer pacer = new RequestPacer(estimate);
    estimate.addSample(100, 7, 50, 4 * MILLI, 0);

    for (int count = 0; count < 50; count++) {
      estimate.addSample(100, 7, 50, latencyMillis * MILLI, 0);
      pacer.recordReply();
      pacer.recordRequest(1, 0);
    }

    assertThat(pacer.getReadyNanos(true, Long.MIN_VALUE)).isEqualTo(expectedMillis * MILLI);
  }
}
