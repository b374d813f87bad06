package io.gridcast.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestArrivalsTest {
  private final RequestArrivals arrivals = new RequestArrivals();

  @Test
  void replyRemovesTheEarlierRequestsThatARestoreHasDropped() {
    for (long requestId = 1; requestId <= 3; requestId++) {
      arrivals.addArrival(requestId, 100 * requestId);
    }

    assertThat(arrivals.takeArrivalNanos(2)).isEqualTo(200);
    assertThat(arrivals.takeArrivalNanos(1)).isNull();
    assertThat(arrivals.takeArrivalNanos(3)).isEqualTo(300);
  }

  @Test
  void replyToARequestThatArrivedElsewhereRemovesNothing() {
    arrivals.addArrival(1, 100);

    assertThat(arrivals.takeArrivalNanos(2)).isNull();
    assertThat(arrivals.takeArrivalNanos(1)).isEqualTo(100);
  }
}
