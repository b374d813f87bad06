package io.gridcast.monitoring.http;

import io.gridcast.protocol.transport.HostAddresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.List;

/** Parses the {@code HOST[:PORT]} form of an option. An IPv6 address is in brackets. */
public final class ListenAddress {
  private ListenAddress() {}

  /** Returns the address unresolved, or throws {@link IllegalArgumentException}. */
  public static InetSocketAddress parseAddress(String text, int defaultPort) {
    try {
      URI uri = new URI("http://" + text).parseServerAuthority();
      if (uri.getUserInfo() != null || !text.equals(uri.getRawAuthority())) {
        throw new URISyntaxException(text, "more than a host and a port");
      }
      return InetSocketAddress.createUnresolved(
          uri.getHost(), uri.getPort() < 0 ? defaultPort : uri.getPort());
    } catch (URISyntaxException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "address=" + text + ": expected HOST or HOST:PORT with a port of 0 to 65535", e);
    }
  }

  /** Returns the addresses to listen on, or none if the host is unknown. */
  public static List<InetAddress> listLocalAddresses(InetSocketAddress address) {
    try {
      return HostAddresses.listLocal(address.getHostString());
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  public static URI toUri(InetSocketAddress address, String path) {
    try {
      return new URI("http", null, address.getHostString(), address.getPort(), path, null, null);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          "host=" + address.getHostString() + " is not valid in a URL", e);
    }
  }
}
