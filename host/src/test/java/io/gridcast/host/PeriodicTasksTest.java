package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicTasksTest {
  @Test
  void reportsAnErrorAndRepeatsTheTask() throws InterruptedException {
    CountDownLatch failures = new CountDownLatch(2);
    try (PeriodicTasks tasks = new PeriodicTasks(cause -> failures.countDown())) {
      tasks.repeatTask(
          Duration.ofMillis(1),
          () -> {
            throw new OutOfMemoryError("injected");
          });

      assertThat(failures.await(20, TimeUnit.SECONDS)).isTrue();
    }
  }
}
