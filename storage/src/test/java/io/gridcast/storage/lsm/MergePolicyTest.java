package io.gridcast.storage.lsm;

import static io.gridcast.storage.lsm.TestTree.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.LsmOptions;
import io.gridcast.testing.ExpectedFailure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  @Test
  @ExpectedFailure("deleted-records-keep-disk-space")
  void freesLargeValuesThatShortOnesHaveReplaced() {
    TestTree tree = new TestTree(LsmOptions.TINY);
    writeValues(tree, 0, 200, 2000);
    long fullBytes = tree.manifest.getTotalBytes();

    writeValues(tree, 0, 200, 16);
    for (int checkpoint = 0; checkpoint < 10; checkpoint++) {
      writeValues(tree, 200, 201, checkpoint);
    }

    assertThat(tree.manifest.getTotalBytes()).isLessThan(fullBytes / 4);
  }

  private static void writeValues(TestTree tree, int fromKey, int toKey, int valueBytes) {
    tree.addRun(
        memtable ->
            IntStream.range(fromKey, toKey)
                .forEach(key -> memtable.put(createKey(key), new byte[valueBytes])));
    tree.finishMerges();
  }
}
