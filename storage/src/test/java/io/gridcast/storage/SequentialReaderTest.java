package io.gridcast.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SequentialReaderTest {
  private static final long SEED = Long.getLong("seed", 1);

  @Test
  void readsAcrossChunksAndStopsAtEndOfFile() {
    System.out.println("seed=" + SEED);
    Random random = new Random(SEED);
    byte[] content = new byte[1_500_000];
    random.nextBytes(content);
    DiskFile file = new MemoryDisk().openFile("file");
    file.write(0, content, 0, content.length);
    SequentialReader reader = new SequentialReader(file);

    for (int round = 0; round < 100; round++) {
      int position = random.nextInt(content.length);
      byte[] target = new byte[random.nextInt(600_000)];
      int length = reader.readBytes(position, target);

      assertThat(length).isEqualTo(Math.min(target.length, content.length - position));
      assertThat(Arrays.mismatch(target, 0, length, content, position, position + length))
          .isEqualTo(-1);
    }
    assertThat(reader.readBytes(content.length + 1, new byte[1])).isZero();
  }
}
