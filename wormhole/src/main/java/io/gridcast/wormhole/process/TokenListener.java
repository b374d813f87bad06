package io.gridcast.wormhole.process;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Accepts the TCP connections of replicas, each of which starts with its incarnation's token. */
final class TokenListener {
  /** Beyond this count of connections without a whole token, the oldest is closed. */
  private static final int MAX_PENDING_COUNT = 256;

  private final Queue<SocketChannel> pendingConnections = new ArrayDeque<>();
  private final EventLoop loop;
  private final ReplicaSockets sockets;

  TokenListener(EventLoop loop, ReplicaSockets sockets) {
    this.loop = loop;
    this.sockets = sockets;
  }

  static ServerSocketChannel bindPort(InetSocketAddress link, int portOffset) throws IOException {
    InetSocketAddress address =
        new InetSocketAddress(link.getAddress(), link.getPort() + portOffset);
    try {
      return ServerSocketChannel.open().bind(address, MAX_PENDING_COUNT);
    } catch (IOException e) {
      throw new IOException("cannot bind address=" + address + ": " + e.getMessage(), e);
    }
  }

  /** Linux reports a new connection's network error here, which must not end the wormhole. */
  static @Nullable SocketChannel tryAccept(ServerSocketChannel listener) {
    try {
      SocketChannel connection = listener.accept();
      return connection != null && connection.getLocalAddress() instanceof InetSocketAddress
          ? connection.setOption(StandardSocketOptions.TCP_NODELAY, true)
          : connection;
    } catch (IOException e) {
      return null;
    }
  }

  void acceptConnection(SelectionKey listenerKey) throws IOException {
    SocketChannel connection = tryAccept((ServerSocketChannel) listenerKey.channel());
    if (connection != null) {
      ByteBuffer token = ByteBuffer.allocate(Long.BYTES);
      loop.register(connection, SelectionKey.OP_READ, key -> readToken(connection, token));
      if (pendingConnections.add(connection) && pendingConnections.size() > MAX_PENDING_COUNT) {
        pendingConnections.remove().close();
      }
    }
  }

  private void readToken(SocketChannel connection, ByteBuffer token) throws IOException {
    try {
      if (connection.read(token) >= 0 && token.hasRemaining()) {
        return;
      }
    } catch (IOException ignored) {
      // The token stays incomplete.
    }
    pendingConnections.remove(connection);
    ReplicaSocket socket = token.hasRemaining() ? null : sockets.findSocket(token.getLong(0));
    if (socket == null || !socket.tryAttachConnection(loop, connection)) {
      connection.close();
    }
  }
}
