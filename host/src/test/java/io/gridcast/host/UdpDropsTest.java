package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.junit.jupiter.api.Test;

class UdpDropsTest {
  private static final int DATAGRAM_COUNT = 100;

  @Test
  void countsTheDatagramsThatDidNotFitTheReceiveBuffer() throws IOException {
    long pid = ProcessHandle.current().pid();
    try (DatagramChannel channel = DatagramChannel.open()) {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, 8192);
      channel.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      long initialCount = UdpDrops.readDropCount(pid);

      for (int count = 0; count < DATAGRAM_COUNT; count++) {
        channel.send(ByteBuffer.allocate(1200), channel.getLocalAddress());
      }

      assertThat(UdpDrops.readDropCount(pid) - initialCount).isBetween(50L, DATAGRAM_COUNT - 1L);
      Process other = new ProcessBuilder("cat").start();
      try {
        assertThat(UdpDrops.readDropCount(other.pid())).as("in the same namespace").isZero();
      } finally {
        other.destroy();
      }
    }
  }
}
