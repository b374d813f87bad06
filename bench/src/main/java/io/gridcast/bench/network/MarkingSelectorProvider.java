package io.gridcast.bench.network;

import io.gridcast.bench.BenchException;
import java.io.IOException;
import java.net.ProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.nio.channels.Pipe;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.spi.AbstractSelector;
import java.nio.channels.spi.SelectorProvider;
import java.util.function.Supplier;

/**
 * The JDK's provider, except that the TCP sockets of chosen threads carry a DSCP value. All clients
 * of a generator share one address, and this lets a filter tell them apart without a change to the
 * client library. The launcher installs it for {@code gridcast bench}.
 */
public final class MarkingSelectorProvider extends SelectorProvider {
  private static final ThreadLocal<Integer> DSCP = new InheritableThreadLocal<>();

  private final SelectorProvider delegate;

  public MarkingSelectorProvider() throws ReflectiveOperationException {
    delegate =
        (SelectorProvider)
            Class.forName("sun.nio.ch.DefaultSelectorProvider").getMethod("get").invoke(null);
  }

  /** Marks the sockets of the threads that {@code starter} creates, and of their descendants. */
  static <T> T startMarked(int dscp, Supplier<T> starter) {
    if (!(provider() instanceof MarkingSelectorProvider)) {
      throw new BenchException("partition_clients needs the JVM options of `gridcast bench`");
    }
    DSCP.set(dscp);
    try {
      return starter.get();
    } finally {
      DSCP.remove();
    }
  }

  @Override
  public SocketChannel openSocketChannel() throws IOException {
    SocketChannel channel = delegate.openSocketChannel();
    Integer dscp = DSCP.get();
    return dscp == null ? channel : channel.setOption(StandardSocketOptions.IP_TOS, dscp << 2);
  }

  @Override
  public SocketChannel openSocketChannel(ProtocolFamily family) throws IOException {
    return delegate.openSocketChannel(family);
  }

  @Override
  public ServerSocketChannel openServerSocketChannel() throws IOException {
    return delegate.openServerSocketChannel();
  }

  @Override
  public ServerSocketChannel openServerSocketChannel(ProtocolFamily family) throws IOException {
    return delegate.openServerSocketChannel(family);
  }

  @Override
  public DatagramChannel openDatagramChannel() throws IOException {
    return delegate.openDatagramChannel();
  }

  @Override
  public DatagramChannel openDatagramChannel(ProtocolFamily family) throws IOException {
    return delegate.openDatagramChannel(family);
  }

  @Override
  public Pipe openPipe() throws IOException {
    return delegate.openPipe();
  }

  @Override
  public AbstractSelector openSelector() throws IOException {
    return delegate.openSelector();
  }
}
