package io.gridcast.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.StateStore;
import io.gridcast.wormhole.api.DataFileWatcher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bulk loader, and copies of its result, on real files and in the product's sizes. */
class OfflineCheckpointTest {
  private static final int GROUP = 7;
  private static final int ROW_COUNT = 60_000;

  @TempDir Path directory;

  /** Stored roots and the other replicas' votes depend on every byte of the format. */
  @Test
  void loadsRowsWithTheRootOfFormatVersionOne() {
    assertThat(loadRows(openDisk("state")).toString())
        .isEqualTo("1f0825d68bc22be59ec90b572d7485fee2c42c6958442410555254536350047e");
  }

  @Test
  void combinesDamagedCopies() throws IOException {
    Digest root = loadRows(openDisk("first"));
    importCheckpoint("second", root, "first").close();
    damageLargestFile("first", 0);
    assertThatThrownBy(() -> importCheckpoint("target", root, "first", "absent"))
        .isInstanceOf(DamagedStateException.class)
        .hasMessageContaining("no state directory holds all of file=");
    damageLargestFile("second", 1 << 20);

    try (OfflineCheckpoint checkpoint = importCheckpoint("target", root, "second")) {
      Snapshot state = checkpoint.openState();
      Iterator<Map.Entry<byte[], byte[]>> rows = state.iterateRange(new byte[0], new byte[] {1});
      for (int number = 0; number < ROW_COUNT; number++) {
        Map.Entry<byte[], byte[]> row = rows.next();
        assertThat(Arrays.equals(row.getKey(), createKey(number))).isTrue();
        assertThat(Arrays.equals(row.getValue(), createValue(number))).isTrue();
      }
      assertThat(rows.hasNext()).isFalse();
      assertThat(state.get(createKey(0))).hasSize(StateStore.MAX_VALUE_BYTES);
    }
    assertThat(openDisk("target").listFiles()).hasSize(3).isEqualTo(openDisk("first").listFiles());
  }

  @Test
  void replacesSymbolicLinksInsteadOfFollowingThem() throws IOException {
    Digest root = loadRows(openDisk("source"));
    Path outside = Files.writeString(directory.resolve("outside"), "unchanged");
    Path target = Files.createDirectory(directory.resolve("target"));
    for (String name : openDisk("source").listFiles()) {
      Files.createSymbolicLink(target.resolve(name), directory.resolve("source").resolve(name));
      Files.createSymbolicLink(target.resolve(name + ".part"), outside);
    }
    importCheckpoint("target", root, "source").close();
    assertThat(outside).hasContent("unchanged");
    assertThat(openDisk("target").listFiles()).isEqualTo(openDisk("source").listFiles());
  }

  @Test
  void watcherRestoresDeletedFiles() throws IOException {
    Digest root = loadRows(openDisk("state"));
    DataFileWatcher watcher = new DataFileWatcher(finding -> {});
    Disk disk = FileSystemDisk.openWritable(directory.resolve("state"), watcher);
    try (OfflineCheckpoint checkpoint =
        OfflineCheckpoint.importCheckpoint(disk, GROUP, root, List.of(), LsmOptions.DEFAULT)) {
      for (String name : disk.listFiles()) {
        Files.delete(directory.resolve("state").resolve(name));
      }
      watcher.checkFiles();
      assertThat(watcher.getState()).isEqualTo(DataFileWatcher.State.RESTORED);
      assertThat(checkpoint.openState().get(createKey(9))).isEqualTo(createValue(9));
    }
    importCheckpoint("state", root).close();
  }

  @Test
  void rejectsUnsortedAndOversizedRowsAndLeavesNoFile() {
    Disk disk = openDisk("state");
    try (BulkLoader loader = new BulkLoader(disk, GROUP, LsmOptions.DEFAULT)) {
      loader.addRow(createKey(2), new byte[0]);
      assertThatThrownBy(() -> loader.addRow(createKey(2), new byte[0]))
          .hasMessage("key=00000002 is not above previousKey=00000002");
      assertThatThrownBy(() -> loader.addRow(createKey(3), new byte[1 << 20]))
          .hasMessageContaining("valueBytes=1048576 exceeds");
    }
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void emptyStateHasNoFile() {
    try (BulkLoader loader = new BulkLoader(openDisk("state"), GROUP, LsmOptions.DEFAULT)) {
      assertThat(loader.finishLoad()).isEqualTo(Digest.ZERO);
    }
    try (OfflineCheckpoint checkpoint = importCheckpoint("state", Digest.ZERO)) {
      assertThat(checkpoint.openState().get(createKey(0))).isNull();
    }
    assertThat(openDisk("state").listFiles()).isEmpty();
  }

  private Disk openDisk(String name) {
    return FileSystemDisk.openWritable(directory.resolve(name));
  }

  private OfflineCheckpoint importCheckpoint(String target, Digest root, String... sources) {
    List<Disk> disks =
        Stream.of(sources).map(directory::resolve).map(FileSystemDisk::openReadOnly).toList();
    return OfflineCheckpoint.importCheckpoint(
        openDisk(target), GROUP, root, disks, LsmOptions.DEFAULT);
  }

  private void damageLargestFile(String name, long position) throws IOException {
    Path largest =
        openDisk(name).listFiles().stream()
            .map(directory.resolve(name)::resolve)
            .max(Comparator.comparingLong(path -> path.toFile().length()))
            .orElseThrow();
    try (FileChannel channel = FileChannel.open(largest, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(createValue(100)), position);
    }
  }

  private static Digest loadRows(Disk disk) {
    try (BulkLoader loader = new BulkLoader(disk, GROUP, LsmOptions.DEFAULT)) {
      IntStream.range(0, ROW_COUNT)
          .forEach(number -> loader.addRow(createKey(number), createValue(number)));
      return loader.finishLoad();
    }
  }

  private static byte[] createKey(int number) {
    int keyBytes = number % 1000 == 0 ? StateStore.MAX_KEY_BYTES : Integer.BYTES;
    return ByteBuffer.allocate(keyBytes).putInt(number).array();
  }

  private static byte[] createValue(int number) {
    int valueBytes = number % 10 == 0 ? 1020 + number % 9 : number % 400;
    byte[] value = new byte[number == 0 ? StateStore.MAX_VALUE_BYTES : valueBytes];
    new Random(number).nextBytes(value);
    return value;
  }
}
