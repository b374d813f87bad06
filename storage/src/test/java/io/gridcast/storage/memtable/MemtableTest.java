package io.gridcast.storage.memtable;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MemtableTest {
  private static final long SEED = 1;
  private static final int[] VALUE_LENGTHS = {0, 4, 4, 38, 38, 38, 255, 256, 300, 1000};

  private final Random random = new Random(SEED);
  private final Memtable memtable = new Memtable(SEED);
  private final TreeMap<byte[], String> expected = new TreeMap<>(Arrays::compareUnsigned);

  @Test
  void agreesWithASortedMap() {
    System.out.println("seed=" + SEED);
    for (int step = 0; step < 100_000; step++) {
      byte[] key = drawKey();
      switch (random.nextInt(8)) {
        case 0 -> {
          String previous = expected.put(key, "tombstone");
          assertThat(memtable.putTombstone(key))
              .isEqualTo(previous != null && !previous.equals("tombstone"));
        }
        case 1 -> {
          memtable.remove(key);
          expected.remove(key);
        }
        case 2, 3 -> assertThat(formatValue(memtable.get(key))).isEqualTo(expected.get(key));
        default -> {
          byte[] value = new byte[VALUE_LENGTHS[random.nextInt(VALUE_LENGTHS.length)]];
          random.nextBytes(value);
          memtable.put(key, value);
          expected.put(key, formatValue(value));
        }
      }
      byte[] toKey = drawKey();
      if (step % 200 == 0 && Arrays.compareUnsigned(key, toKey) < 0) {
        assertEntries(memtable.iterateRange(key, toKey), expected.subMap(key, toKey));
      }
    }
    assertEntries(memtable.iterateAll(), expected);
  }

  @Test
  void countsNeitherOverwrittenNorRemovedValues() {
    byte[] smallKey = {1};
    byte[] largeKey = {2};
    memtable.put(smallKey, new byte[38]);
    memtable.put(largeKey, new byte[10_000]);
    long byteCount = memtable.getByteCount();

    memtable.put(smallKey, new byte[38]);
    memtable.put(largeKey, new byte[10_000]);
    assertThat(memtable.getByteCount()).isEqualTo(byteCount);
    memtable.remove(largeKey);
    assertThat(memtable.getByteCount()).isEqualTo(byteCount - 10_000);
  }

  @Test
  void countsWritesAlikeWhereverTheirRowsAreStored() {
    long expectedBytes = 0;
    for (int length = 0; length < 1000; length++) {
      memtable.put(new byte[] {(byte) (length >> 8), (byte) length}, new byte[length]);
      expectedBytes += 64 + 2 + length;
      assertThat(memtable.getByteCount()).isEqualTo(expectedBytes);
    }
  }

  /** Keys in 6 sections, of up to 300 bytes. */
  private byte[] drawKey() {
    byte[] key = new byte[random.nextInt(4) * 100];
    if (key.length > 0) {
      key[0] = (byte) (50 * random.nextInt(6));
      key[key.length - 1] = (byte) (2 * random.nextInt(128));
    }
    return key;
  }

  private static void assertEntries(
      Iterator<Map.Entry<byte[], byte[]>> actual, Map<byte[], String> entries) {
    entries.forEach(
        (key, value) -> {
          Map.Entry<byte[], byte[]> entry = actual.next();
          assertThat(entry.getKey()).isEqualTo(key);
          assertThat(formatValue(entry.getValue())).isEqualTo(value);
        });
    assertThat(actual.hasNext()).isFalse();
  }

  private static String formatValue(byte[] value) {
    if (value == null) {
      return null;
    }
    return Memtable.isTombstone(value) ? "tombstone" : HexFormat.of().formatHex(value);
  }
}
