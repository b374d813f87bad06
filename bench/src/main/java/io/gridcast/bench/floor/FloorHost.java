package io.gridcast.bench.floor;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.Tasks;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.workload.Network;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One host's part of the floor probe. Host 0 coordinates. It also times its syncs and its links.
 */
public final class FloorHost implements AutoCloseable {
  private static final int BLOCK_BYTES = 4096;
  private static final int BLOCK_COUNT = 256;
  private static final int MAX_ATTEMPT_COUNT = 4096;
  private static final long ECHO_INTERVAL_MICROS = 100_000;

  private static final class Attempt {
    @Nullable InetSocketAddress client;
    boolean hasAppend;
    int voteCount;
    int acknowledgementCount;
  }

  private final Network network;
  private final List<InetSocketAddress> hosts;
  private final List<InetSocketAddress> correctHosts;
  private final List<InetSocketAddress> coordinator;
  private final int slot;
  private final RunClock clock;
  private final DatagramSocket socket;
  private final RandomAccessFile file;
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private final BlockingQueue<FloorFrame> unsyncedFrames =
      new ArrayBlockingQueue<>(MAX_ATTEMPT_COUNT);
  private final LatencyHistogram syncLatency = new LatencyHistogram();
  private final LatencyHistogram withinSiteRoundTrip = new LatencyHistogram();
  private final LatencyHistogram betweenSitesRoundTrip = new LatencyHistogram();
  private volatile boolean isStopping;

  public FloorHost(
      Network network, List<InetSocketAddress> hosts, int slot, Path syncFile, RunClock clock)
      throws IOException {
    this.network = network;
    this.hosts = hosts;
    this.slot = slot;
    this.clock = clock;
    correctHosts = hosts.subList(0, FloorFrame.CORRECT_COUNT);
    coordinator = hosts.subList(0, 1);
    file = new RandomAccessFile(syncFile.toFile(), "rw");
    file.write(new byte[BLOCK_BYTES * BLOCK_COUNT]);
    file.getFD().sync();
    try {
      socket = new DatagramSocket(hosts.get(slot));
    } catch (SocketException e) {
      throw new IOException(
          "the floor probe cannot bind " + hosts.get(slot) + ": " + e.getMessage(), e);
    }
  }

  /**
   * Serves the requests that are scheduled until {@code endMicros}, and returns what it measured.
   */
  public HostRecord.Floor runUntil(long endMicros) throws InterruptedException {
    List<CompletableFuture<Void>> tasks =
        List.of(
            FloorFrame.startThread(() -> FloorFrame.receiveFrames(socket, this::handleFrame)),
            FloorFrame.startThread(this::runSyncs));
    try {
      clock.sleepUntil(0);
      for (int count = 0; clock.getMicros() < endMicros; count++) {
        int peer = (slot + 1 + count % (hosts.size() - 1)) % hosts.size();
        new FloorFrame(FloorFrame.Type.ECHO_REQUEST, clock.getMicros(), 0, 0, slot)
            .sendTo(socket, List.of(hosts.get(peer)));
        clock.sleepUntil(clock.getMicros() + ECHO_INTERVAL_MICROS);
      }
      clock.sleepUntil(endMicros + FloorClient.TIMEOUT_MICROS);
    } finally {
      isStopping = true;
      socket.close();
    }
    Tasks.joinAll(tasks);
    return new HostRecord.Floor(syncLatency, withinSiteRoundTrip, betweenSitesRoundTrip);
  }

  @Override
  public void close() throws IOException {
    socket.close();
    file.close();
  }

