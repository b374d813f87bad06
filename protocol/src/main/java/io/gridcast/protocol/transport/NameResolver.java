package io.gridcast.protocol.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Resolves host names for one event loop without blocking it. Each distinct name has at most one
 * lookup in flight, on its own thread, so a slow name delays no other.
 */
final class NameResolver {
  private static final Pattern ADDRESS_LITERAL =
      Pattern.compile(
          "(1?\\d?\\d|2[0-4]\\d|25[0-5])(\\.(1?\\d?\\d|2[0-4]\\d|25[0-5])){3}|[\\[\\p{XDigit}]*:.*");

  private final EventLoop loop;
  private final Map<String, List<Consumer<List<InetAddress>>>> callbacksByHost = new HashMap<>();

  NameResolver(EventLoop loop) {
    this.loop = loop;
  }

  /** Passes the host's addresses, or none if it is unknown, to {@code callback} on the loop. */
  void resolveHost(InetSocketAddress address, Consumer<List<InetAddress>> callback) {
    String host = address.getHostString();
    if (!address.isUnresolved() || ADDRESS_LITERAL.matcher(host).matches()) {
      callback.accept(listAddresses(address));
      return;
    }
    List<Consumer<List<InetAddress>>> callbacks =
        callbacksByHost.computeIfAbsent(host, unused -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      Thread thread =
          new Thread(
              () -> {
                List<InetAddress> result = listAddresses(address);
                loop.execute(
                    () -> {
                      callbacksByHost.remove(host);
                      callbacks.forEach(waiting -> waiting.accept(result));
                    });
              },
              "gridcast-resolver");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static List<InetAddress> listAddresses(InetSocketAddress address) {
    try {
      return address.isUnresolved()
          ? HostAddresses.listAll(address.getHostString())
          : List.of(address.getAddress());
    } catch (UnknownHostException e) {
      return List.of();
    }
  }
}
