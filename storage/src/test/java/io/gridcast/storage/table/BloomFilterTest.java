package io.gridcast.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BloomFilterTest {
  @Test
  void usesTheHashOfTheXxh3Specification() {
    assertThat(BloomFilter.hashKey(new byte[0])).isEqualTo(0x2d06800538d394c2L);
  }

  @Test
  void admitsEveryKeyAndFewOthers() {
    long[] keyHashes = hashKeys(0, 100_000).toArray();
    byte[] filter = BloomFilter.buildFilter(keyHashes);
    assertThat(countAdmitted(filter, LongStream.of(keyHashes))).isEqualTo(100_000);
    assertThat(countAdmitted(filter, hashKeys(100_000, 200_000))).isBetween(300L, 500L);
  }

  private static long countAdmitted(byte[] filter, LongStream keyHashes) {
    return keyHashes.filter(hash -> BloomFilter.mayContain(filter, 0, filter.length, hash)).count();
  }

  private static LongStream hashKeys(long fromNumber, long toNumber) {
    return LongStream.range(fromNumber, toNumber)
        .map(
            number -> BloomFilter.hashKey(ByteBuffer.allocate(Long.BYTES).putLong(number).array()));
  }
}
