package io.gridcast.wormhole.process;

import io.gridcast.base.BootClock;
import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.core.WormholeCore;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** The UDP socket on the control network. It has no connections, so it recovers with the link. */
final class ControlChannel {
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;
  private static final int MAX_DATAGRAMS_PER_POLL = 256;
  private static final int CHALLENGES_PER_SECOND = 100;

  private final WormholeConfig config;
  private final IntPredicate filter;
  final FrameAuthenticator authenticator;
  private final DatagramChannel channel;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(2 * WormholePorts.MAX_FRAME_BYTES);
  private final TokenBucket[] challengeBudgets = new TokenBucket[Thresholds.SLOT_COUNT];
  private final SilentPeerLimiter limiter = new SilentPeerLimiter(BootClock.getNanos());
  private final int bufferBytes;
  private long sentBytes;
  private long sentFrameCount;
  private long rejectedFrameCount;
  private long unsentFrameCount;

  ControlChannel(WormholeConfig config, List<byte[]> keys, IntPredicate filter) throws IOException {
    this.config = config;
    this.filter = filter;
    authenticator = new FrameAuthenticator(config.core().host(), keys);
    Arrays.setAll(
        challengeBudgets, host -> new TokenBucket(CHALLENGES_PER_SECOND, 2, BootClock.getNanos()));
    InetSocketAddress address = config.controlAddresses().get(config.core().host());
    boolean isIpv4 = address.getAddress() instanceof Inet4Address;
    channel =
        DatagramChannel.open(isIpv4 ? StandardProtocolFamily.INET : StandardProtocolFamily.INET6);
    channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
    channel.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
    bufferBytes =
        Math.min(
            channel.getOption(StandardSocketOptions.SO_RCVBUF),
            channel.getOption(StandardSocketOptions.SO_SNDBUF));
    try {
      channel.bind(address);
    } catch (IOException e) {
      throw new IOException("cannot bind control_address=" + address + ": " + e.getMessage(), e);
    }
  }

  void startReceiving(EventLoop loop, WormholeCore core) throws IOException {
    loop.registerUrgent(channel, key -> receiveFrames(core));
  }

  void sendFrame(int host, byte[] frame) {
    if (!filter.test(host) || !limiter.tryAdmitFrame(host, BootClock.getNanos())) {
      return;
    }
    int byteCount;
    try {
      byteCount =
          channel.send(
              buffer.clear().put(authenticator.sealFrame(host, frame)).flip(),
              config.controlAddresses().get(host));
    } catch (IOException e) {
      return; // An unreachable network is a lost frame, which the protocol repairs.
    }
    sentFrameCount++;
    sentBytes += byteCount;
    unsentFrameCount += byteCount == 0 ? 1 : 0;
  }

  WormholeExport.Channel getStatus() {
    return new WormholeExport.Channel(
        sentBytes,
        sentFrameCount,
        rejectedFrameCount,
        unsentFrameCount,
        bufferBytes,
        config.core().controlBytesPerSecond());
  }

  private void receiveFrames(WormholeCore core) throws IOException {
    for (int count = 0;
        count < MAX_DATAGRAMS_PER_POLL && channel.receive(buffer.clear()) != null;
        count++) {
      byte[] datagram = new byte[buffer.flip().remaining()];
      buffer.get(datagram);
      FrameAuthenticator.Opened opened = authenticator.openDatagram(datagram);
      if (opened != null) {
        limiter.recordDatagram(opened.sender(), BootClock.getNanos());
      }
      if (opened == null || !opened.fresh()) {
        rejectedFrameCount++;
        if (opened != null && challengeBudgets[opened.sender()].tryTake(1, BootClock.getNanos())) {
          sendFrame(opened.sender(), new byte[0]);
        }
      } else if (opened.frame().length > 0 && filter.test(opened.sender())) {
        core.getLog().onFrame(opened.sender(), opened.frame());
      }
    }
  }
}
