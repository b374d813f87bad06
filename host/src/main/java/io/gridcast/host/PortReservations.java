package io.gridcast.host;

import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reserves TCP ports for one user each, also while no process of that user runs. A reservation is a
 * socket that belongs to the user, is bound with {@code SO_REUSEPORT} and never listens: Linux lets
 * only sockets of the same user share its port. See journal/resource-limits.md.
 */
final class PortReservations implements AutoCloseable {
  private static final int MAX_ATTEMPTS = 1000;

  private final List<SocketChannel> sockets = new ArrayList<>();
  private Set<String> knownSockets = Set.of();

  void reservePort(InetSocketAddress address, int userId) throws IOException {
    SocketChannel socket = openSocket(userId);
    socket.setOption(StandardSocketOptions.SO_REUSEPORT, true);
    try {
      socket.bind(address);
    } catch (BindException closingConnectionsRemain) {
      // SO_REUSEADDR admits every user, so it is set only for the bind.
      socket.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address);
      socket.setOption(StandardSocketOptions.SO_REUSEADDR, false);
    }
  }

  @Override
  public void close() throws IOException {
    for (SocketChannel socket : sockets) {
      socket.close();
    }
  }

  /** Java hides a socket's descriptor, so it is identified as the only new one of this process. */
  private SocketChannel openSocket(int userId) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      SocketChannel socket = SocketChannel.open();
      sockets.add(socket);
      Map<String, Path> descriptors = listSockets();
      Set<String> previousSockets = knownSockets;
      knownSockets = Set.copyOf(descriptors.keySet());
      descriptors.keySet().removeAll(previousSockets);
      if (descriptors.size() == 1) {
        Files.setAttribute(descriptors.values().iterator().next(), "unix:uid", userId);
        return socket;
      }
      sockets.remove(sockets.size() - 1).close();
    }
    throw new IOException("cannot identify a new socket in attemptCount=" + MAX_ATTEMPTS);
  }

  /** Returns the descriptors of this process's sockets by inode name. */
  private static Map<String, Path> listSockets() throws IOException {
    Map<String, Path> descriptors = new HashMap<>();
    for (Path descriptor : FileTrees.listDirectory(Path.of("/proc/self/fd"))) {
      try {
        String target = Files.readSymbolicLink(descriptor).toString();
        if (target.startsWith("socket:")) {
          descriptors.put(target, descriptor);
        }
      } catch (NoSuchFileException ignored) {
        // It was closed after the listing.
      }
    }
    return descriptors;
  }
}
