package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.StateStore;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/** A {@link TreeMap} that receives the same random writes as stores, and is compared with them. */
final class StateModel {
  private static final byte[] MIN_KEY = {};
  private static final byte[] MAX_KEY = {-1, -1, -1, -1};

  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private final Random random;
  private final int keyCount;

  StateModel(Random random, int keyCount) {
    this.random = random;
    this.keyCount = keyCount;
  }

  StateModel copyModel() {
    StateModel copy = new StateModel(random, keyCount);
    copy.entries.putAll(entries);
    return copy;
  }

  /** Puts {@code count} random entries, mostly small, some empty and some above a leaf's size. */
  void putEntries(int count, StateStore... stores) {
    for (int index = 0; index < count; index++) {
      byte[] key = createKey();
      byte[] value = new byte[random.nextInt(random.nextInt(20) == 0 ? 700 : 40)];
      random.nextBytes(value);
      entries.put(key, value);
      Arrays.stream(stores).forEach(store -> store.put(key, value));
    }
  }

  /** Applies puts, deletions of single keys and, sometimes, of a range or of everything. */
  void writeEntries(int maxCount, StateStore... stores) {
    for (int remaining = random.nextInt(maxCount); remaining > 0; remaining--) {
      if (random.nextInt(3) > 0) {
        putEntries(1, stores);
      } else {
        deleteKey(createKey(), stores);
      }
    }
    if (random.nextInt(5) == 0) {
      byte[] fromKey = random.nextInt(3) == 0 ? MIN_KEY : createKey();
      entries.tailMap(fromKey).keySet().stream()
          .limit(random.nextInt(keyCount))
          .toList()
          .forEach(key -> deleteKey(key, stores));
    }
  }

  void assertRandomReadsMatch(StateStore store) {
    for (int index = 0; index < 20; index++) {
      byte[] key = createKey();
      assertThat(store.get(key)).isEqualTo(entries.get(key));
    }
    byte[] fromKey = createKey();
    byte[] toKey = createKey();
    int maxCount = random.nextInt(50);
    for (int repetition = 0; repetition < 4; repetition++) { // This fills the scan cache.
      assertScanMatches(store, fromKey, toKey, 1 + (maxCount + repetition) % 4);
    }
    assertScanMatches(store, fromKey, toKey, maxCount);
  }

  void assertStateMatches(StateStore store) {
    assertScanMatches(store, MIN_KEY, MAX_KEY, Integer.MAX_VALUE);
  }

  private void assertScanMatches(StateStore store, byte[] fromKey, byte[] toKey, int maxCount) {
    List<Map.Entry<byte[], byte[]>> expected =
        entries.tailMap(fromKey).entrySet().stream()
            .takeWhile(entry -> Arrays.compareUnsigned(entry.getKey(), toKey) < 0)
            .limit(maxCount)
            .toList();
    assertThat(formatEntries(store.scan(fromKey, toKey, maxCount)))
        .isEqualTo(formatEntries(expected));
  }

  private void deleteKey(byte[] key, StateStore... stores) {
    entries.remove(key);
    Arrays.stream(stores).forEach(store -> store.delete(key));
  }

  /** Keys use all byte values, and a few are empty or longer than a tiny branch. */
  private byte[] createKey() {
    int number = random.nextInt(keyCount);
    int length = number == 0 ? 0 : number % 97 == 0 ? StateStore.MAX_KEY_BYTES : 2 + number % 5;
    return Arrays.copyOf(new byte[] {(byte) number, (byte) (number >> 8)}, length);
  }

  private static List<String> formatEntries(List<Map.Entry<byte[], byte[]>> entries) {
    HexFormat hex = HexFormat.of();
    return entries.stream()
        .map(entry -> hex.formatHex(entry.getKey()) + "=" + hex.formatHex(entry.getValue()))
        .toList();
  }
}
