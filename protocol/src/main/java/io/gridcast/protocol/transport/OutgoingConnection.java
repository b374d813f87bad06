package io.gridcast.protocol.transport;

import io.gridcast.base.BootClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One dial, on the handshake thread. It starts an attempt for the host's next address whenever the
 * earlier ones have failed or are slow, and keeps the first that completes its handshake.
 */
final class OutgoingConnection {
  private static final long ATTEMPT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Handshaker handshaker;
  private final Handshaker.Dial dial;
  private final CoreHandle timer;
  private final long deadlineNanos;
  private final Queue<InetAddress> remainingAddresses = new ArrayDeque<>();
  private final Set<Attempt> attempts = new HashSet<>();
  private long nextAttemptNanos;
  private boolean isResolved;

  OutgoingConnection(Handshaker handshaker, Handshaker.Dial dial) {
    this.handshaker = handshaker;
    this.dial = dial;
    timer = handshaker.getLoop().createHandle();
    deadlineNanos = BootClock.getNanos() + dial.timeout().toNanos();
  }

  void start() {
    timer.start(this::startAttempts);
    handshaker
        .getResolver()
        .resolveHost(
            dial.address(),
            addresses -> {
              remainingAddresses.addAll(addresses);
              isResolved = true;
              timer.requestPoll();
            });
  }

  private long startAttempts(long nowNanos) {
    while (!remainingAddresses.isEmpty() && (attempts.isEmpty() || nowNanos >= nextAttemptNanos)) {
      nextAttemptNanos = nowNanos + ATTEMPT_DELAY_NANOS;
      new Attempt().connect(remainingAddresses.remove());
    }
    if (nowNanos >= deadlineNanos || (isResolved && attempts.isEmpty())) {
      closeAttempts();
      handshaker.reportFailure(dial);
    }
    return remainingAddresses.isEmpty() ? deadlineNanos : Math.min(deadlineNanos, nextAttemptNanos);
  }

  private void closeAttempts() {
    timer.close();
    Set.copyOf(attempts).forEach(Attempt::close);
  }

  private final class Attempt implements ChannelHandler {
    private @Nullable SocketChannel socket;
    private @Nullable Handshake handshake;

    @Override
    public void onReady(SelectionKey key) {
      SocketChannel connected = (SocketChannel) key.channel();
      try {
        if (handshake == null) {
          if (!connected.finishConnect()) {
            return;
          }
          // TCP connects a socket to itself when its ephemeral port is the unused target port.
          if (connected.getLocalAddress().equals(connected.getRemoteAddress())) {
            connected.setOption(StandardSocketOptions.SO_LINGER, 0);
            close();
            return;
          }
          handshake = new Handshake(connected, dial.tls().createEngine(true));
          // On a thin link, a second handshake would only slow this one.
          nextAttemptNanos =
              Math.max(nextAttemptNanos, deadlineNanos - dial.timeout().toNanos() / 2);
        }
        if (handshake.advance(key, handshaker.getScratch())) {
          handshaker.handOver(key, handshake.getChannel(), dial.onSuccess());
          attempts.remove(this);
          closeAttempts();
        }
      } catch (IOException e) {
        close();
      }
    }

    void connect(InetAddress host) {
      attempts.add(this);
      try {
        socket = SocketChannel.open();
        Sockets.configure(socket);
        InetAddress source = dial.source();
        if (source != null && host.isLoopbackAddress() && source.getClass() == host.getClass()) {
          socket.bind(new InetSocketAddress(source, 0));
        }
        boolean isConnected = socket.connect(new InetSocketAddress(host, dial.address().getPort()));
        handshaker
            .getLoop()
            .register(socket, isConnected ? SelectionKey.OP_WRITE : SelectionKey.OP_CONNECT, this);
      } catch (IOException | UnsupportedAddressTypeException e) {
        close();
      }
    }

    void close() {
      attempts.remove(this);
      if (socket != null) {
        Sockets.closeQuietly(socket);
      }
      timer.requestPoll();
    }
  }
}
