package io.gridcast.bench.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentFilterTest {
  private static final int SEGMENT_BYTES = 100;
  private static final int HEADER_BYTES = 10 + 20 + 32;
  private static final int ACK = 0x10;
  private static final int ACK_PSH_FIN = 0x19;

  @Test
  void writesEachRunOfSurvivingSegmentsAsOnePacket() throws IOException {
    byte[] expected =
        ByteBuffer.allocate(2 * HEADER_BYTES + 250)
            .put(createPacket(100, 300, ACK))
            .put(createPacket(400, 450, ACK_PSH_FIN))
            .array();

    assertThat(filterPacket(true, false, false, true, false)).isEqualTo(expected);
  }

  @Test
  void keepsAPacketWithoutLoss() throws IOException {
    assertThat(filterPacket(false, false, false, false, false))
        .isEqualTo(createPacket(0, 450, ACK_PSH_FIN));
  }

  @Test
  void dropsTheFlagsOfALostLastSegment() throws IOException {
    assertThat(filterPacket(false, false, false, false, true)).isEqualTo(createPacket(0, 400, ACK));
  }

  private static byte[] filterPacket(Boolean... losses) throws IOException {
    Iterator<Boolean> iterator = List.of(losses).iterator();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new SegmentFilter(iterator::next)
        .writeSegments(
            ByteBuffer.wrap(createPacket(0, 450, ACK_PSH_FIN)), Channels.newChannel(output));
    assertThat(iterator).isExhausted();
    return output.toByteArray();
  }

  /** Holds the stream's bytes from {@code start} to {@code end}. Its sequence numbers wrap. */
  private static byte[] createPacket(int start, int end, int flags) {
    ByteBuffer packet = ByteBuffer.allocate(HEADER_BYTES + end - start);
    packet.order(ByteOrder.nativeOrder()).put(1, (byte) 1);
    packet.putShort(2, (short) (HEADER_BYTES - 10)).putShort(4, (short) SEGMENT_BYTES);
    int ipLength = packet.capacity() - 10;
    packet.order(ByteOrder.BIG_ENDIAN).put(10, (byte) 0x45).putShort(12, (short) ipLength);
    packet.putShort(20, (short) ~(0x4500 + ipLength));
    packet.putInt(34, start - 200).put(42, (byte) 0x80).put(43, (byte) flags);
    for (int offset = start; offset < end; offset++) {
      packet.put(HEADER_BYTES + offset - start, (byte) offset);
    }
    return packet.array();
  }
}
