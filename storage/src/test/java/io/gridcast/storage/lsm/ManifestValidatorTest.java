package io.gridcast.storage.lsm;

import static io.gridcast.storage.lsm.TestTree.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.BlockFileWriter;
import io.gridcast.storage.memtable.Memtable;
import io.gridcast.storage.table.TableInfo;
import io.gridcast.storage.table.TableWriter;
import io.gridcast.storage.table.ValueReference;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestValidatorTest {
  private final TestTree tree = new TestTree(LsmOptions.TINY);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void acceptsEveryStateThatCheckpointsAndMergesProduce(long seed) {
    Random random = new Random(seed);
    Set<Integer> liveKeys = new HashSet<>();
    int valueFileCount = 0;
    for (int round = 0; round < 150; round++) {
      if (random.nextBoolean() || !tree.runMergeStep()) {
        tree.addRun(memtable -> writeRandomRows(memtable, liveKeys, 8 << seed, random));
      }
      ManifestValidator.checkManifest(tree.manifest, tree.catalog);
      valueFileCount += tree.manifest.valueFiles().size();
    }
    assertThat(valueFileCount).isPositive();
  }

  @Test
  void refusesAReferenceToAnUnlistedFile() {
    TableInfo table =
        writeTable(
            writer -> writer.addReference(createKey(1), new ValueReference(Digest.ZERO, 0, 100)));

    assertRefused(List.of(table), List.of(), "reference to a file");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1_000_000})
  void refusesAValueOutsideItsFile(int position) {
    TableInfo values = writeTable(writer -> writer.addValue(createKey(1), new byte[200]));
    ValueReference reference = new ValueReference(values.digest(), position, 200);
    TableInfo table = writeTable(writer -> writer.addReference(createKey(1), reference));

    assertRefused(List.of(table), List.of(describeValues(values, 200)), "position of a value");
  }

  @Test
  void refusesACountOfLiveBytesThatAMergeWouldMakeNegative() {
    TableInfo values = writeTable(writer -> writer.addValue(createKey(1), new byte[200]));
    ValueReference reference = new ValueReference(values.digest(), 0, 200);
    TableInfo table = writeTable(writer -> writer.addReference(createKey(1), reference));

    assertRefused(List.of(table), List.of(describeValues(values, 199)), "count of live bytes");
  }

  @Test
  void refusesUnsortedKeysAndTables() {
    TableInfo unsorted =
        writeTable(
            writer -> List.of(2, 1).forEach(key -> writer.addValue(createKey(key), new byte[0])));
    TableInfo table = writeTable(writer -> writer.addValue(createKey(1), new byte[0]));

    assertRefused(List.of(unsorted), List.of(), "order of keys");
    assertRefused(List.of(table, table), List.of(), "order of tables");
  }

  @Test
  void refusesEveryChangedByteOfAnIndex() {
    TableInfo table =
        writeTable(
            writer -> {
              for (int key = 0; key < 20; key++) {
                writer.addValue(createKey(key), new byte[50]);
              }
            });
    BlockFile file = tree.catalog.getFile(table.digest());
    byte[] rowBlocks = file.readRange(0, 3 * LsmOptions.TINY.blockBytes());
    for (int offset = 0; offset < file.getTrailer().length; offset++) {
      byte[] index = file.getTrailer().clone();
      index[offset] ^= 1;
      BlockFileWriter writer = new BlockFileWriter(tree.catalog, () -> false);
      writer.appendBytes(rowBlocks);
      BlockFile forged = writer.finishFile(index);
      tree.catalog.publishFiles(List.of(forged));
      TableInfo info =
          new TableInfo(
              forged.getDigest(), table.fileBytes(), 20, 0, 0, 0, createKey(0), createKey(19));

      assertRefused(List.of(info), List.of(), "");
    }
  }

  private static void writeRandomRows(
      Memtable memtable, Set<Integer> liveKeys, int keyCount, Random random) {
    for (int key : random.ints(1 + random.nextInt(30), 0, keyCount).distinct().toArray()) {
      if (random.nextInt(4) == 0 && liveKeys.remove(key)) {
        memtable.putTombstone(createKey(key));
      } else {
        liveKeys.add(key);
        memtable.put(createKey(key), new byte[random.nextInt(random.nextBoolean() ? 100 : 900)]);
      }
    }
  }

  private TableInfo writeTable(Consumer<TableWriter> rowWriter) {
    TableWriter writer = new TableWriter(tree.catalog, true, () -> false);
    rowWriter.accept(writer);
    TableWriter.Result result = writer.finishTable();
    tree.catalog.publishFiles(List.of(result.file()));
    return result.info();
  }

  private static ValueFile describeValues(TableInfo table, int liveBytes) {
    return new ValueFile(table.digest(), table.fileBytes(), liveBytes);
  }

  private void assertRefused(List<TableInfo> tables, List<ValueFile> valueFiles, String cause) {
    Manifest manifest = new Manifest(List.of(Run.createComplete(tables)), valueFiles, 0);
    assertThatThrownBy(() -> ManifestValidator.checkManifest(manifest, tree.catalog))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(cause);
  }
}
