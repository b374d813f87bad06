package io.gridcast.storage.blockfile;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BlockCacheTest {
  private final MemoryDisk disk = new MemoryDisk();
  private final BlockCache cache = new BlockCache(4096);

  @Test
  void cachesRangeAtItsSecondMiss() {
    BlockFile file = writeFile(0);
    for (int count = 0; count < 5; count++) {
      assertThat(cache.readRange(file, 512, 512)).hasSize(512);
    }
    assertThat(disk.getReadBytes()).isEqualTo(2 * 512);
  }

  @Test
  void boundsAllGroupsTogetherAndDropsDeletedFiles() {
    List<BlockFile> files = List.of(writeFile(0), writeFile(1));
    for (int position = 0; position < 16_384; position += 512) {
      for (BlockFile file : files) {
        assertThat(cache.prefetchRange(file, position, 512))
            .isEqualTo(file.readRange(position, 512));
        assertThat(cache.getByteCount()).isBetween(512L, 4096L);
      }
    }
    cache.removeFiles(Set.of(files.get(0).getDigest(), files.get(1).getDigest()));
    assertThat(cache.getByteCount()).isZero();
  }

  private BlockFile writeFile(int group) {
    byte[] content = new byte[16_384];
    new Random(group).nextBytes(content);
    BlockFileWriter writer =
        new BlockFileWriter(new FileCatalog(disk, group, LsmOptions.TINY), () -> false);
    writer.appendBytes(content);
    return writer.finishFile(new byte[0]);
  }
}
