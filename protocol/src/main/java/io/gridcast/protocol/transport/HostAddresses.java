package io.gridcast.protocol.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The addresses of a host name. Machines order them differently, so a listener binds all that are
 * local, and a dialer tries them all. Each method may block on the resolver.
 */
public final class HostAddresses {
  /** Bounds the sockets that one answer of a name server can open. */
  private static final int MAX_ADDRESS_COUNT = 8;

  private HostAddresses() {}

  public static List<InetAddress> listAll(String host) throws UnknownHostException {
    return Stream.of(InetAddress.getAllByName(host)).distinct().limit(MAX_ADDRESS_COUNT).toList();
  }

  /** Returns those that this machine has. If it has none, returns all, so that a bind fails. */
  public static List<InetAddress> listLocal(String host) throws UnknownHostException {
    List<InetAddress> addresses = listAll(host);
    List<InetAddress> localAddresses = addresses.stream().filter(HostAddresses::canBind).toList();
    return localAddresses.isEmpty() ? addresses : localAddresses;
  }

  private static boolean canBind(InetAddress address) {
    try (Socket socket = new Socket()) {
      socket.bind(new InetSocketAddress(address, 0));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
