package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.LsmOptions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameBuffersTest {
  @Test
  void keepsBoundedNumberOfForeignArrays() {
    FrameBuffers buffers = new FrameBuffers(LsmOptions.TINY);
    byte[] foreign = new byte[PieceResponse.HEADER_BYTES + LsmOptions.TINY.pieceBytes()];
    for (int count = 0; count < 1000; count++) {
      buffers.releaseBuffer(foreign);
    }

    long keptCount =
        Stream.generate(() -> buffers.takeBuffer(foreign.length))
            .takeWhile(buffer -> buffer == foreign)
            .count();

    assertThat(keptCount).isEqualTo(FrameBuffers.MAX_IDLE_BUFFERS);
  }
}
