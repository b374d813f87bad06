package io.gridcast.replica.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.LogEntry;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchRetentionTest {
  private static final int BATCH_COUNT = 2000;

  @Test
  void keepsBoundedBytesOfObsoleteBatches() {
    assertThat(countKeptMib(60)).isEqualTo(128);
  }

  @Test
  void keepsMoreOfABurstForASlowMember() {
    assertThat(countKeptMib(10)).isEqualTo(512);
  }

  @Test
  void keeps20SecondsOf8000BatchesPerSecond() {
    BatchRetention retention = new BatchRetention();
    long lastIndex = 30 * 8000;
    for (long index = 1; index <= lastIndex; index++) {
      LogEntry.BatchCommitted entry =
          new LogEntry.BatchCommitted(index, 125 * index, createDigest(index));
      retention.onCommitted(entry);
      retention.onApplied(entry, 400);
      retention.releaseThrough(index, entry.timestampMicros(), Integer.MAX_VALUE);
    }

    assertThat(retention.isKept(createDigest(lastIndex - 20 * 8000 + 1))).isTrue();
    assertThat(retention.isKept(createDigest(lastIndex - 20 * 8000))).isFalse();
  }

  private static long countKeptMib(long ageSeconds) {
    BatchRetention retention = new BatchRetention();
    for (long index = 1; index <= BATCH_COUNT; index++) {
      LogEntry.BatchCommitted entry = new LogEntry.BatchCommitted(index, 0, createDigest(index));
      retention.onCommitted(entry);
      retention.onApplied(entry, 1 << 20);
      retention.releaseThrough(index, ageSeconds * 1_000_000, Integer.MAX_VALUE);
    }
    return LongStream.rangeClosed(1, BATCH_COUNT)
        .filter(index -> retention.isKept(createDigest(index)))
        .count();
  }

  private static Digest createDigest(long index) {
    return new Digest(index, 0, 0, 0);
  }
}
