package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.internal.link.LinkEstimate;
import org.junit.jupiter.api.Test;

class LinkEstimateTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final LinkEstimate estimate = new LinkEstimate(3 * NANOS_PER_MILLI);
  private long nowNanos;

  @Test
  void outageDoesNotDelayTheNextHedge() {
    addOverlappingSamples(5);
    addOverlappingSamples(8000);

    assertThat(estimate.getProposalTimeoutNanos(0)).isLessThan(500 * NANOS_PER_MILLI);
  }

  @Test
  void outageSampleAfterThatOfNewerRequestDoesNotDelayTheHedge() {
    addOverlappingSamples(5);
    addOverlappingSamples(8000);
    addOverlappingSamples(5);
    nowNanos += 20 * NANOS_PER_MILLI;
    estimate.addSample(100, 7, 20_000, 8025 * NANOS_PER_MILLI, nowNanos);

    assertThat(estimate.getProposalTimeoutNanos(0)).isLessThan(500 * NANOS_PER_MILLI);
  }

  @Test
  void outageOfPipelinedRequestsDoesNotDelayTheHedge() {
    addOverlappingSamples(5);
    nowNanos += 8000 * NANOS_PER_MILLI;
    // One request was sent 1 ms before the last reply, and one 1 ms after it.
    estimate.addSample(100, 7, 16, 8001 * NANOS_PER_MILLI, nowNanos);
    estimate.addSample(100, 7, 16, 7999 * NANOS_PER_MILLI, nowNanos);

    assertThat(estimate.getProposalTimeoutNanos(0)).isLessThan(500 * NANOS_PER_MILLI);
  }

  @Test
  void sustainedLatencyDelaysTheHedge() {
    addOverlappingSamples(5);
    addOverlappingSamples(2000);
    addOverlappingSamples(2000);

    assertThat(estimate.getProposalTimeoutNanos(0)).isGreaterThan(2000 * NANOS_PER_MILLI);
  }

  @Test
  void sustainedLatencyReplacesRateOfFasterLink() {
    for (int count = 0; count < 4; count++) {
      addOverlappingSamples(5);
    }
    addOverlappingSamples(2000);
    assertThat(estimate.getRecipientCount(1000, 16, false)).as("after one outage").isEqualTo(7);
    addOverlappingSamples(2000);
    assertThat(estimate.getRecipientCount(1000, 16, false)).isEqualTo(1);
    addOverlappingSamples(5);
    assertThat(estimate.getRecipientCount(1000, 16, false)).isEqualTo(7);
  }

  private void addOverlappingSamples(long latencyMillis) {
    nowNanos += latencyMillis * NANOS_PER_MILLI;
    for (int index = 0; index < 4; index++) {
      estimate.addSample(100, 7, 16, latencyMillis * NANOS_PER_MILLI, nowNanos);
    }
  }
}
