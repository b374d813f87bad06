package io.gridcast.host.agent;

import io.gridcast.wormhole.config.SocketPaths;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;

/** Opens a host's connections to its wormhole's machine. */
public final class LinkConnector {
  private static final int TIMEOUT_MILLIS = 1000;

  private LinkConnector() {}

  static SocketChannel connectAgent(SocketPaths sockets) throws IOException {
    InetSocketAddress address = sockets.linkAddress();
    return address == null
        ? SocketChannel.open(UnixDomainSocketAddress.of(sockets.getAgentSocket()))
        : connectTo(address);
  }

  /**
   * It gives up early, since a new attempt notices the end of an outage sooner than TCP's backoff.
   */
  public static SocketChannel connectTo(InetSocketAddress address) throws IOException {
    SocketChannel channel = SocketChannel.open();
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      channel.socket().connect(address, TIMEOUT_MILLIS);
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }
}
