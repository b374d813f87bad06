package io.gridcast.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Keys of few byte values, so that many are prefixes of others, end in zeros or share fragments.
 */
class MergingCursorTest {
  private static final byte[] KEY_BYTES = {0, 0, 0, 1, -128, -1};

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void findsTheNewestRowFromEveryKey(long seed) {
    Random random = new Random(seed);
    FileCatalog catalog = new FileCatalog(new MemoryDisk(), 0, LsmOptions.TINY);
    NavigableMap<byte[], Integer> expectedLengths = new TreeMap<>(Arrays::compareUnsigned);
    List<SortedRun> runs = new ArrayList<>();
    for (int valueBytes = 0; valueBytes < 150; valueBytes += 20) {
      Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
      Stream.generate(() -> createKey(random)).limit(1L << random.nextInt(11)).forEach(keys::add);
      TableWriter writer = new TableWriter(catalog, valueBytes > 0, () -> false);
      for (byte[] key : keys) {
        writer.addValue(key, new byte[valueBytes]);
        expectedLengths.put(key, valueBytes);
      }
      TableWriter.Result table = writer.finishTable();
      catalog.publishFiles(List.of(table.file()));
      runs.add(0, SortedRun.openRun(catalog, List.of(table.info()), new byte[0]));
    }
    for (int count = 0; count < 5000; count++) {
      byte[] fromKey = createKey(random);
      MergingCursor cursor = new MergingCursor(runs, run -> BlockFile::readRange, fromKey, null);
      Map.Entry<byte[], Integer> expected = expectedLengths.ceilingEntry(fromKey);
      for (int rowCount = 0; rowCount < 3 && expected != null; rowCount++) {
        assertThat(cursor.getVersion(0).copyKey()).isEqualTo(expected.getKey());
        assertThat(cursor.getVersion(0).readValue(catalog, BlockFile::readRange))
            .hasSize(expected.getValue());
        cursor.skipKey();
        expected = expectedLengths.higherEntry(expected.getKey());
      }
      assertThat(cursor.getVersionCount() == 0).isEqualTo(expected == null);
    }
  }

  private static byte[] createKey(Random random) {
    byte[] key = new byte[random.nextInt(12)];
    for (int index = 0; index < key.length; index++) {
      key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }
}
