package io.gridcast.wormhole.process;

import io.gridcast.base.BootClock;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.IncarnationKey;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeCall.Vote;
import io.gridcast.wormhole.api.WormholeNotice;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Measures 7 wormhole processes alone: one thread plays every replica. It prints the time from the
 * votes to the fourth delivery, CPU per commit, and the outage when the coordinator is killed.
 *
 * <p>Arguments: an empty directory, shards, batches per second, seconds, then the wormholes' JVM
 * options.
 */
final class CommitBenchmark {
  private static final int WARMUP_SECONDS = Integer.getInteger("warmupSeconds", 15);

  private static final class Shard {
    final List<Connection> connections = new ArrayList<>();
    final Queue<Digest> waitingDigests = new ArrayDeque<>();
    final Map<Digest, Integer> deliveryCounts = new HashMap<>();
  }

  private static final class Connection {
    final ByteBuffer input = ByteBuffer.allocate(1 << 16);
    final ByteBuffer output = ByteBuffer.allocate(1 << 20);
    Shard shard;
    SocketChannel socket;
    long viewNumber;
    long checkpointIndex;
  }

  private final Selector selector = Selector.open();
  private final List<Shard> shards = new ArrayList<>();
  private final List<Long> latencyMicros = new ArrayList<>();
  private final List<Connection> unflushedConnections = new ArrayList<>();
  private final Random random = new Random(1);

  private CommitBenchmark() throws IOException {}

