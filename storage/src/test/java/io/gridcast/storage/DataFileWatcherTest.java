package io.gridcast.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.api.DataFileWatcher;
import io.gridcast.wormhole.api.DataFileWatcher.State;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What another program does to the open files of a real directory. */
class DataFileWatcherTest {
  @TempDir Path scratch;

  private final DataFileWatcher watcher = new DataFileWatcher(line -> {});
  private Path directory;
  private Path path;
  private DiskFile file;

  @BeforeEach
  void writeFirstBlock() {
    directory = scratch.resolve("data");
    path = directory.resolve("file");
    file = FileSystemDisk.openWritable(directory, watcher).openFile("file");
    writeBlock(0);
    assertThat(checkFiles(2)).isEqualTo(State.INTACT);
  }

  @Test
  void restoresEachOfManyUnwrittenFilesWithinThreeChecks() throws IOException {
    Disk disk = FileSystemDisk.openWritable(directory, watcher);
    List<DiskFile> openFiles = new ArrayList<>();
    for (int number = 0; number < 600; number++) {
      Files.createFile(directory.resolve("table-" + number));
      openFiles.add(disk.openImmutableFile("table-" + number));
    }
    Files.delete(directory.resolve("table-7"));

    assertThat(checkFiles(3)).isEqualTo(State.RESTORED);
    assertThat(directory.resolve("table-7")).exists();
    openFiles.forEach(DiskFile::close);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "replace", "delete directory", "move directory"})
  void restoresADetachedFileWithAllItsWrites(String action) throws IOException {
    switch (action) {
      case "delete" -> Files.delete(path);
      case "replace" ->
          Files.move(
              Files.copy(path, scratch.resolve("copy")), path, StandardCopyOption.ATOMIC_MOVE);
      case "move directory" -> Files.move(directory, scratch.resolve("moved"));
      default -> {
        Files.delete(path);
        Files.delete(directory);
      }
    }
    writeBlock(1);

    assertThat(checkFiles(1)).isEqualTo(State.RESTORED);
    writeBlock(2);

    assertThat(path)
        .hasBinaryContent(
            ByteBuffer.allocate(3 * DiskFile.BLOCK_BYTES)
                .put(createBlock(0))
                .put(createBlock(1))
                .put(createBlock(2))
                .array());
    assertThat(checkFiles(29)).isEqualTo(State.RESTORED);
    assertThat(checkFiles(1)).isEqualTo(State.INTACT);
  }

  @Test
  void reportsALossUntilTheFileCanBeRestored() throws IOException {
    Files.move(directory, scratch.resolve("moved"));
    Files.createFile(directory);
    assertThat(checkFiles(100)).isEqualTo(State.LOST);

    Files.delete(directory);

    assertThat(checkFiles(1)).isEqualTo(State.RESTORED);
  }

  @Test
  void reportsATruncationOfABusyFile() throws IOException {
    writeBlock(5);
    checkFiles(1);
    Files.write(path, new byte[0]);
    writeBlock(1);

    assertThat(checkFiles(100)).isEqualTo(State.LOST);
  }

  @Test
  void reportsAnOverwriteOfAnIdleFile() throws IOException {
    Files.write(path, new byte[DiskFile.BLOCK_BYTES]);
    Files.setLastModifiedTime(path, FileTime.fromMillis(0)); // The kernel's clock is coarse.

    assertThat(checkFiles(1)).isEqualTo(State.LOST);
  }

  @Test
  void ignoresTheChangesOfItsOwnProcess() throws IOException {
    writeBlock(1);
    assertThat(checkFiles(3)).isEqualTo(State.INTACT);
    file.truncate(1);
    assertThat(checkFiles(3)).isEqualTo(State.INTACT);
    file.close();
    Files.delete(path);
    assertThat(checkFiles(3)).isEqualTo(State.INTACT);
  }

  private State checkFiles(int checkCount) {
    for (int count = 0; count < checkCount; count++) {
      watcher.checkFiles();
    }
    return watcher.getState();
  }

  private void writeBlock(int index) {
    file.writeDirect((long) index * DiskFile.BLOCK_BYTES, List.of(createBlock(index)));
    file.sync();
  }

  private static ByteBuffer createBlock(int index) {
    return ByteBuffer.allocate(DiskFile.BLOCK_BYTES).putInt(0, index + 1);
  }
}
