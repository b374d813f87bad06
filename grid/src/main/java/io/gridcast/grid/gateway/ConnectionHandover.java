package io.gridcast.grid.gateway;

import io.gridcast.grid.iec104.LinkLayer;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends the connection of a gateway that has lost the group, if the outstation would refuse the
 * standby's. It asks the outstation first, since one without an event buffer loses the events
 * between two connections.
 */
final class ConnectionHandover {
  private static final int TEST_TIMEOUT_MILLIS = 500;

  private final SocketAddress outstation;
  private @Nullable CompletableFuture<Boolean> acceptsSecondConnection;

  ConnectionHandover(SocketAddress outstation) {
    this.outstation = outstation;
  }

  /** Throws if the connection must be left to the standby. It does not block. */
  void checkConnection(boolean mayBeReplaced) throws IOException {
    if (!mayBeReplaced) {
      acceptsSecondConnection = null;
    } else if (acceptsSecondConnection == null) {
      acceptsSecondConnection =
          CompletableFuture.supplyAsync(this::testSecondConnection, ConnectionHandover::startThread)
              .completeOnTimeout(false, TEST_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } else if (!acceptsSecondConnection.getNow(true)) {
      throw new IOException(
          "the group does not answer, so the outstation's only connection is left to the standby");
    }
  }

  /** It starts no data transfer, which could stop that of the first connection. */
  private boolean testSecondConnection() {
    try (Socket socket = new Socket()) {
      socket.connect(outstation, TEST_TIMEOUT_MILLIS);
      socket.setSoTimeout(TEST_TIMEOUT_MILLIS);
      byte[] frame = LinkLayer.encodeTestFrame();
      socket.getOutputStream().write(frame);
      return socket.getInputStream().readNBytes(frame.length).length == frame.length;
    } catch (IOException e) {
      return false;
    }
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "gateway-connection-test");
    thread.setDaemon(true);
    thread.start();
  }
}
