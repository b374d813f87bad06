package io.gridcast.bench.floor;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.ThreadPriorities;
import io.gridcast.bench.result.FloorSummary;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.workload.Seeds;
import io.gridcast.bench.workload.Workload;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A generator's part of the floor probe: an open loop of requests, on both paths in turn, to all
 * cells.
 */
public final class FloorClient {
  /** A request that takes longer counts with this latency. */
  static final long TIMEOUT_MICROS = 2 * RunClock.MICROS_PER_SECOND;

  /** For each cell. More would load one machine's disk with the probe's own syncs. */
  private static final double REQUESTS_PER_SECOND = 40;

  private static final long RETRY_MICROS = 100_000;

  private static final class Request {
    final long scheduledMicros;
    final int hopCount;
    final List<InetSocketAddress> hosts;
    long sentMicros;
    int replyMask;

    Request(long scheduledMicros, int hopCount, List<InetSocketAddress> hosts) {
      this.scheduledMicros = scheduledMicros;
      this.hopCount = hopCount;
      this.hosts = hosts;
    }
  }

  private final Workload workload;
  private final RunClock clock;
  private final DatagramSocket socket;
  private final Map<Integer, Request> openRequests = new HashMap<>();
  private final LatencyHistogram shortPath = new LatencyHistogram();
  private final LatencyHistogram longPath = new LatencyHistogram();
  private final LatencyHistogram roundTrip = new LatencyHistogram();

  /** Unseeded, since the attempts of all generators need distinct ids. */
  private long nextId = new SecureRandom().nextLong();

  private long shortPathLateCount;
  private long longPathLateCount;
  private long echoCount;

  private FloorClient(Workload workload, RunClock clock, DatagramSocket socket) {
    this.workload = workload;
    this.clock = clock;
    this.socket = socket;
  }

  /** Probes from the start of the warm-up, with the share of the rate that {@code groups} have. */
  public static FloorSummary runProbe(
      Workload workload, Inventory inventory, Set<Integer> groups, RunClock clock)
      throws IOException, InterruptedException {
    List<List<InetSocketAddress>> cells =
        IntStream.range(0, inventory.getCellCount())
            .mapToObj(cell -> FloorFrame.listHostAddresses(inventory, cell))
            .toList();
    double ratePerSecond =
        REQUESTS_PER_SECOND * cells.size() * groups.size() / workload.topology().groupCount();
    // The routes into the delay links match the source address, which only a bound socket has.
    InetSocketAddress source =
        cells.get(0).get(0).getAddress().isLoopbackAddress()
            ? new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)
            : new InetSocketAddress(0);
    ThreadPriorities.raiseCurrentThread();
    FloorClient client;
    CompletableFuture<Void> receiver;
    try (DatagramSocket socket = new DatagramSocket(source)) {
      client = new FloorClient(workload, clock, socket);
      receiver =
          FloorFrame.startThread(
              () -> FloorFrame.receiveFrames(socket, (frame, sender) -> client.handleFrame(frame)));
      client.sendRequests(
          cells,
          ratePerSecond,
          Seeds.createRandom(workload.seed(), Seeds.Purpose.FLOOR, Collections.min(groups), 0));
    }
    receiver.join();
    return new FloorSummary(
        client.shortPath,
        client.shortPathLateCount,
        client.longPath,
        client.longPathLateCount,
        client.echoCount,
        client.roundTrip);
  }

  private void sendRequests(
      List<List<InetSocketAddress>> cells, double ratePerSecond, SplittableRandom random)
      throws InterruptedException {
    long endMicros = RunClock.toMicros(workload.durationSeconds());
    long dueMicros = -RunClock.toMicros(workload.warmupSeconds());
    for (int index = 0; dueMicros < endMicros; index++) {
      repeatRequestsUntil(dueMicros);
      startRequest(
          index,
          new Request(dueMicros, index % 2 == 0 ? 4 : 6, cells.get(random.nextInt(cells.size()))));
      dueMicros += RunClock.toMicros(-Math.log(1 - random.nextDouble()) / ratePerSecond);
    }
    repeatRequestsUntil(endMicros + TIMEOUT_MICROS);
  }

  private void repeatRequestsUntil(long timeMicros) throws InterruptedException {
    while (clock.getMicros() < timeMicros) {
      clock.sleepUntil(Math.min(timeMicros, repeatRequests()));
    }
    repeatRequests();
  }

  /** Returns when the next repetition is due. */
  private synchronized long repeatRequests() {
    long nowMicros = clock.getMicros();
    long nextMicros = nowMicros + RETRY_MICROS;
    for (Map.Entry<Integer, Request> entry : Map.copyOf(openRequests).entrySet()) {
      Request request = entry.getValue();
      if (nowMicros - request.scheduledMicros >= TIMEOUT_MICROS) {
        finishRequest(entry.getKey(), request);
      } else if (nowMicros - request.sentMicros >= RETRY_MICROS) {
        sendRequest(entry.getKey(), request);
      } else {
        nextMicros = Math.min(nextMicros, request.sentMicros + RETRY_MICROS);
      }
    }
    return nextMicros;
  }

  private synchronized void startRequest(int index, Request request) {
    openRequests.put(index, request);
    sendRequest(index, request);
    if (request.scheduledMicros >= 0) {
      echoCount++;
      new FloorFrame(FloorFrame.Type.ECHO_REQUEST, clock.getMicros(), 0, 0, 0)
          .sendTo(socket, List.of(request.hosts.get(index % request.hosts.size())));
    }
  }

  private void sendRequest(int index, Request request) {
    request.sentMicros = clock.getMicros();
    new FloorFrame(FloorFrame.Type.REQUEST, nextId++, index, request.hopCount, 0)
        .sendTo(socket, request.hosts.subList(0, FloorFrame.CORRECT_COUNT));
  }

  private synchronized void handleFrame(FloorFrame frame) {
    Request request = openRequests.get(frame.requestIndex());
    if (frame.type() == FloorFrame.Type.ECHO_REPLY) {
      long roundTripMicros = clock.getMicros() - frame.id();
      if (roundTripMicros >= 0 && roundTripMicros < TIMEOUT_MICROS) {
        roundTrip.recordMicros(roundTripMicros);
      }
    } else if (request != null) {
      request.replyMask |= 1 << frame.sender();
      if (Integer.bitCount(request.replyMask) == Thresholds.MATCHING_COPIES) {
        finishRequest(frame.requestIndex(), request);
      }
    }
  }

  private void finishRequest(int index, Request request) {
    openRequests.remove(index);
    if (request.scheduledMicros < 0) {
      return;
    }
    long latencyMicros = clock.getMicros() - request.scheduledMicros;
    int lateCount = latencyMicros > workload.expectations().deadlineMillis() * 1000 ? 1 : 0;
    if (request.hopCount == 4) {
      shortPath.recordMicros(latencyMicros);
      shortPathLateCount += lateCount;
    } else {
      longPath.recordMicros(latencyMicros);
      longPathLateCount += lateCount;
    }
  }
}
