package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskUsageTest {
  private static final long ALLOCATED_BYTES = 8 << 20;
  private static final int MAX_FILE_COUNT = 4096;

  @TempDir Path directory;

  @Test
  void countsBlocksBeyondTheEndOfAFileOnce() throws IOException {
    Path file = allocateBlocks(directory.resolve("file"));
    Files.createLink(directory.resolve("link"), file);

    assertThat(
            DiskUsage.measureTrees(List.of(directory), MAX_FILE_COUNT)
                .get(directory)
                .getByteCount())
        .isBetween(ALLOCATED_BYTES, 2 * ALLOCATED_BYTES - 1);
  }

  @Test
  void countsBlocksOfALinkedFile() throws IOException {
    Path link =
        Files.createSymbolicLink(directory.resolve("7"), allocateBlocks(directory.resolve("file")));
    DiskUsage usage = new DiskUsage(MAX_FILE_COUNT);

    usage.addLinkedFiles(List.of(link, directory.resolve("closed")));

    assertThat(usage.getByteCount()).isGreaterThanOrEqualTo(ALLOCATED_BYTES);
  }

  @Test
  void measuresTheTreesAfterOneWithTooManyFilesAndFollowsNoLink() throws IOException {
    Path full = Files.createDirectory(directory.resolve("full"));
    for (int index = 0; index < MAX_FILE_COUNT + 100; index++) {
      Files.createFile(full.resolve("file\n" + index));
    }
    Path missing = directory.resolve("missing");
    Path last = Files.createDirectory(directory.resolve("last tree"));
    Files.createSymbolicLink(last.resolve("link"), full);

    Map<Path, DiskUsage> usages =
        DiskUsage.measureTrees(List.of(full, missing, last), MAX_FILE_COUNT);

    assertThat(usages.get(full).getFileCount()).isEqualTo(MAX_FILE_COUNT + 1);
    assertThat(usages.get(missing).getFileCount()).isZero();
    assertThat(usages.get(last).getFileCount()).isEqualTo(2);
  }

  private static Path allocateBlocks(Path file) throws IOException {
    Files.createFile(file);
    assertThat(
            ChildProcesses.findFailure(
                List.of("fallocate", "--keep-size", "-l", "" + ALLOCATED_BYTES, file.toString())))
        .isEmpty();
    return file;
  }
}
