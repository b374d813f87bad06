package io.gridcast.wormhole.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.api.DataFile;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileStorageTest {
  private static final FileStorage.Writer INLINE_WRITER =
      (task, onDone) -> {
        task.run();
        onDone.run();
      };

  private static final int CONTENT_BYTES = 3 * Storage.BLOCK_BYTES;

  @TempDir Path directory;

  /** Replaces the file "snapshot" in the directory {@code args[0]}. */
  public static void main(String[] args) throws IOException {
    try (FileStorage storage = openStorage(Path.of(args[0]))) {
      storage.replace("snapshot", () -> new byte[CONTENT_BYTES], () -> {});
    }
  }

  @Test
  void recognizesACopyThatPreservesTheModificationTime() throws Exception {
    try (FileStorage storage = openStorage(directory)) {
      storage.write("original", 0, new byte[1], () -> {});
      Thread.sleep(50); // File times advance by the kernel's tick.
      Process copier =
          new ProcessBuilder("cp", "-a", "original", "copy").directory(directory.toFile()).start();
      assertThat(copier.waitFor()).isZero();

      assertThat(storage.isCopy("original")).isFalse();
      assertThat(storage.isCopy("copy")).isTrue();
      storage.write("copy", 0, new byte[1], () -> {});
      assertThat(storage.isCopy("copy")).isFalse();
    }
  }

  /** At its file size limit a process gets a short or failed write, as on a full disk. */
  @ParameterizedTest
  @ValueSource(ints = {8192, 10_000})
  void failedWriteKeepsTheReplacedFile(int limitBytes) throws Exception {
    Path file = Files.writeString(directory.resolve("snapshot"), "previous");
    Process process =
        new ProcessBuilder(
                "prlimit",
                "--fsize=" + limitBytes,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                FileStorageTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("cannot replace file=");
    assertThat(process.waitFor()).isOne();
    assertThat(file).hasContent("previous");
  }

  @Test
  void readMarksOnlyTheUnreadableBlock() throws IOException {
    byte[] expected = new byte[CONTENT_BYTES + 1];
    Arrays.fill(expected, (byte) 1);
    Path file = Files.write(directory.resolve("segment-0"), expected);
    Arrays.fill(expected, Storage.BLOCK_BYTES, 2 * Storage.BLOCK_BYTES, Storage.UNREADABLE_BYTE);

    List<Integer> unreadableOffsets = new ArrayList<>();
    try (SeekableByteChannel channel = Files.newByteChannel(file)) {
      assertThat(FileStorage.readBlocks(failSecondBlock(channel), file, unreadableOffsets::add))
          .isEqualTo(expected);
    }
    assertThat(unreadableOffsets).containsExactly(Storage.BLOCK_BYTES);
  }

  @Test
  void monitorsAnUnreadableBlockUntilTheLogIsWritten() throws IOException {
    Path file = directory.resolve("segment-0");
    try (FileStorage storage = openStorage(directory)) {
      storage.readErrorMonitor.addBlock(file, 0);
      assertThat(storage.readErrorMonitor.findReadableBlock()).isEmpty();

      Files.write(file, new byte[1]);
      storage.write("clock", 0, new byte[1], () -> {});
      assertThat(storage.readErrorMonitor.findReadableBlock()).isPresent();

      storage.replace("segment-0", () -> new byte[1], () -> {});
      assertThat(storage.readErrorMonitor.findReadableBlock()).isEmpty();
    }
  }

  /** Whole blocks use a second descriptor, which must follow the file. */
  @Test
  void writesBlocksToTheFileThatReplacedTheOpenOne() throws IOException {
    byte[] expected = new byte[2 * Storage.BLOCK_BYTES];
    Arrays.fill(expected, Storage.BLOCK_BYTES, expected.length, (byte) 7);
    byte[] block = Arrays.copyOfRange(expected, Storage.BLOCK_BYTES, expected.length);
    try (FileStorage storage = openStorage(directory)) {
      storage.write("segment-0", 0, block, () -> {});
      storage.replace("segment-0", () -> new byte[expected.length], () -> {});
      storage.write("segment-0", Storage.BLOCK_BYTES, block, () -> {});

      assertThat(storage.read("segment-0")).isEqualTo(expected);
    }
  }

  @Test
  void writesNoBlockToAnotherFileAtThePath() throws IOException {
    Path path = directory.resolve("segment-0");
    try (DataFile file = DataFile.openUnwatched(path)) {
      Files.delete(path);
      Files.writeString(path, "foreign");
      file.writeDurably(0, new byte[Storage.BLOCK_BYTES]);

      assertThat(file.getChannel().size()).isEqualTo(Storage.BLOCK_BYTES);
      assertThat(path).hasContent("foreign");
    }
  }

  @Test
  void reportsWhetherTheLogCopyIsDurable() throws IOException {
    List<Boolean> outcomes = new ArrayList<>();
    try (FileStorage storage = openStorage(directory)) {
      assertThat(storage.readLogCopy()).isEmpty();
      storage.writeLogCopy(1, new byte[] {7}, outcomes::add);
      Files.createDirectory(directory.resolve("replicas"));
      storage.writeLogCopy(1, new byte[] {7}, outcomes::add);

      assertThat(outcomes).containsExactly(false, true);
      assertThat(storage.readLogCopy()).containsExactly(0, 7);
    }
  }

  private static SeekableByteChannel failSecondBlock(SeekableByteChannel channel) {
    return (SeekableByteChannel)
        Proxy.newProxyInstance(
            FileStorageTest.class.getClassLoader(),
            new Class<?>[] {SeekableByteChannel.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("read") && channel.position() == Storage.BLOCK_BYTES) {
                throw new IOException("Input/output error");
              }
              Object result = method.invoke(channel, arguments);
              return result instanceof SeekableByteChannel ? proxy : result;
            });
  }

  private static FileStorage openStorage(Path directory) throws IOException {
    return new FileStorage(
        directory,
        directory.resolve("replicas/log-copy"),
        new FileStorage.Writers(INLINE_WRITER, INLINE_WRITER, INLINE_WRITER));
  }
}
