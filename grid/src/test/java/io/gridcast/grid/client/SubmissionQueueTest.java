package io.gridcast.grid.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class SubmissionQueueTest {
  @Test
  void callbackMayWaitForLaterEntry() {
    Executor executor =
        task -> {
          Thread thread = new Thread(task);
          thread.setDaemon(true);
          thread.start();
        };
    SubmissionQueue queue = new SubmissionQueue(executor);
    CompletableFuture<Integer> prerequisite = new CompletableFuture<>();
    CompletableFuture<Integer> first =
        queue.enqueueSubmission(prerequisite, CompletableFuture::completedFuture);
    CompletableFuture<Integer> second =
        queue.enqueueSubmission(
            CompletableFuture.completedFuture(2), CompletableFuture::completedFuture);
    CompletableFuture<Integer> callback = first.handle((value, failure) -> second.join());

    executor.execute(() -> prerequisite.completeExceptionally(new IllegalStateException()));

    assertThat(callback).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(2);
  }
}
