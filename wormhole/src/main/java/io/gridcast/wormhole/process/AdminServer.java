package io.gridcast.wormhole.process;

import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.admin.AdminRequest;
import io.gridcast.wormhole.admin.RefusedException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Answers {@code AdminClient}, one request at a time, on a socket that only its owner can reach.
 */
final class AdminServer implements Runnable {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);
  private static final long SOCKET_CHECK_MILLIS = 1000;

  private final Path socket;
  private final Selector selector = Selector.open();
  private final Function<AdminRequest, Object> handler;
  private ServerSocketChannel listener;

  AdminServer(Path socket, Function<AdminRequest, Object> handler) throws IOException {
    this.socket = socket;
    this.handler = handler;
    listener = bindListener();
  }

  private ServerSocketChannel bindListener() throws IOException {
    FileStorage.createPrivateDirectory(Objects.requireNonNull(socket.getParent()));
    ServerSocketChannel channel = SocketFiles.bindSocket(socket, "rw-------");
    channel.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    return channel;
  }

  /** Binds a deleted socket file again, since alarms and rebuild orders depend on it. */
  private SocketChannel acceptConnection() throws IOException {
    SocketChannel connection;
    while ((connection = listener.accept()) == null) {
      if (selector.select(key -> {}, SOCKET_CHECK_MILLIS) == 0 && Files.notExists(socket)) {
        ServerSocketChannel previous = listener;
        listener = bindListener();
        previous.close();
      }
    }
    return connection;
  }

  @Override
  public void run() {
    while (listener.isOpen()) {
      try (SocketChannel connection = acceptConnection()) {
        AdminCodec.closeAfter(connection, CONNECTION_TIMEOUT);
        answerRequest(connection);
      } catch (IOException ignored) {
        // The client gave up or sent a malformed request; it sees its connection close.
        // Or no descriptor is free, and accept would fail again at once.
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  private void answerRequest(SocketChannel connection) throws IOException {
    AdminRequest request =
        AdminCodec.readRequest(new DataInputStream(Channels.newInputStream(connection)));
    DataOutputStream output = new DataOutputStream(Channels.newOutputStream(connection));
    try {
      Object result = handler.apply(request);
      AdminCodec.writeMessage(output, "");
      AdminCodec.writeMessage(output, result);
    } catch (RefusedException e) {
      AdminCodec.writeMessage(output, String.valueOf(e.getMessage()));
    }
  }
}
