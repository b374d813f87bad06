package io.gridcast.wormhole.process;

import io.gridcast.wormhole.admin.AdminClient;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.admin.AdminRequest;
import io.gridcast.wormhole.admin.RefusedException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Answers {@link AdminClient}, one request at a time, on a socket that only its owner can reach.
 */
final class AdminServer implements Runnable {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private final ServerSocketChannel listener;
  private final Function<AdminRequest, Object> handler;

  AdminServer(Path socket, Function<AdminRequest, Object> handler) throws IOException {
    PrivateFiles.createDirectory(Objects.requireNonNull(socket.getParent()));
    listener = ReplicaSupervisor.bindSocket(socket, "rw-------");
    this.handler = handler;
  }

  @Override
  public void run() {
    while (listener.isOpen()) {
      try (SocketChannel connection = listener.accept()) {
        AdminClient.closeAfter(connection, CONNECTION_TIMEOUT);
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
        AdminCodec.readMessage(
            new DataInputStream(Channels.newInputStream(connection)), AdminRequest.class);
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
