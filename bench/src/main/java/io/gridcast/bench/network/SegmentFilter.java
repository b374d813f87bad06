package io.gridcast.bench.network;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.WritableByteChannel;
import java.util.function.BooleanSupplier;

/**
 * Drops single TCP segments from the packets of a TUN device with segmentation offload. Such a
 * packet is a {@code virtio_net_hdr}, the IPv4 and TCP headers, and the payload of many segments.
 * The kernel verifies no TCP checksum that it has left to the device, so none is computed.
 */
final class SegmentFilter {
  private static final int IP_OFFSET = 10;
  static final int MAX_PACKET_BYTES = IP_OFFSET + 65_535;

  // Fields of virtio_net_hdr, in the host's byte order.
  private static final int GSO_TYPE_OFFSET = 1;
  private static final int HEADER_LENGTH_OFFSET = 2;
  private static final int GSO_SIZE_OFFSET = 4;

  private static final int IP_LENGTH_OFFSET = IP_OFFSET + 2;
  private static final int IP_CHECKSUM_OFFSET = IP_OFFSET + 10;

  // Relative to the TCP header.
  private static final int SEQUENCE_OFFSET = 4;
  private static final int DATA_OFFSET_OFFSET = 12;
  private static final int FLAGS_OFFSET = 13;

  /** FIN and PSH. */
  private static final int LAST_SEGMENT_FLAGS = 0x09;

  private final BooleanSupplier isLost;

  /** {@code isLost} is called once for each segment, and for each other packet. */
  SegmentFilter(BooleanSupplier isLost) {
    this.isLost = isLost;
  }

  /** Writes one packet for each run of surviving segments. It overwrites {@code packet}. */
  void writeSegments(ByteBuffer packet, WritableByteChannel device) throws IOException {
    if (packet.get(GSO_TYPE_OFFSET) == 0) {
      if (!isLost.getAsBoolean()) {
        device.write(packet);
      }
      return;
    }
    int segmentBytes =
        Short.toUnsignedInt(packet.order(ByteOrder.nativeOrder()).getShort(GSO_SIZE_OFFSET));
    int tcpOffset = IP_OFFSET + 4 * (packet.get(IP_OFFSET) & 0xf);
    byte[] header =
        new byte[tcpOffset + 4 * (packet.get(tcpOffset + DATA_OFFSET_OFFSET) >> 4 & 0xf)];
    packet.get(0, header);
    int runStart = header.length;
    for (int start = runStart; start < packet.limit(); start += segmentBytes) {
      if (isLost.getAsBoolean()) {
        if (runStart < start) {
          device.write(createRun(packet, header, tcpOffset, runStart, start));
        }
        runStart = start + segmentBytes;
      }
    }
    if (runStart < packet.limit()) {
      device.write(createRun(packet, header, tcpOffset, runStart, packet.limit()));
    }
  }

  /** Puts {@code header} in front of the payload from {@code start} to {@code end}. */
  private static ByteBuffer createRun(
      ByteBuffer packet, byte[] header, int tcpOffset, int start, int end) {
    int skippedBytes = start - header.length;
    ByteBuffer run = packet.slice(skippedBytes, end - skippedBytes).put(0, header);
    run.order(ByteOrder.nativeOrder())
        .putShort(HEADER_LENGTH_OFFSET, (short) (header.length - IP_OFFSET))
        .order(ByteOrder.BIG_ENDIAN);
    run.putInt(tcpOffset + SEQUENCE_OFFSET, run.getInt(tcpOffset + SEQUENCE_OFFSET) + skippedBytes);
    if (end < packet.limit()) {
      run.put(
          tcpOffset + FLAGS_OFFSET,
          (byte) (header[tcpOffset + FLAGS_OFFSET] & ~LAST_SEGMENT_FLAGS));
    }
    run.putShort(IP_LENGTH_OFFSET, (short) (run.limit() - IP_OFFSET));
    run.putShort(IP_CHECKSUM_OFFSET, (short) 0);
    int sum = 0;
    for (int offset = IP_OFFSET; offset < tcpOffset; offset += Short.BYTES) {
      sum += Short.toUnsignedInt(run.getShort(offset));
    }
    sum = (sum & 0xffff) + (sum >>> 16);
    return run.putShort(IP_CHECKSUM_OFFSET, (short) ~(sum + (sum >>> 16)));
  }
}
