package io.gridcast.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanCacheTest {
  private static final byte[] END_KEY = {9};

  private final Random random = new Random(1);
  private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private int seekCount;

  ScanCacheTest() {
    while (rows.size() < 100) {
      rows.put(createKey(), new byte[random.nextInt(100)]);
    }
  }

  @ParameterizedTest
  @CsvSource({"500, 0", "5000, 0", "5000, 10", "30000, 30", "1000000, 5"})
  void returnsTheRowsOfItsSource(int maxBytes, int coldPercent) {
    ScanCache cache = createCache(maxBytes, coldPercent);
    for (int count = 0; count < 20_000; count++) {
      byte[][] bounds = {createKey(), random.nextBoolean() ? END_KEY : createKey()};
      Arrays.sort(bounds, Arrays::compareUnsigned);
      int maxCount = random.nextInt(20);

      assertThat(takeRows(cache.iterateRange(bounds[0], bounds[1]), maxCount))
          .isEqualTo(takeRows(rows.subMap(bounds[0], bounds[1]).entrySet().iterator(), maxCount));
    }
  }

  @ParameterizedTest
  @CsvSource({"1000000, 0, 1", "1000000, 100, 2", "1000, 0, 2"})
  void cachesOnlyHotRowsThatFit(int maxBytes, int coldPercent, int expectedSeekCount) {
    ScanCache cache = createCache(maxBytes, coldPercent);

    takeRows(cache.iterateRange(new byte[0], END_KEY), 1000);
    takeRows(cache.iterateRange(new byte[] {1}, END_KEY), 1000);

    assertThat(seekCount).isEqualTo(expectedSeekCount);
  }

  @Test
  void doesNotSeekBeyondTheLastRowOfARepeatedScan() {
    ScanCache cache = createCache(1 << 20, 0);

    takeRows(cache.iterateRange(new byte[] {1}, END_KEY), 10);
    takeRows(cache.iterateRange(new byte[] {1}, END_KEY), 10);

    assertThat(seekCount).isOne();
  }

  /** Many of these keys are another's immediate successor. */
  private byte[] createKey() {
    byte[] key = new byte[random.nextInt(6)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) random.nextInt(3);
    }
    return key;
  }

  private ScanCache createCache(int maxBytes, int coldPercent) {
    return new ScanCache((fromKey, toKey) -> seekSource(fromKey, toKey, coldPercent), maxBytes);
  }

  private ScanCache.SourceIterator seekSource(byte[] fromKey, byte[] toKey, int coldPercent) {
    seekCount++;
    Iterator<Map.Entry<byte[], byte[]>> range = rows.subMap(fromKey, toKey).entrySet().iterator();
    return new ScanCache.SourceIterator() {
      @Override
      public boolean isHot() {
        return random.nextInt(100) >= coldPercent;
      }

      @Override
      public boolean hasNext() {
        return range.hasNext();
      }

      @Override
      public Map.Entry<byte[], byte[]> next() {
        return range.next();
      }
    };
  }

  private static List<Map.Entry<byte[], byte[]>> takeRows(
      Iterator<Map.Entry<byte[], byte[]>> range, int maxCount) {
    List<Map.Entry<byte[], byte[]>> taken = new ArrayList<>();
    while (taken.size() < maxCount && range.hasNext()) {
      taken.add(range.next());
    }
    return taken;
  }
}
