package io.gridcast.gateway.process;

import io.gridcast.base.BootClock;
import io.gridcast.gateway.OutstationPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The TCP connection to the outstation. Deadlines are on {@link BootClock}. */
final class SocketOutstationPort implements OutstationPort {
  /** The timer of a write's deadline may start this late. */
  private static final long MAX_TIMER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** How long one of a host's addresses may stay silent if another remains. */
  private static final long ADDRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_FAILED_ADDRESS_COUNT = 64;

  /** Looks up a host's addresses, as {@link InetAddress#getAllByName} does. */
  interface Resolver {
    InetAddress[] resolveHost(String host) throws IOException;
  }

  private final InetSocketAddress address;
  private final Resolver resolver;
  private final Selector selector;
  private final Consumer<String> log;
  private @Nullable CompletableFuture<List<InetAddress>> untriedAddresses;
  private @Nullable InetAddress attemptedAddress;

  /** The addresses whose connection opened but never worked, with the latest failure last. */
  private final List<InetAddress> failedAddresses = new ArrayList<>();

  private long attemptStartNanos;
  private @Nullable SocketChannel channel;

  /** A socket that the core does not read must not end the wait. */
  private boolean isReading;

  SocketOutstationPort(
      InetSocketAddress address, Resolver resolver, Selector selector, Consumer<String> log) {
    this.resolver = resolver;
    this.address = address;
    this.selector = selector;
    this.log = log;
  }

  /** Waits for the socket, a wakeup of the selector or the timeout. */
  void waitForInput(long timeoutMillis) throws IOException {
    if (channel != null) {
      int readOperations = isReading ? SelectionKey.OP_READ : 0;
      channel.register(selector, channel.isConnected() ? readOperations : SelectionKey.OP_CONNECT);
    }
    isReading = false;
    selector.select(key -> {}, timeoutMillis);
  }

  @Override
  public void openConnection() {
    untriedAddresses =
        CompletableFuture.supplyAsync(
            this::resolveAddresses,
            task -> {
              Thread thread = new Thread(task, "gateway-resolver");
              thread.setDaemon(true); // A name lookup blocks, and ignores an interrupt.
              thread.start();
            });
  }

  /** Tries the host's addresses in turn. */
  @Override
  public boolean finishConnection() throws IOException {
    if (untriedAddresses == null || !untriedAddresses.isDone()) {
      return false;
    }
    List<InetAddress> addresses = untriedAddresses.join();
    if (channel == null && addresses.isEmpty()) {
      throw new IOException("unknown host");
    }
    try {
      if (channel == null) {
        addresses.sort(Comparator.comparingInt(failedAddresses::indexOf));
        startAttempt(addresses.remove(0));
      }
      if (getChannel().finishConnect()) {
        return true;
      }
      if (!addresses.isEmpty()
          && BootClock.getNanos() - attemptStartNanos >= ADDRESS_TIMEOUT_NANOS) {
        closeChannel();
      }
    } catch (IOException e) {
      if (addresses.isEmpty()) {
        throw e;
      }
      closeChannel();
    }
    return false;
  }

  @Override
  public int readBytes(ByteBuffer target) throws IOException {
    isReading = true;
    return getChannel().read(target);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Neither stage fails.
  public boolean writeFrame(ByteBuffer frame, long deadlineNanos) throws IOException {
    SocketChannel target = getChannel();
    CompletableFuture<Boolean> isLate = new CompletableFuture<>();
    try {
      if (deadlineNanos != Long.MAX_VALUE) {
        // This thread can stall between its check and its write, which the kernel then refuses.
        isLate.thenAccept(late -> handleDeadline(target, late));
        long scheduledAtNanos = BootClock.getNanos();
        if (scheduledAtNanos + MAX_TIMER_DELAY_NANOS >= deadlineNanos) {
          return false;
        }
        isLate.completeOnTimeout(
            true, deadlineNanos - scheduledAtNanos - MAX_TIMER_DELAY_NANOS, TimeUnit.NANOSECONDS);
        if (BootClock.getNanos() - scheduledAtNanos >= MAX_TIMER_DELAY_NANOS) {
          return false;
        }
      }
      target.write(frame);
    } finally {
      isLate.complete(false);
    }
    if (frame.hasRemaining()) {
      throw new IOException("the outstation does not read: the send buffer is full");
    }
    return true;
  }

  @Override
  public void shutDownOutput() throws IOException {
    getChannel().shutdownOutput();
  }

  @Override
  public void recordAddressFailure() {
    failedAddresses.remove(attemptedAddress);
    failedAddresses.add(Objects.requireNonNull(attemptedAddress));
    if (failedAddresses.size() > MAX_FAILED_ADDRESS_COUNT) {
      failedAddresses.remove(0);
    }
  }

  @Override
  public void closeConnection() {
    closeChannel();
    untriedAddresses = null;
  }

  private List<InetAddress> resolveAddresses() {
    try {
      return new ArrayList<>(List.of(resolver.resolveHost(address.getHostString())));
    } catch (IOException e) {
      return new ArrayList<>();
    }
  }

  private void startAttempt(InetAddress hostAddress) throws IOException {
    attemptedAddress = hostAddress;
    attemptStartNanos = BootClock.getNanos();
    channel = SocketChannel.open();
    channel.configureBlocking(false);
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    // Closing then resets the connection, which discards a command that is still unsent.
    channel.setOption(StandardSocketOptions.SO_LINGER, 0);
    try {
      channel.connect(new InetSocketAddress(hostAddress, address.getPort()));
    } catch (UnsupportedAddressTypeException e) {
      throw new IOException("this machine has no IPv6 for address=" + hostAddress, e);
    }
  }

  private void closeChannel() {
    try {
      if (channel != null) {
        channel.close();
        selector.selectNow(); // A registered socket is closed only when its key is deregistered.
      }
    } catch (IOException e) {
      log.accept("cannot close the connection: " + e);
    }
    channel = null;
  }

  /** Unlike a close, a shutdown does not wait for a thread that is inside a write. */
  private void handleDeadline(SocketChannel target, boolean isLate) {
    try {
      if (isLate) {
        target.shutdownOutput();
        log.accept(
            "the write of a command has stalled until its deadline, so the connection is shut down");
      }
    } catch (IOException e) {
      log.accept("cannot shut down the connection: " + e);
    }
  }

  private SocketChannel getChannel() {
    return Objects.requireNonNull(channel);
  }
}
