package io.gridcast.wormhole.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TreeEraserTest {
  private static final long LARGE_BYTES = 40 << 20;

  @TempDir Path directory;

  @Test
  void erasesTreeDeeperThanLongestPath() throws IOException {
    Path tree = Files.createDirectories(directory.resolve("root/data"));
    for (int depth = 0; depth < 40; depth++) { // Built from the inside, so no path is long.
      Path parent = Files.createDirectory(directory.resolve("parent"));
      Files.move(tree, parent.resolve("d".repeat(200)));
      Files.move(parent, tree);
    }
    Files.setPosixFilePermissions(tree.resolve("d".repeat(200)), Set.of());
    TreeEraser.eraseTree(directory.resolve("root"), () -> 1);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void keepsTargetsOfLinks() throws IOException {
    Path tree = Files.createDirectories(directory.resolve("root/data"));
    Path outside = createLargeFile(directory.resolve("outside"));
    createLargeFile(tree.resolve("large"));
    Files.createLink(tree.resolve("hard"), outside);
    Files.createSymbolicLink(tree.resolve("file"), outside);
    Files.createSymbolicLink(tree.resolve("directory"), directory);
    TreeEraser.eraseTree(directory.resolve("root"), () -> 1);
    assertThat(directory.resolve("root")).doesNotExist();
    assertThat(outside).hasSize(LARGE_BYTES);
  }

  private static Path createLargeFile(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(LARGE_BYTES);
    }
    return path;
  }
}