  private void handleFrame(FloorFrame frame, InetSocketAddress source) {
    if (frame.type() == FloorFrame.Type.ECHO_REQUEST) {
      sendFrame(frame, FloorFrame.Type.ECHO_REPLY, List.of(source));
    } else if (frame.type() == FloorFrame.Type.ECHO_REPLY) {
      boolean isSameSite = network.getSite(frame.sender()) == network.getSite(slot);
      long roundTripMicros = clock.getMicros() - frame.id();
      if (roundTripMicros >= 0 && roundTripMicros < FloorClient.TIMEOUT_MICROS) {
        (isSameSite ? withinSiteRoundTrip : betweenSitesRoundTrip).recordMicros(roundTripMicros);
      }
    } else {
      Attempt attempt = attempts.computeIfAbsent(frame.id(), unused -> new Attempt());
      if (attempts.size() > MAX_ATTEMPT_COUNT) {
        attempts.remove(attempts.keySet().iterator().next());
      }
      if (frame.type() == FloorFrame.Type.REQUEST) {
        attempt.client = source;
      }
      if (frame.hopCount() == 4) {
        followShortPath(frame, attempt);
      } else {
        followLongPath(frame, attempt);
      }
    }
  }

  private void followShortPath(FloorFrame frame, Attempt attempt) {
    if (frame.type() == FloorFrame.Type.ACKNOWLEDGEMENT) {
      if (++attempt.acknowledgementCount == Thresholds.QUORUM) {
        sendReply(frame, attempt);
      }
      return;
    }
    if (frame.type() == FloorFrame.Type.REQUEST && slot == 0) {
      sendFrame(frame, FloorFrame.Type.APPEND, correctHosts);
    }
    attempt.hasAppend |= frame.type() == FloorFrame.Type.APPEND;
    if (attempt.client != null && attempt.hasAppend) {
      sendAfterSync(frame, FloorFrame.Type.ACKNOWLEDGEMENT);
    }
  }

  private void followLongPath(FloorFrame frame, Attempt attempt) {
    switch (frame.type()) {
      case REQUEST -> sendAfterSync(frame, FloorFrame.Type.VOTE);
      case VOTE -> {
        if (++attempt.voteCount == Thresholds.QUORUM) {
          sendFrame(frame, FloorFrame.Type.APPEND, hosts);
        }
      }
      case APPEND -> sendAfterSync(frame, FloorFrame.Type.ACKNOWLEDGEMENT);
      case ACKNOWLEDGEMENT -> {
        if (++attempt.acknowledgementCount == Thresholds.QUORUM) {
          sendFrame(frame, FloorFrame.Type.COMMIT, correctHosts);
        }
      }
      case COMMIT -> sendReply(frame, attempt);
      default -> {}
    }
  }

  /** A host that missed the request cannot reply, as a replica could not without the batch. */
  private void sendReply(FloorFrame frame, Attempt attempt) {
    if (attempt.client != null) {
      sendFrame(frame, FloorFrame.Type.REPLY, List.of(attempt.client));
    }
  }

  private void sendFrame(FloorFrame frame, FloorFrame.Type type, List<InetSocketAddress> targets) {
    frame.createNext(type, slot).sendTo(socket, targets);
  }

  /** A full queue loses the frame, and its client repeats the request. */
  private boolean sendAfterSync(FloorFrame frame, FloorFrame.Type type) {
    return unsyncedFrames.offer(frame.createNext(type, slot));
  }

  /** One sync covers all frames that were queued before it began. */
  private void runSyncs() throws IOException, InterruptedException {
    ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
    long syncCount = 0;
    while (!isStopping) {
      FloorFrame first = unsyncedFrames.poll(100, TimeUnit.MILLISECONDS);
      if (first == null) {
        continue;
      }
      List<FloorFrame> batch = new ArrayList<>(List.of(first));
      unsyncedFrames.drainTo(batch);
      long startMicros = clock.getMicros();
      file.getChannel().write(block.clear(), syncCount++ % BLOCK_COUNT * BLOCK_BYTES);
      file.getChannel().force(false);
      long syncMicros = clock.getMicros() - startMicros;
      batch.forEach(
          frame -> frame.sendTo(socket, frame.hopCount() == 4 ? correctHosts : coordinator));
      if (startMicros >= 0) {
        syncLatency.recordMicros(syncMicros);
      }
    }
  }
}
