package io.gridcast.host.capacity;

import io.gridcast.base.BootClock;
import io.gridcast.wormhole.admin.AdminCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how fast a host receives from the other hosts of its cell, and sends zeros for their
 * measurements. Neither side interprets a byte from the network.
 */
final class LinkProbe implements AutoCloseable {
  private static final int DURATION_MILLIS = 300;
  private static final Duration ACCEPT_INTERVAL = Duration.ofMillis(1);
  private static final int BUFFER_BYTES = 128 << 10;

  /** Bounds the traffic that one host's address can cause to 1% of the link. */
  static final Duration MIN_INTERVAL = Duration.ofSeconds(30);

  private final ServerSocket server = new ServerSocket();
  private final List<InetSocketAddress> peers;
  private final Map<InetAddress, Long> nextProbeNanos = new HashMap<>();

  /** {@code peerCount} is the number of hosts that sent data. */
  record Result(long bytesPerSecond, int peerCount) {}

  /** Answers the probes of {@code peers} until {@link #close}. */
  LinkProbe(InetSocketAddress address, List<InetSocketAddress> peers) throws IOException {
    this.peers = peers;
    peers.forEach(peer -> nextProbeNanos.put(peer.getAddress(), Long.MIN_VALUE));
    try {
      server.bind(address);
    } catch (IOException e) {
      server.close();
      throw new IOException("cannot listen on address=" + address + ": " + e.getMessage(), e);
    }
    startThread(this::serveProbes);
  }

  /** Receives from all peers at once, as a joiner does. The result is a lower bound. */
  Result measureReceiveRate() {
    long startNanos = BootClock.getNanos();
    List<CompletableFuture<Long>> transfers =
        peers.stream()
            .map(
                peer ->
                    CompletableFuture.supplyAsync(() -> receiveZeros(peer), LinkProbe::startThread))
            .toList();
    var byteCounts =
        transfers.stream()
            .mapToLong(CompletableFuture::join)
            .filter(count -> count > 0)
            .summaryStatistics();
    return new Result(
        Math.round(byteCounts.getSum() * 1e9 / (BootClock.getNanos() - startNanos)),
        (int) byteCounts.getCount());
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void serveProbes() {
    while (!server.isClosed()) {
      try {
        Socket socket = server.accept();
        long nowNanos = BootClock.getNanos();
        if (nowNanos < nextProbeNanos.getOrDefault(socket.getInetAddress(), Long.MAX_VALUE)) {
          socket.close();
        } else {
          nextProbeNanos.put(socket.getInetAddress(), nowNanos + MIN_INTERVAL.toNanos());
          startThread(() -> sendZeros(socket));
        }
      } catch (IOException ignored) {
        // The server was closed, or the process has no free descriptor.
      }
      LockSupport.parkNanos(ACCEPT_INTERVAL.toNanos());
    }
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "link-probe");
    thread.setDaemon(true);
    thread.start();
  }

  private static void sendZeros(Socket socket) {
    byte[] zeros = new byte[BUFFER_BYTES];
    scheduleClose(socket);
    try {
      while (!socket.isClosed()) {
        socket.getOutputStream().write(zeros);
      }
    } catch (IOException ignored) {
      // Either side has closed the connection.
    }
  }

  private long receiveZeros(InetSocketAddress peer) {
    byte[] buffer = new byte[BUFFER_BYTES];
    long byteCount = 0;
    try (Socket socket = new Socket()) {
      scheduleClose(socket);
      socket.bind(new InetSocketAddress(server.getInetAddress(), 0));
      socket.connect(peer);
      for (int count = 0; count >= 0; count = socket.getInputStream().read(buffer)) {
        byteCount += count;
      }
    } catch (IOException ignored) {
      // The probe's time is over, or the peer is down.
    }
    return byteCount;
  }

  private static void scheduleClose(Socket socket) {
    AdminCodec.closeAfter(socket, Duration.ofMillis(DURATION_MILLIS));
  }
}
