package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ElasticThreadPoolTest {
  @Test
  void runsEachTaskOfConcurrentCallersWithinItsThreadLimit() throws InterruptedException {
    ElasticThreadPool pool = new ElasticThreadPool("test", 3);
    CountDownLatch remaining = new CountDownLatch(20_000);
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    Runnable task =
        () -> {
          threads.add(Thread.currentThread());
          remaining.countDown();
        };
    assertThat(pool.tryHandOff(task)).isFalse();

    IntStream.range(0, 20_000)
        .parallel()
        .filter(index -> !pool.tryHandOff(task))
        .forEach(index -> pool.execute(task));

    remaining.await();
    assertThat(threads).hasSizeBetween(1, 3);
  }
}
