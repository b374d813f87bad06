package io.gridcast.storage.lsm;

import static io.gridcast.storage.lsm.TestTree.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.LsmOptions;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  private final TestTree tree = new TestTree(LsmOptions.TINY);
  private final Map<Integer, Integer> rowBytesByKey = new HashMap<>();

  @Test
  void freesLargeValuesThatShortOnesHaveReplaced() {
    writeValues(IntStream.range(0, 200), 2000);
    long fullBytes = tree.manifest.getTotalBytes();

    writeValues(IntStream.range(0, 200), 16);
    for (int checkpoint = 0; checkpoint < 10; checkpoint++) {
      writeValues(IntStream.of(200), checkpoint);
    }

    assertThat(tree.manifest.getTotalBytes()).isLessThan(fullBytes / 4);
  }

  @Test
  void idleGroupFreesFilesThatKeepOneOfTheirValues() {
    writeValues(IntStream.range(0, 600), 700);
    long fullBytes = tree.manifest.getTotalBytes();

    writeValues(IntStream.range(0, 600).filter(key -> key % 6 > 0), 16);
    writeValues(IntStream.empty(), 0);

    assertThat(tree.manifest.getTotalBytes()).isLessThan(fullBytes / 3);
  }

  @Test
  void idleGroupStopsMergingAlthoughItsLiveBytesAreUnderestimated() {
    writeValues(IntStream.range(0, 200), 2000);
    writeValues(IntStream.range(0, 200).filter(key -> key % 2 > 0), 16);
    rowBytesByKey.clear();
    for (int checkpoint = 0; checkpoint < 2; checkpoint++) {
      writeValues(IntStream.empty(), 0);
    }

    tree.addRun(memtable -> {}, 0);

    assertThat(tree.manifest.getOpenStep()).isNull();
  }

  /** The replica's heap is sized for this; see {@code ResourceLimits}. */
  @Test
  void indexesOfTheLongestKeysTakeAboutATenthOfTheState() {
    TestTree fullSizeTree = new TestTree(LsmOptions.DEFAULT);
    fullSizeTree.addRun(
        memtable ->
            IntStream.range(0, 10_000)
                .mapToObj(key -> ByteBuffer.allocate(257).putInt(253, key).array())
                .forEach(key -> memtable.put(key, new byte[770])));

    assertThat(fullSizeTree.catalog.getResidentBytes() / (10_000.0 * (8 + 257 + 770)))
        .isBetween(0.1, 0.105);
  }

  private void writeValues(IntStream keyStream, int valueBytes) {
    List<Integer> keys = keyStream.boxed().toList();
    keys.forEach(key -> rowBytesByKey.put(key, 12 + valueBytes));
    tree.addRun(
        memtable -> keys.forEach(key -> memtable.put(createKey(key), new byte[valueBytes])),
        rowBytesByKey.values().stream().mapToLong(Integer::longValue).sum());
    tree.finishMerges();
  }
}
