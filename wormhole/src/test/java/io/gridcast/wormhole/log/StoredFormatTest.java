package io.gridcast.wormhole.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class StoredFormatTest {
  @Test
  void namesTheUpgradeForABlockOfTheSecondRelease() {
    byte[] block = StoredFormat.addChecksum(new byte[] {0, 0, 0, 0, 3, 1});

    assertThatThrownBy(() -> StoredFormat.startDecoding(block))
        .hasMessageContainingAll("version=3", "`gridcast upgrade`");
  }
}
