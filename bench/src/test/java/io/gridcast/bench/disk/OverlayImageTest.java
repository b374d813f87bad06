package io.gridcast.bench.disk;

import static io.gridcast.bench.disk.OverlayImage.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverlayImageTest {
  private static final int SECTOR_COUNT = 64;

  @Test
  void readsItsOwnWritesOverTheUnchangedBase(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    byte[] original = new byte[SECTOR_COUNT * SECTOR_BYTES];
    random.nextBytes(original);
    Path base = Files.write(directory.resolve("base"), original);
    OverlayImage image = new OverlayImage(base, Files.createFile(directory.resolve("overlay")));
    byte[] expected = original.clone();
    for (int round = 0; round < 20; round++) {
      byte[] data = new byte[(1 + random.nextInt(3)) * SECTOR_BYTES];
      random.nextBytes(data);
      int position = random.nextInt(SECTOR_COUNT - 2) * SECTOR_BYTES;
      image.write(position, ByteBuffer.wrap(data));
      System.arraycopy(data, 0, expected, position, data.length);

      int start = random.nextInt(SECTOR_COUNT) * SECTOR_BYTES;
      ByteBuffer target = ByteBuffer.allocate(16 + expected.length - start).position(16);
      image.read(start, target);
      assertThat(Arrays.copyOfRange(target.array(), 16, target.position()))
          .isEqualTo(Arrays.copyOfRange(expected, start, expected.length));
    }
    assertThat(base).hasBinaryContent(original);
  }
}
