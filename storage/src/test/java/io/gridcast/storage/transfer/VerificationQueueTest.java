package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.VerificationQueue.MAX_TASK_COUNT;
import static io.gridcast.storage.transfer.VerificationQueue.MIN_TASK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class VerificationQueueTest {
  @Test
  void usesAllTasksOnADeviceWhoseReadsOverlap() {
    assertThat(findMaxLimit(taskCount -> 5000 + 10L * taskCount)).isEqualTo(MAX_TASK_COUNT);
  }

  @Test
  void addsAtMostOneTaskOnASaturatedDevice() {
    assertThat(findMaxLimit(taskCount -> 1000L * taskCount)).isEqualTo(MIN_TASK_COUNT + 1);
  }

  private static int findMaxLimit(IntToLongFunction pieceNanos) {
    int limit = MIN_TASK_COUNT;
    int maxLimit = limit;
    for (int file = 0; file < 100; file++) {
      limit =
          VerificationQueue.adjustLimit(
              limit, pieceNanos.applyAsLong(limit), pieceNanos.applyAsLong(MIN_TASK_COUNT));
      maxLimit = Math.max(maxLimit, limit);
    }
    return maxLimit;
  }
}
