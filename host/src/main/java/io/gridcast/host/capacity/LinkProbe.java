package io.gridcast.host.capacity;

import io.gridcast.base.BootClock;
import io.gridcast.wormhole.admin.AdminCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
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

  /** Bounds the traffic that one host can cause to 1% of the link. */
  static final Duration MIN_INTERVAL = Duration.ofSeconds(30);

  private final List<ServerSocket> servers = new ArrayList<>();
  private final List<List<InetSocketAddress>> peers;
  private final Map<List<InetSocketAddress>, Long> nextProbeNanos = new HashMap<>();

  /** {@code peerCount} is the number of hosts that sent data. */
  record Result(long bytesPerSecond, int peerCount) {}

  /** Answers the probes of {@code peers}, each given by all its addresses, until {@link #close}. */
  LinkProbe(List<InetAddress> addresses, int port, List<List<InetSocketAddress>> peers)
      throws IOException {
    this.peers = peers;
    for (InetAddress address : addresses) {
      ServerSocket server = new ServerSocket();
      servers.add(server);
      try {
        server.bind(new InetSocketAddress(address, port));
      } catch (IOException e) {
        close();
        throw new IOException(
            "cannot listen on address=" + address + ":" + port + ": " + e.getMessage(), e);
      }
    }
    servers.forEach(server -> startThread(() -> serveProbes(server)));
  }

  /** Receives from all peers at once, as a joiner does. The result is a lower bound. */
  Result measureReceiveRate() {
    long startNanos = BootClock.getNanos();
    List<CompletableFuture<Long>> transfers = new ArrayList<>();
    // A peer serves only the first connection, so all pairs of addresses can be tried at once.
    for (InetSocketAddress peer : peers.stream().flatMap(List::stream).toList()) {
      for (ServerSocket server : servers) {
        transfers.add(
            CompletableFuture.supplyAsync(
                () -> receiveZeros(server.getInetAddress(), peer), LinkProbe::startThread));
      }
    }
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
    for (ServerSocket server : servers) {
      server.close();
    }
  }

  private void serveProbes(ServerSocket server) {
    while (!server.isClosed()) {
      try {
        Socket socket = server.accept();
        if (tryAdmitProbe(socket.getInetAddress())) {
          startThread(() -> sendZeros(socket));
        } else {
          socket.close();
        }
      } catch (IOException ignored) {
        // The server was closed, or the process has no free descriptor.
      }
      LockSupport.parkNanos(ACCEPT_INTERVAL.toNanos());
    }
  }

  private synchronized boolean tryAdmitProbe(InetAddress source) {
    long nowNanos = BootClock.getNanos();
    for (List<InetSocketAddress> peer : peers) {
      if (peer.stream().map(InetSocketAddress::getAddress).anyMatch(source::equals)
          && nowNanos >= nextProbeNanos.getOrDefault(peer, Long.MIN_VALUE)) {
        nextProbeNanos.put(peer, nowNanos + MIN_INTERVAL.toNanos());
        return true;
      }
    }
    return false;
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

  private static long receiveZeros(InetAddress source, InetSocketAddress peer) {
    byte[] buffer = new byte[BUFFER_BYTES];
    long byteCount = 0;
    try (Socket socket = new Socket()) {
      scheduleClose(socket);
      socket.bind(new InetSocketAddress(source, 0));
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
