package io.gridcast.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeadlineHeapTest {
  private static final long SEED = 1;

  @Test
  void returnsTheEarliestDeadlineAfterRandomChanges() {
    Random random = new Random(SEED);
    DeadlineHeap heap = new DeadlineHeap();
    List<DeadlineHeap.Timer> timers = Stream.generate(DeadlineHeap.Timer::new).limit(40).toList();
    long[] deadlines = new long[timers.size()];
    Arrays.fill(deadlines, Long.MAX_VALUE);
    for (int step = 0; step < 20_000; step++) {
      int index = random.nextInt(deadlines.length);
      deadlines[index] = random.nextInt(4) == 0 ? Long.MAX_VALUE : random.nextInt(200) - 100;
      heap.setDeadline(timers.get(index), deadlines[index]);

      long expected = Arrays.stream(deadlines).min().orElseThrow();
      assertThat(heap.getFirstDeadline()).as("seed=%d step=%d", SEED, step).isEqualTo(expected);
      if (expected != Long.MAX_VALUE && random.nextInt(8) == 0) {
        int removedIndex = timers.indexOf(heap.removeFirst());
        assertThat(deadlines[removedIndex]).as("seed=%d step=%d", SEED, step).isEqualTo(expected);
        deadlines[removedIndex] = Long.MAX_VALUE;
      }
    }
  }
}
