package io.gridcast.replica.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.Operation;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpdateCoalescerTest {
  private static final long MILLI = 1_000_000;

  private final UpdateCoalescer coalescer = new UpdateCoalescer();

  @ParameterizedTest
  @CsvSource({
    "UPDATE, 1, 60, 100",
    "UPDATE, 1, 10, 11",
    "MULTICAST, 1, 10, 100",
    "UPDATE, 128, 1, 100"
  })
  void holdsOnlySmallUpdatesOfBusyGroup(
      Operation.Kind kind, int operationCount, long gapMillis, int expectedFlushCount) {
    int flushCount = 0;
    for (int index = 0; index < 100; index++) {
      long nowNanos = index * gapMillis * MILLI;
      coalescer.addRequest(Collections.nCopies(operationCount, new Operation(kind, new byte[0])));
      flushCount += coalescer.tryFlush(nowNanos) ? 1 : 0;
      assertThat(coalescer.getDeadlineNanos()).isBetween(nowNanos, nowNanos + 150 * MILLI);
    }

    assertThat(flushCount).isEqualTo(expectedFlushCount);
  }
}
