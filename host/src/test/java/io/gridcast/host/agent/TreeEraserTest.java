package io.gridcast.host.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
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

  @Test
  void keepsTargetOfALinkThatIsExchangedWithAnEntryDuringTheErasure() throws Exception {
    Path tree = Files.createDirectories(directory.resolve("root/data"));
    Path outside = createLargeFile(directory.resolve("outside"));
    Files.setPosixFilePermissions(outside, PosixFilePermissions.fromString("rw-------"));
    for (int index = 0; index < 300; index++) {
      createLargeFile(tree.resolve("file-" + index));
    }
    // The flag 2 is RENAME_EXCHANGE. The link has a directory of its own, which is not erased.
    String program =
        """
        import ctypes, os, sys
        tree, outside = sys.argv[1:]
        directory, exchange = os.open(tree, os.O_RDONLY), ctypes.CDLL(None).renameat2
        names = os.listdir(directory)
        for name in names:
            os.symlink(outside, f"{outside}-{name}")
        print("ready", flush=True)
        for name in names:
            while exchange(directory, name.encode(), directory, f"{outside}-{name}".encode(), 2) == 0:
                pass
        """;
    Process writer =
        new ProcessBuilder("/usr/bin/python3", "-c", program, tree.toString(), outside.toString())
            .start();
    try {
      assertThat(writer.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("ready");
      TreeEraser.eraseTree(directory.resolve("root"), () -> 6);
    } finally {
      writer.destroyForcibly().waitFor();
    }

    assertThat(outside).hasSize(LARGE_BYTES);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(outside)))
        .isEqualTo("rw-------");
    assertThat(directory.resolve("root")).doesNotExist();
  }

  @Test
  void boundsPacedStepsOfTreeWithManySparseFiles() throws IOException {
    Path tree = Files.createDirectories(directory.resolve("root/data"));
    for (int index = 0; index < 1000; index++) {
      createLargeFile(tree.resolve("sparse-" + index));
    }
    AtomicInteger pauseCount = new AtomicInteger();

    TreeEraser.eraseTree(directory.resolve("root"), () -> 6 + pauseCount.incrementAndGet());

    assertThat(directory).isEmptyDirectory();
    assertThat(pauseCount).as("pauses of 10,000 possible steps").hasValue(4096);
  }

  @Test
  void halvesPauseForEachWaitingTreeOrMissingGibibyte() {
    assertThat(TreeEraser.computePauseNanos(1000, 0, 7L << 30)).isEqualTo(64_000);
    assertThat(TreeEraser.computePauseNanos(1000, 1, 100L << 30)).isEqualTo(32_000);
    assertThat(TreeEraser.computePauseNanos(1000, 1, 5L << 30)).isEqualTo(16_000);
    assertThat(TreeEraser.computePauseNanos(1000, 0, 0)).isEqualTo(1000);
  }

  private static Path createLargeFile(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(LARGE_BYTES);
    }
    return path;
  }
}
