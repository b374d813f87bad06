package io.gridcast.replica.ordering;

import static io.gridcast.replica.ordering.ClientBudgetsTest.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.SignedRequest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BulkLimiterTest {
  private static final long MILLISECOND = 1_000_000;

  /** The reserved rate pays for 4 of these a second, and the shared rate for 128. */
  private static final SignedRequest LARGE = createRequest(ClientId.ofSubstation(1), 1, 65_300);

  @Test
  void loneClientGetsTheWholeSharedRate() {
    assertThat(countAdmitted(new BulkLimiter(() -> 1), 1, 2000)[0]).isBetween(256, 280);
  }

  @Test
  void clientsDivideTheSharedRateEqually() {
    assertThat(Arrays.stream(countAdmitted(new BulkLimiter(() -> 1), 8, 2000)).boxed())
        .allSatisfy(count -> assertThat(count).isBetween(40, 52)); // The first also gets the burst.
  }

  @Test
  void burstsOfManyClientsDoNotAddUp() {
    // Their own limits would admit 51 requests of each.
    assertThat(Arrays.stream(countAdmitted(new BulkLimiter(() -> 1), 8, 1)).sum())
        .isBetween(16, 24);
  }

  @Test
  void congestionReducesTheSharedRate() {
    assertThat(countAdmitted(new BulkLimiter(() -> 32), 1, 2000)[0]).isBetween(16, 20);
  }

  @Test
  void clientWithinItsReservedRateNeverWaits() {
    BulkLimiter limiter = new BulkLimiter(() -> 1);
    BulkLimiter.Usage accomplice = new BulkLimiter.Usage();
    BulkLimiter.Usage correct = new BulkLimiter.Usage();
    SignedRequest telemetry = createRequest(ClientId.ofSubstation(2), 50, 200);
    for (long nowNanos = 0; nowNanos < 5000 * MILLISECOND; nowNanos += 50 * MILLISECOND) {
      for (int count = 0; count < 100; count++) {
        limiter.chargeRequest(accomplice, LARGE, nowNanos);
      }
      assertThat(correct.getReadyNanos()).isLessThanOrEqualTo(nowNanos);
      limiter.chargeRequest(correct, telemetry, nowNanos);
    }
    assertThat(accomplice.getReadyNanos()).isGreaterThan(5000 * MILLISECOND);
  }

  private static int[] countAdmitted(BulkLimiter limiter, int clientCount, int durationMillis) {
    List<BulkLimiter.Usage> usages =
        Stream.generate(BulkLimiter.Usage::new).limit(clientCount).toList();
    int[] counts = new int[clientCount];
    for (long nowNanos = 0; nowNanos < durationMillis * MILLISECOND; nowNanos += MILLISECOND) {
      for (int index = 0; index < clientCount; index++) {
        while (usages.get(index).getReadyNanos() <= nowNanos) {
          limiter.chargeRequest(usages.get(index), LARGE, nowNanos);
          counts[index]++;
        }
      }
    }
    return counts;
  }
}
