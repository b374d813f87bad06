package io.gridcast.gateway.outstation;

import io.gridcast.base.BootClock;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Connects an {@link Outstation} to TCP sockets and the system's clocks, on one thread. */
public final class OutstationServer implements AutoCloseable {
  private static final int POLL_INTERVAL_MILLIS = 20;

  private final Outstation outstation;
  private final Selector selector;
  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private final ByteBuffer input = ByteBuffer.allocate(4096);

  private OutstationServer(Outstation outstation) throws IOException {
    this.outstation = outstation;
    this.selector = Selector.open();
  }

  /**
   * Listens on all of {@code hosts}, with one port for each redundancy group: consecutive ones from
   * {@code firstPort}, or ephemeral ones if that is 0.
   */
  public static OutstationServer open(Outstation outstation, List<InetAddress> hosts, int firstPort)
      throws IOException {
    OutstationServer server = new OutstationServer(outstation);
    try {
      for (int group = 0; group < outstation.getRedundancyGroupCount(); group++) {
        int port = firstPort == 0 ? 0 : firstPort + group;
        for (InetAddress host : hosts) {
          port = server.addListener(new InetSocketAddress(host, port), group);
        }
        server.addresses.add(new InetSocketAddress(hosts.get(0), port));
      }
      return server;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  /** Returns the address of each redundancy group. */
  public List<InetSocketAddress> getAddresses() {
    return List.copyOf(addresses);
  }

  /**
   * Serves until the thread is interrupted. {@code process} is called with the time in milliseconds
   * after each poll, and may change the outstation's points.
   */
  public void serveConnections(LongConsumer process) throws IOException {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        selector.select(POLL_INTERVAL_MILLIS);
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(BootClock.getNanos());
        outstation.setClockOffset(System.currentTimeMillis() - nowMillis);
        for (SelectionKey key : selector.selectedKeys()) {
          if (key.attachment() instanceof OutstationLink link) {
            readInput((SocketChannel) key.channel(), link, nowMillis);
          } else {
            acceptConnection(key, nowMillis);
          }
        }
        selector.selectedKeys().clear();
        process.accept(nowMillis);
        outstation.advanceTime(nowMillis);
        for (SelectionKey key : selector.keys()) {
          if (key.isValid() && key.attachment() instanceof OutstationLink link) {
            writeOutput((SocketChannel) key.channel(), link);
          }
        }
      }
    } catch (ClosedByInterruptException e) {
      // The interrupt is the request to stop.
    }
  }

  @Override
  public void close() throws IOException {
    try (selector) {
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    }
  }

  /** Returns the bound port. */
  private int addListener(InetSocketAddress address, int redundancyGroup) throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open();
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT, redundancyGroup);
    try {
      listener.bind(address);
    } catch (BindException e) {
      throw new IOException(
          "cannot listen on host=%s, port=%d: %s"
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
    return listener.socket().getLocalPort();
  }

  private void acceptConnection(SelectionKey key, long nowMillis) throws IOException {
    SocketChannel channel = ((ServerSocketChannel) key.channel()).accept();
    if (channel != null) {
      OutstationLink link = outstation.acceptConnection((Integer) key.attachment(), nowMillis);
      channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, link);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    }
  }

  private void readInput(SocketChannel channel, OutstationLink link, long nowMillis) {
    try {
      if (channel.read(input.clear()) < 0) {
        outstation.closeLink(link, "closed by the controlling station");
      } else {
        outstation.receiveBytes(link, input.flip(), nowMillis);
      }
    } catch (IOException e) {
      outstation.closeLink(link, String.valueOf(e.getMessage()));
    }
  }

  private void writeOutput(SocketChannel channel, OutstationLink link) throws IOException {
    ByteBuffer output = ByteBuffer.wrap(link.takeOutput());
    try {
      if (output.hasRemaining() && channel.write(output) < output.capacity()) {
        outstation.closeLink(link, "the socket's send buffer is full");
      }
    } catch (IOException e) {
      outstation.closeLink(link, String.valueOf(e.getMessage()));
    }
    if (link.isClosed()) {
      channel.close();
    }
  }
}
