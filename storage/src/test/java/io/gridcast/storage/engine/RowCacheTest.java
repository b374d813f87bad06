package io.gridcast.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowCacheTest {
  private final RowCache cache = new RowCache();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void neverReturnsAReplacedOrDeletedValue() {
    Map<Integer, byte[]> expected = new HashMap<>();
    int hitCount = 0;
    for (int step = 0; step < 50_000; step++) {
      int number = random.nextInt(2000);
      byte[] cached = cache.findValue(createKey(number));
      if (cached != null) {
        hitCount++;
        assertThat(cached).isEqualTo(expected.get(number));
      }
      if (random.nextInt(8) == 0) {
        expected.remove(number);
        cache.removeRow(createKey(number));
      } else {
        byte[] value = new byte[random.nextInt(100)];
        random.nextBytes(value);
        expected.put(number, value);
        cache.putRow(createKey(number), value);
      }
    }
    assertThat(hitCount).isGreaterThan(20_000);
  }

  @Test
  void growsUntilTheUpdatedRowsFit() {
    updateRows(10_000, 200_000);
    assertThat(updateRows(10_000, 10_000)).isGreaterThan(8500);
  }

  @Test
  void staysSmallUnderScatteredUpdates() {
    updateRows(10_000_000, 200_000);
    assertThat(cache.getSlotCount()).isLessThanOrEqualTo(2048);
  }

  /** Returns the hit count. */
  private int updateRows(int rowCount, int updateCount) {
    int hitCount = 0;
    for (int step = 0; step < updateCount; step++) {
      byte[] key = createKey(random.nextInt(rowCount));
      hitCount += cache.findValue(key) == null ? 0 : 1;
      cache.putRow(key, new byte[40]);
    }
    return hitCount;
  }

  private static byte[] createKey(int number) {
    return number == 0 ? new byte[0] : BigInteger.valueOf(number).toByteArray();
  }
}
