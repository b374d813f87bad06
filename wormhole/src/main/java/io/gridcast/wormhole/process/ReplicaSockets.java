package io.gridcast.wormhole.process;

import io.gridcast.base.BootClock;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeNotice;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.core.WormholeCore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The sockets of this host's replicas. All methods run under the event loop's lock. */
final class ReplicaSockets {
  private final Map<ReplicaEndpoint, ReplicaSocket> sockets = new HashMap<>();
  private final Map<Integer, Long> backpressureCounts = new HashMap<>();
  private final List<ReplicaSocket> unflushedSockets = new ArrayList<>();
  private final Queue<ReplicaSocket> pausedSockets =
      new PriorityQueue<>(Comparator.comparingLong(socket -> socket.resumeAtNanos));

  ReplicaSocket createSocket(
      ReplicaEndpoint endpoint, long incarnation, WormholeCore core, Runnable onClosed) {
    ReplicaSocket socket =
        new ReplicaSocket(endpoint, incarnation, core, onClosed, this::onBackpressure);
    sockets.put(endpoint, socket);
    return socket;
  }

  /** Returns the socket's token. */
  long closeSocket(ReplicaEndpoint endpoint) {
    ReplicaSocket socket = Objects.requireNonNull(sockets.remove(endpoint));
    socket.close();
    return socket.token;
  }

  @Nullable ReplicaSocket findSocket(long token) {
    return sockets.values().stream().filter(found -> found.token == token).findAny().orElse(null);
  }

  boolean trySendNotice(ReplicaEndpoint endpoint, WormholeNotice notice) {
    ReplicaSocket socket = Objects.requireNonNull(sockets.get(endpoint));
    if (unflushedSockets.isEmpty() || unflushedSockets.get(unflushedSockets.size() - 1) != socket) {
      unflushedSockets.add(socket);
    }
    return socket.tryQueueNotice(notice);
  }

  void deliverCertificate(int endpoint, long incarnation, ViewCertificate certificate) {
    ReplicaSocket socket = sockets.get(new ReplicaEndpoint(certificate.shard(), endpoint));
    if (socket != null && socket.incarnation == incarnation) {
      trySendNotice(socket.endpoint, new WormholeNotice.Certificate(certificate));
    }
  }

  /** Writes each socket's notices with one system call. */
  void flushNotices() {
    unflushedSockets.forEach(ReplicaSocket::flushNotices);
    unflushedSockets.clear();
  }

  /** Reads again from sockets whose backpressure has ended, and returns when the next one ends. */
  long resumeSockets() {
    while (!pausedSockets.isEmpty()
        && pausedSockets.element().resumeAtNanos <= BootClock.getNanos()) {
      pausedSockets.remove().resumeReading();
    }
    return pausedSockets.isEmpty() ? Long.MAX_VALUE : pausedSockets.element().resumeAtNanos;
  }

  long getBackpressureCount(int shard) {
    return backpressureCounts.getOrDefault(shard, 0L);
  }

  private void onBackpressure(ReplicaSocket socket) {
    pausedSockets.add(socket);
    backpressureCounts.merge(socket.endpoint.shard(), 1L, Long::sum);
  }
}
