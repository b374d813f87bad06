package io.gridcast.bench.floor;

import io.gridcast.bench.Tasks;
import io.gridcast.bench.ThreadPriorities;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A datagram of the floor probe, which measures the least latency that the machines allow. It has
 * real syncs, and no timers, cryptography or state. See journal/grid-conditions.md.
 *
 * @param id unique to one attempt; for an echo, the time at which it was sent
 * @param hopCount 6 for request, sync, vote, append, sync, acknowledgement, commit and reply; 4 for
 *     request, append, sync, acknowledgement to all hosts, and reply
 * @param sender the slot of the host that sent it
 */
public record FloorFrame(Type type, long id, int requestIndex, int hopCount, int sender) {
  /** As beside two silent attackers, the replicas of the last two hosts take no part. */
  static final int CORRECT_COUNT = Thresholds.SLOT_COUNT - 2;

  static final int BYTE_COUNT = 160;

  private static final Type[] TYPES = Type.values();

  /** The purpose of a datagram. */
  public enum Type {
    REQUEST,
    VOTE,
    APPEND,
    ACKNOWLEDGEMENT,
    COMMIT,
    REPLY,
    ECHO_REQUEST,
    ECHO_REPLY
  }

  /** Returns the probes' addresses. The product uses only the TCP ports of those numbers. */
  public static List<InetSocketAddress> listHostAddresses(Inventory inventory, int cell) {
    return inventory.getCellHosts(cell).stream()
        .map(host -> new InetSocketAddress(host.address(), host.getProbePort()))
        .toList();
  }

  /** Returns null if {@code packet} is not a frame. */
  static @Nullable FloorFrame decode(DatagramPacket packet) {
    ByteBuffer buffer = ByteBuffer.wrap(packet.getData());
    int type = Byte.toUnsignedInt(buffer.get());
    if (packet.getLength() != BYTE_COUNT || type >= TYPES.length) {
      return null;
    }
    return new FloorFrame(
        TYPES[type],
        buffer.getLong(),
        buffer.getInt(),
        buffer.get(),
        Math.floorMod(buffer.get(), Thresholds.SLOT_COUNT));
  }

  FloorFrame createNext(Type nextType, int nextSender) {
    return new FloorFrame(nextType, id, requestIndex, hopCount, nextSender);
  }

  void sendTo(DatagramSocket socket, List<InetSocketAddress> targets) {
    byte[] bytes =
        ByteBuffer.allocate(BYTE_COUNT)
            .put((byte) type.ordinal())
            .putLong(id)
            .putInt(requestIndex)
            .put((byte) hopCount)
            .put((byte) sender)
            .array();
    for (InetSocketAddress target : targets) {
      try {
        socket.send(new DatagramPacket(bytes, bytes.length, target));
      } catch (IOException ignored) {
        // An unreachable host loses the datagram, which the client measures.
      }
    }
  }

  /** Passes each frame that arrives to {@code handler}, until {@code socket} is closed. */
  static void receiveFrames(
      DatagramSocket socket, BiConsumer<FloorFrame, InetSocketAddress> handler) throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[BYTE_COUNT + 1], BYTE_COUNT + 1);
    while (true) {
      try {
        socket.receive(packet);
      } catch (IOException e) {
        if (socket.isClosed()) {
          return;
        }
        throw e;
      }
      FloorFrame frame = decode(packet);
      if (frame != null) {
        handler.accept(frame, (InetSocketAddress) packet.getSocketAddress());
      }
    }
  }

  /** With normal priority, a product that occupied every core would raise its own floor. */
  static CompletableFuture<Void> startThread(Tasks.Task task) {
    return Tasks.startThread(
        "bench-floor",
        () -> {
          ThreadPriorities.raiseCurrentThread();
          task.run();
        });
  }
}
