package io.gridcast.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.BlockFileWriter;
import io.gridcast.storage.blockfile.FileCatalog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubberTest {
  private static final int SHARE_BYTES = 1 << 20;

  private final MemoryDisk disk = new MemoryDisk();
  private final FileCatalog catalog = new FileCatalog(disk, 0, LsmOptions.DEFAULT);
  private final Scrubber scrubber = new Scrubber(catalog);

  /** The last position is in the digest list, which is read with the last piece. */
  @ParameterizedTest
  @ValueSource(ints = {0, SHARE_BYTES - 1, SHARE_BYTES, 4 * SHARE_BYTES - 1, 4 * SHARE_BYTES})
  void readsOneShareAtATimeAndDetectsDamageInTheNextPass(int damagedPosition) {
    publishFile(4 * SHARE_BYTES);
    for (int shareIndex = 0; shareIndex < 4; shareIndex++) {
      assertThat(measureNextShareBytes()).isBetween((long) SHARE_BYTES, SHARE_BYTES * 33L / 32);
    }

    disk.corruptByte(disk.listFiles().get(0), damagedPosition);
    for (int shareIndex = 0;
        shareIndex < Math.min(3, damagedPosition / SHARE_BYTES);
        shareIndex++) {
      scrubber.scrubNextShare();
    }

    assertThatThrownBy(scrubber::scrubNextShare).isInstanceOf(DamagedStateException.class);
  }

  @Test
  void startsTheNextFileAtItsBeginningAfterADeletion() {
    BlockFile deletedFile = publishFile(4 * SHARE_BYTES);
    scrubber.scrubNextShare();
    catalog.deleteFile(catalog.removeFile(deletedFile.getDigest()));
    assertThat(measureNextShareBytes()).isZero();

    publishFile(2 * SHARE_BYTES);
    disk.corruptByte(disk.listFiles().get(0), 0);

    assertThatThrownBy(scrubber::scrubNextShare).isInstanceOf(DamagedStateException.class);
  }

  private long measureNextShareBytes() {
    long startBytes = disk.getReadBytes();
    scrubber.scrubNextShare();
    return disk.getReadBytes() - startBytes;
  }

  private BlockFile publishFile(int contentBytes) {
    BlockFileWriter writer = new BlockFileWriter(catalog, () -> false);
    writer.appendBytes(new byte[contentBytes - Integer.BYTES]);
    BlockFile file = writer.finishFile(new byte[0]);
    catalog.publishFiles(List.of(file));
    return file;
  }
}
