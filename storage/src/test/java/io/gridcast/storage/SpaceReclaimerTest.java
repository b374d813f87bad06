package io.gridcast.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
