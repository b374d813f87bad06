package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.testing.ExpectedFailure;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class GroupCallsTest {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(10);

  private final CompletableFuture<String> firstResult = new CompletableFuture<>();
  private final CompletableFuture<String> secondResult = new CompletableFuture<>();
  private final Map<Integer, CompletableFuture<String>> results =
      Map.of(0, firstResult, 1, secondResult);

  @Test
  void waitsBeyondTheConnectTimeoutForAConnectedGroup() {
    AtomicInteger checkCount = new AtomicInteger();

    GroupCalls.failDisconnectedCalls(
        results,
        group -> {
          if (group == 0 && checkCount.incrementAndGet() == 5) {
            firstResult.complete("entry");
          }
          return group == 0;
        },
        CONNECT_TIMEOUT);

    assertThat(firstResult).isCompletedWithValue("entry");
    assertThat(secondResult).isCompletedExceptionally();
  }

  /** Until the timeout, the events equal those of the next test, whose calls must fail. */
  @Test
  @ExpectedFailure("add-abandons-connected-group")
  void waitsForAGroupThatConnectsAfterTheConnectTimeout() {
    AtomicInteger checkCount = new AtomicInteger();

    GroupCalls.failDisconnectedCalls(
        Map.of(0, firstResult),
        group -> checkCount.incrementAndGet() > 1 && firstResult.complete("entry"),
        CONNECT_TIMEOUT);

    assertThat(firstResult).isCompletedWithValue("entry");
  }

  @Test
  void failsAllCallsAfterOneConnectTimeoutIfNoGroupIsConnected() {
    AtomicInteger checkCount = new AtomicInteger();

    GroupCalls.failDisconnectedCalls(
        results, group -> checkCount.incrementAndGet() < 0, CONNECT_TIMEOUT);

    assertThat(checkCount).hasValue(results.size());
    for (CompletableFuture<String> result : results.values()) {
      assertThatThrownBy(() -> result.getNow(""))
          .hasRootCauseMessage("no member was connected after 10 ms");
    }
  }
}
