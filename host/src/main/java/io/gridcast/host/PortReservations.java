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

  /** Each call reads all descriptors of the process, so pass all of a user's ports at once. */
  void reservePorts(List<InetSocketAddress> addresses, int userId) throws IOException {
    int firstIndex = sockets.size();
    openSockets(addresses.size(), userId);
    for (int index = 0; index < addresses.size(); index++) {
      bindSocket(sockets.get(firstIndex + index), addresses.get(index));
    }
  }

  private static void bindSocket(SocketChannel socket, InetSocketAddress address)
      throws IOException {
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

  /** Java hides a socket's descriptor, so they are identified as the only new ones. */
  private void openSockets(int socketCount, int userId) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      for (int count = 0; count < socketCount; count++) {
        sockets.add(SocketChannel.open());
      }
      Map<String, Path> descriptors = listSockets();
      Set<String> previousSockets = knownSockets;
      knownSockets = Set.copyOf(descriptors.keySet());
      descriptors.keySet().removeAll(previousSockets);
      if (descriptors.size() == socketCount) {
        for (Path descriptor : descriptors.values()) {
          Files.setAttribute(descriptor, "unix:uid", userId);
        }
        return;
      }
      for (int count = 0; count < socketCount; count++) {
        sockets.remove(sockets.size() - 1).close();
      }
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
