package io.gridcast.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceReclaimerTest {
  private static final byte[] LARGE_CONTENT = new byte[SpaceReclaimer.MIN_DEFERRED_FILE_BYTES];

  private final List<Runnable> tasks = new ArrayList<>();

  @TempDir Path directory;

  @Test
  void freesALargeFileLaterAndSparesANewFileOfItsName() throws IOException {
    Path file = Files.write(directory.resolve("table"), LARGE_CONTENT);

    new SpaceReclaimer(tasks::add).deleteFile(file);

    assertThat(file).doesNotExist();
    assertThat(isDeletedFileOpen(file)).isTrue();
    Files.writeString(file, "new");
    tasks.forEach(Runnable::run);
    assertThat(isDeletedFileOpen(file)).isFalse();
    assertThat(file).hasContent("new");
  }

  @Test
  void freesAFileAtOnceIfTheQueueIsFull() throws IOException {
    Path file = Files.write(directory.resolve("table"), LARGE_CONTENT);

    new SpaceReclaimer(
            task -> {
              throw new RejectedExecutionException();
            })
        .deleteFile(file);

    assertThat(file).doesNotExist();
    assertThat(isDeletedFileOpen(file)).isFalse();
  }

  @Test
  void freesAFileAtOnceWhileTheByteLimitIsReached() throws IOException {
    Path sparseFile = directory.resolve("sparse");
    try (RandomAccessFile output = new RandomAccessFile(sparseFile.toFile(), "rw")) {
      output.setLength(SpaceReclaimer.MAX_DEFERRED_BYTES);
    }
    SpaceReclaimer reclaimer = new SpaceReclaimer(tasks::add);
    reclaimer.deleteFile(sparseFile);
    Path file = directory.resolve("table");

    reclaimer.deleteFile(Files.write(file, LARGE_CONTENT));
    assertThat(isDeletedFileOpen(file)).isFalse();

    tasks.remove(0).run();
    reclaimer.deleteFile(Files.write(file, LARGE_CONTENT));
    assertThat(isDeletedFileOpen(file)).isTrue();
    tasks.forEach(Runnable::run);
  }

  @Test
  void pausesByFileSizeUnlessTheBacklogIsLargeOrTheDiskIsNearlyFull() {
    assertThat(SpaceReclaimer.computePauseNanos(3 << 20, 200 << 20, 1L << 40))
        .isEqualTo(500_000_000);
    assertThat(SpaceReclaimer.computePauseNanos(1L << 40, 0, 1L << 40)).isEqualTo(1_000_000_000);
    assertThat(SpaceReclaimer.computePauseNanos(3 << 20, 300 << 20, 1L << 40))
        .isEqualTo(100_000_000);
    assertThat(SpaceReclaimer.computePauseNanos(3 << 20, 0, 1L << 30)).isEqualTo(100_000_000);
  }

  @Test
  void defersNoSmallFileLinkOrMissingFile() throws IOException {
    Path target = Files.write(directory.resolve("target"), LARGE_CONTENT);
    SpaceReclaimer reclaimer = new SpaceReclaimer(tasks::add);

    reclaimer.deleteFile(Files.writeString(directory.resolve("small"), "x"));
    reclaimer.deleteFile(Files.createSymbolicLink(directory.resolve("link"), target));
    reclaimer.deleteFile(directory.resolve("missing"));

    assertThat(tasks).isEmpty();
    assertThat(directory.toFile().list()).containsExactly("target");
  }

  private static boolean isDeletedFileOpen(Path file) throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.anyMatch(link -> readLinkTarget(link).equals(file + " (deleted)"));
    }
  }

  private static String readLinkTarget(Path link) {
    try {
      return Files.readSymbolicLink(link).toString();
    } catch (IOException descriptorClosed) {
      return "";
    }
  }
}