  public static void main(String[] args) throws Exception {
    List<Integer> shardIds = IntStream.range(0, Integer.parseInt(args[1])).boxed().toList();
    int rate = Integer.parseInt(args[2]);
    List<String> command = new ArrayList<>(ProcessCell.getJavaCommand(WormholeMain.class));
    command.addAll(command.indexOf("-cp"), List.of(args).subList(4, args.length));
    try (ProcessCell cell =
        new ProcessCell(
            Path.of(args[0]),
            shardIds,
            List.of("/bin/sh", "-c", "echo {socket} >{directory}/socket-path; exec sleep 600"))) {
      for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
        cell.startHost(host, command);
      }
      CommitBenchmark benchmark = new CommitBenchmark();
      for (int shardId : shardIds) {
        benchmark.connectShard(cell, shardId);
      }
      readTotals(cell); // The first status is slow, and must not fall into the measured time.
      benchmark.runLoad(0, 1);
      benchmark.runLoad(rate, WARMUP_SECONDS);
      benchmark.runLoad(0, 1);
      long[] before = readTotals(cell);
      List<Long> sorted = benchmark.runLoad(rate, Integer.parseInt(args[3]));
      long[] after = readTotals(cell);
      double count = sorted.size();
      System.out.printf(
          "commits=%.0f p50=%dus p99=%dus p999=%dus max=%dus per commit: cpu=%.0fus syncs=%.2f frames=%.1f bytes=%.0f",
          count,
          sorted.get((int) (count / 2)),
          sorted.get((int) (count * 0.99)),
          sorted.get((int) (count * 0.999)),
          Collections.max(sorted),
          (after[0] - before[0]) / 1e3 / count,
          (after[1] - before[1]) / count,
          (after[2] - before[2]) / count,
          (after[3] - before[3]) / count);
      Process coordinator =
          cell.processes[cell.getClient(0).getStatus().cell().log().coordinatorHost()];
      benchmark.runLoad(0, 1);
      coordinator.toHandle().destroyForcibly();
      System.out.printf(
          " failover=%dms%n", Collections.max(benchmark.runLoad(Math.max(rate, 500), 1)) / 1000);
    }
  }

  /** Returns the cell's CPU nanoseconds, syncs, frames and bytes. */
  private static long[] readTotals(ProcessCell cell) throws IOException {
    long[] totals = new long[4];
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      WormholeStatus status = cell.getClient(host).getStatus();
      totals[0] += cell.processes[host].info().totalCpuDuration().orElseThrow().toNanos();
      totals[1] += status.cell().log().counts().get(LogStatus.Event.LOG_SYNCED);
      totals[2] += status.channel().sentFrameCount();
      totals[3] += status.channel().sentBytes();
    }
    return totals;
  }

  private void connectShard(ProcessCell cell, int shardId) throws Exception {
    Shard shard = new Shard();
    shards.add(shard);

    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      Path path =
          cell.agentConfigs
              .get(host)
              .getReplicaDirectory(new ReplicaEndpoint(shardId, 0))
              .resolve("socket-path");
      Connection connection = new Connection();
      connection.shard = shard;
      shard.connections.add(connection);
      ProcessCell.waitUntil(
          () -> {
            connection.socket =
                SocketChannel.open(UnixDomainSocketAddress.of(Files.readString(path).strip()));
            return true;
          });
      VerificationKey key = IncarnationKey.receiveKey(connection.socket).publicKey();
      connection
          .socket
          .configureBlocking(false)
          .register(selector, SelectionKey.OP_READ, connection);
      sendCall(connection, new WormholeCall.Hello(key, 0));
    }
  }

  /** Sends Poisson arrivals, and returns their sorted latencies. */
  private List<Long> runLoad(int rate, int seconds) throws IOException {
    latencyMicros.clear();
    shards.forEach(shard -> shard.waitingDigests.clear());
    long endNanos = BootClock.getNanos() + TimeUnit.SECONDS.toNanos(seconds);
    long arrivalNanos = rate == 0 ? endNanos : BootClock.getNanos();
    for (long nowNanos = BootClock.getNanos();
        nowNanos < endNanos;
        nowNanos = BootClock.getNanos()) {
      for (;
          nowNanos >= arrivalNanos;
          arrivalNanos += 1 + (long) (random.nextExponential() * 1e9 / rate)) {
        Shard shard = shards.get(random.nextInt(shards.size()));
        shard.waitingDigests.add(new Digest(arrivalNanos, 0, 0, 0));
        openBatch(shard);
      }
      flushCalls();
      selector.selectNow(this::readNotices);
    }
    return latencyMicros.stream().sorted().toList();
  }

  private void readNotices(SelectionKey key) {
    Connection connection = (Connection) key.attachment();
    SocketChannel socket = (SocketChannel) key.channel();
    ByteBuffer input = connection.input;
    try {
      if (socket.read(input) < 0) {
        key.cancel();
      }
    } catch (IOException e) {
      key.cancel();
    }
    input.flip();
    while (input.remaining() >= Integer.BYTES
        && input.remaining() >= Integer.BYTES + input.getInt(input.position())) {
      byte[] bytes = new byte[input.getInt()];
      input.get(bytes);
      onNotice(connection, Decoder.decode(bytes, WormholeNotice::readFrom));
    }
    input.compact();
  }

  private void onNotice(Connection connection, WormholeNotice notice) {
    Map<Digest, Integer> deliveryCounts = connection.shard.deliveryCounts;
    if (notice instanceof LogEntry.ViewCommitted entry) {
      connection.viewNumber = entry.view().number();
      sendCall(connection, new WormholeCall.Synced(entry.index()));
      deliveryCounts.keySet().forEach(digest -> sendVote(connection, digest));
    } else if (notice instanceof LogEntry.CheckpointCommitted entry) {
      connection.checkpointIndex = entry.checkpoint().index();
      deliveryCounts.keySet().forEach(digest -> sendVote(connection, digest));
    } else if (notice instanceof LogEntry.BatchCommitted entry) {
      deliveryCounts.computeIfPresent(entry.digest(), (digest, count) -> count + 1);
      if (deliveryCounts.remove(entry.digest(), Thresholds.QUORUM)) {
        latencyMicros.add((BootClock.getNanos() - entry.digest().word0()) / 1000);
        openBatch(connection.shard);
      }
    }
    if (notice instanceof LogEntry entry
        && entry.index() % Budgets.CHECKPOINT_INTERVAL_ENTRIES == 0) {
      sendCall(
          connection, new WormholeCall.CheckpointVote(new Checkpoint(entry.index(), Digest.ZERO)));
    }
  }

  /** Like a replica, it keeps its open batches within the tally's room. */
  private void openBatch(Shard shard) {
    if (!shard.waitingDigests.isEmpty()
        && shard.deliveryCounts.size() < Budgets.MAX_OPEN_VOTES / 4) {
      Digest digest = shard.waitingDigests.remove();
      shard.deliveryCounts.put(digest, 0);
      shard.connections.forEach(connection -> sendVote(connection, digest));
    }
  }

  private void sendVote(Connection connection, Digest digest) {
    sendCall(connection, new Vote(connection.viewNumber, connection.checkpointIndex, digest));
  }

  private void sendCall(Connection connection, WormholeCall call) {
    if (connection.output.position() == 0) {
      unflushedConnections.add(connection);
    }
    connection.output.put(call.encodeFrame());
  }

  private void flushCalls() {
    for (Connection connection : unflushedConnections) {
      try {
        connection.socket.write(connection.output.flip());
        connection.output.compact();
      } catch (IOException e) {
        connection.output.clear(); // That wormhole was killed.
      }
    }
    unflushedConnections.removeIf(connection -> connection.output.position() == 0);
  }
}
