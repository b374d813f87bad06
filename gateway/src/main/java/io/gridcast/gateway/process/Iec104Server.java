package io.gridcast.gateway.process;

import io.gridcast.base.BootClock;
import io.gridcast.gateway.server.MasterConnection;
import io.gridcast.gateway.server.ServerCore;
import io.gridcast.gateway.server.ServerSettings;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.FleetEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Connects a {@link ServerCore} to its sockets, its groups and the clocks, on one thread. */
public final class Iec104Server implements AutoCloseable {
  /** Bounds how long a snapshot's events delay the sockets. */
  private static final int MAX_TASKS_PER_ROUND = 512;

  /** The kernel's default would let a slow master's backlog grow outside the bounded queue. */
  private static final int SEND_BUFFER_BYTES = 256 * 1024;

  private record Peer(SelectionKey key, MasterConnection connection, ByteBuffer input) {
    SocketChannel getChannel() {
      return (SocketChannel) key.channel();
    }
  }

  private final Selector selector;
  private final List<AddressRange> allowedRanges;
  private final List<ServerSocketChannel> listeners = new ArrayList<>();
  private final List<Peer> peers = new ArrayList<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private @Nullable ServerCore core;

  private Iec104Server(List<AddressRange> allowedRanges) throws IOException {
    this.allowedRanges = List.copyOf(allowedRanges);
    selector = Selector.open();
  }

  /**
   * Binds one port on all {@code hosts}. Without {@code allowedRanges}, only loopback may connect.
   */
  public static Iec104Server open(
      List<InetAddress> hosts, int port, List<AddressRange> allowedRanges) throws IOException {
    Iec104Server server = new Iec104Server(allowedRanges);
    for (InetAddress host : hosts) {
      try {
        int boundPort = server.listeners.isEmpty() ? port : server.getPort();
        ServerSocketChannel listener = ServerSocketChannel.open();
        server.listeners.add(listener);
        listener.bind(new InetSocketAddress(host, boundPort)).configureBlocking(false);
      } catch (IOException e) {
        server.close();
        throw new IOException(
            "cannot listen on host=%s, port=%d: %s"
                .formatted(host.getHostAddress(), port, e.getMessage()),
            e);
      }
    }
    return server;
  }

  public int getPort() {
    return listeners.get(0).socket().getLocalPort();
  }

  /**
   * Serves until the thread is interrupted. {@code readyListener} gets the number of common
   * addresses, when the first connection can be accepted.
   */
  public void serveMasters(
      FleetClient fleet, ServerSettings settings, Consumer<String> log, IntConsumer readyListener)
      throws IOException {
    try (ClientFleetPort port = new ClientFleetPort(fleet, this::postTask, this::handleEvent)) {
      core = new ServerCore(settings, port, this::postTask, log, BootClock.getNanos());
      boolean isAccepting = false;
      for (boolean hasWork = false; !Thread.currentThread().isInterrupted(); ) {
        hasWork = runRound(hasWork);
        if (!isAccepting && getCore().hasStarted()) {
          isAccepting = true;
          for (ServerSocketChannel listener : listeners) {
            listener.register(selector, SelectionKey.OP_ACCEPT);
          }
          readyListener.accept(getCore().getStationCount());
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (selector) {
      for (ServerSocketChannel listener : listeners) {
        listener.close();
      }
      for (Peer peer : peers) {
        peer.getChannel().close();
      }
    }
  }

  private ServerCore getCore() {
    return Objects.requireNonNull(core);
  }

  private void handleEvent(FleetEvent event) {
    getCore().handleEvent(event);
  }

  private void postTask(Runnable task) {
    tasks.add(task);
    selector.wakeup();
  }

  private void advanceTime() {
    getCore().advanceTime(BootClock.getNanos(), Instant.now());
  }

  /** Returns whether the next round must not wait. */
  private boolean runRound(boolean hasWork) throws IOException {
    if (hasWork) {
      selector.selectNow();
    } else {
      selector.select(ServerCore.TICK_MILLIS);
    }
    advanceTime();
    for (int count = 0; count < MAX_TASKS_PER_ROUND && !tasks.isEmpty(); count++) {
      tasks.remove().run();
    }
    for (SelectionKey key : selector.selectedKeys()) {
      if (key.attachment() instanceof Peer peer) {
        readInput(peer);
      } else {
        acceptConnection((ServerSocketChannel) key.channel());
      }
    }
    selector.selectedKeys().clear();
    boolean hasMore = !tasks.isEmpty();
    for (Peer peer : peers) {
      hasMore |= writeOutput(peer);
    }
    peers.removeIf(peer -> !peer.getChannel().isOpen());
    return hasMore;
  }

  private void acceptConnection(ServerSocketChannel listener) throws IOException {
    SocketChannel channel = listener.accept();
    if (channel == null) {
      return;
    }
    InetAddress address = channel.socket().getInetAddress();
    String name = "iec104 " + address.getHostAddress().replaceFirst("%.*", "");
    MasterConnection connection = null;
    if (allowedRanges.isEmpty()
        ? address.isLoopbackAddress()
        : allowedRanges.stream().anyMatch(range -> range.containsAddress(address))) {
      connection = getCore().acceptConnection(name);
    } else {
      getCore().logRefusal(name, "--allow does not have this address");
    }
    if (connection == null) {
      channel.close();
      return;
    }
    channel.configureBlocking(false);
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.setOption(StandardSocketOptions.SO_SNDBUF, SEND_BUFFER_BYTES);
    SelectionKey key = channel.register(selector, SelectionKey.OP_READ);
    Peer peer = new Peer(key, connection, ByteBuffer.allocate(MasterConnection.MAX_INPUT_BYTES));
    key.attach(peer);
    peers.add(peer);
  }

  private void readInput(Peer peer) {
    try {
      if (peer.getChannel().read(peer.input()) < 0) {
        peer.connection().close("closed by the master");
      } else {
        advanceTime();
        peer.connection().receiveBytes(peer.input().flip());
        peer.input().compact();
      }
    } catch (IOException e) {
      peer.connection().close(String.valueOf(e.getMessage()));
    }
  }

  /** Returns whether the socket would take more, and the connection has more. */
  private boolean writeOutput(Peer peer) throws IOException {
    MasterConnection connection = peer.connection();
    boolean hasMore = !connection.isClosed() && connection.fillOutput();
    ByteBuffer output = connection.getOutput();
    try {
      if (!connection.isClosed() && output.position() > 0) {
        peer.getChannel().write(output.flip());
        output.compact();
      }
    } catch (IOException e) {
      connection.close(String.valueOf(e.getMessage()));
    }
    if (connection.isClosed()) {
      peer.getChannel().close();
      return false;
    }
    boolean isBlocked = output.position() > 0;
    peer.key().interestOps(SelectionKey.OP_READ | (isBlocked ? SelectionKey.OP_WRITE : 0));
    return hasMore && !isBlocked;
  }
}
