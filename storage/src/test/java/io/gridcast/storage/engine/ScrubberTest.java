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
import java.util.stream.LongStream;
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
    scrubber.scrubDueShares(0);
    for (int number = 1; number <= 4; number++) {
      assertThat(measureShareBytes(number)).isBetween((long) SHARE_BYTES, SHARE_BYTES * 33L / 32);
    }

    disk.corruptByte(disk.listFiles().get(0), damagedPosition);

    assertThatThrownBy(() -> LongStream.rangeClosed(5, 8).forEach(scrubber::scrubDueShares))
        .isInstanceOf(DamagedStateException.class);
  }

  /**
   * Each scrubber stands for an incarnation that starts 50 s after its predecessor's last share.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 11, 17, 23, 31})
  void passContinuesThroughRebuilds(int damagedShareIndex) {
    publishFile(32 * SHARE_BYTES);
    disk.corruptByte(disk.listFiles().get(0), (long) damagedShareIndex * SHARE_BYTES);

    assertThatThrownBy(
            () -> {
              for (long number = 1000; number < 1000 + 32; number += 6) {
                new Scrubber(catalog).scrubDueShares(number);
              }
            })
        .isInstanceOf(DamagedStateException.class);
  }

  @Test
  void skipsADeletedFileAndReadsANewOne() {
    BlockFile deletedFile = publishFile(4 * SHARE_BYTES);
    scrubber.scrubDueShares(0);
    catalog.deleteFile(catalog.removeFile(deletedFile.getDigest()));
    assertThat(measureShareBytes(1)).isZero();

    publishFile(SHARE_BYTES);
    disk.corruptByte(disk.listFiles().get(0), 0);

    assertThatThrownBy(() -> scrubber.scrubDueShares(2)).isInstanceOf(DamagedStateException.class);
  }

  private long measureShareBytes(long shareNumber) {
    long startBytes = disk.getReadBytes();
    scrubber.scrubDueShares(shareNumber);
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
