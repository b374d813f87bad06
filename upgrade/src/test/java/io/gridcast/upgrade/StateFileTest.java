package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.upgrade.tree.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateFileTest {
  @TempDir Path directory;
  private final Random random = new Random(1);
  private final Encoder content = new Encoder(4096);

  @Test
  void findsEveryIntactRecordAmongStaleDamagedAndTruncatedOnes() throws IOException {
    byte[] first = createNode(464);
    byte[] stale = createNode(3000);
    byte[] spanned = createNode(700);
    byte[] duplicated = createNode(2000);
    byte[] truncated = createNode(2000);
    appendRecord(first, first);
    appendRecord(stale, Arrays.copyOf(stale, 100));
    appendRecord(spanned, spanned);
    appendRecord(duplicated, createNode(2000));
    appendRecord(duplicated, duplicated);
    appendRecord(truncated, Arrays.copyOf(truncated, 1000));

    try (StateFile file = new StateFile(writeFile())) {
      assertThat(file.findNode(Digest.compute(first))).isEqualTo(first);
      assertThat(file.findNode(Digest.compute(spanned))).isEqualTo(spanned);
      assertThat(file.findNode(Digest.compute(duplicated))).isEqualTo(duplicated);
      assertThat(file.findNode(Digest.compute(stale))).isNull();
      assertThat(file.findNode(Digest.compute(truncated))).isNull();
    }
  }

  @Test
  void returnsNoNodeThatWasDamagedAfterTheScan() throws IOException {
    byte[] node = createNode(700);
    appendRecord(node, node);
    Path path = writeFile();

    try (StateFile file = new StateFile(path)) {
      byte[] damaged = Files.readAllBytes(path);
      damaged[600]++;
      Files.write(path, damaged);

      assertThat(file.findNode(Digest.compute(node))).isNull();
    }
  }

  private byte[] createNode(int length) {
    byte[] node = new byte[length];
    random.nextBytes(node);
    return node;
  }

  private void appendRecord(byte[] node, byte[] storedBytes) {
    content.putInt(StateFile.RECORD_MAGIC).putInt(node.length).putLong(7).put(Digest.compute(node));
    content.putFixedBytes(storedBytes);
    content.putFixedBytes(new byte[Math.floorMod(-content.getSize(), StateFile.SECTOR_BYTES)]);
  }

  private Path writeFile() throws IOException {
    return Files.write(directory.resolve(StateFile.FILE_NAME), content.toBytes());
  }
}
