package io.gridcast.protocol.transport;

import io.gridcast.base.BootClock;
import io.gridcast.base.TokenBucket;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Accepts and authenticates the connections of one listening socket, on the handshake thread.
 * Accepting is never throttled, since a full backlog drops connections whatever their source. The
 * limits apply afterwards, in an {@link AdmissionTable}.
 */
final class Acceptor implements ChannelHandler {
  private static final int MAX_ACCEPTS_PER_ROUND = 32;
  private static final int MAX_HANDSHAKE_STARTS_PER_ROUND = 4;
  private static final int RESTRICTED_CONNECTIONS_PER_SECOND = 2;
  private static final long ACCEPT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long REFUND_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_REFUNDS_PER_PERIOD = 8192;

  private final Handshaker handshaker;
  private final ServerSocketChannel server;
  private final TlsContext tls;
  private final TransportLimits limits;
  private final Function<VerificationKey, TlsNetwork.Receiver> router;
  private final CoreHandle handle;
  private final TokenBucket handshakeBudget;
  private final AdmissionTable<InetAddress, IncomingConnection> table = new AdmissionTable<>();

  /** Oldest first, and so in the order of their deadlines. */
  private final Set<IncomingConnection> connections = new LinkedHashSet<>();

  private Map<InetAddress, TokenBucket> restrictedSources = Map.of();
  private final Set<VerificationKey> refundedKeys = new HashSet<>();
  private long refundPeriodEndNanos = Long.MIN_VALUE;
  private long resumeAcceptingAtNanos = Long.MIN_VALUE;

  Acceptor(
      Handshaker handshaker,
      ServerSocketChannel server,
      TlsContext tls,
      TransportLimits limits,
      Function<VerificationKey, TlsNetwork.Receiver> router) {
    this.handshaker = handshaker;
    this.server = server;
    this.tls = tls;
    this.limits = limits;
    this.router = router;
    this.handle = handshaker.getLoop().createHandle();
    this.handshakeBudget =
        new TokenBucket(
            limits.handshakesPerSecond(), limits.maxUnauthenticated(), BootClock.getNanos());
  }

  void start() {
    handshaker.transferSocket(
        server,
        handshaker.getLoop(),
        () -> {
          registerServer();
          handle.start(this::poll);
        });
  }

  /** Replaces the hosts whose connections are reset beyond a low rate. Any thread may call it. */
  void restrictSources(List<InetSocketAddress> hosts) {
    handshaker
        .getLoop()
        .execute(
            () -> {
              Map<InetAddress, TokenBucket> budgets = new HashMap<>();
              restrictedSources = budgets;
              for (InetSocketAddress host : hosts) {
                TokenBucket budget =
                    new TokenBucket(RESTRICTED_CONNECTIONS_PER_SECOND, 1, BootClock.getNanos());
                handshaker
                    .getResolver()
                    .resolveHost(
                        host, resolved -> resolved.forEach(source -> budgets.put(source, budget)));
              }
            });
  }

  void close() {
    handshaker
        .getLoop()
        .execute(
            () -> {
              handle.close();
              Sockets.closeQuietly(server);
              List.copyOf(connections).forEach(IncomingConnection::close);
            });
  }

  @Override
  public void onReady(SelectionKey key) {
    handle.requestPoll();
    try {
      for (int count = 0; count < MAX_ACCEPTS_PER_ROUND; count++) {
        SocketChannel socket = server.accept();
        if (socket == null) {
          return;
        }
        addConnection(socket);
      }
    } catch (IOException e) {
      // Usually out of descriptors. The socket stays ready, so retrying at once would spin.
      key.interestOps(0);
      resumeAcceptingAtNanos = BootClock.getNanos() + ACCEPT_RETRY_NANOS;
    }
  }

  private void registerServer() {
    resumeAcceptingAtNanos = Long.MAX_VALUE;
    try {
      handshaker.getLoop().register(server, SelectionKey.OP_ACCEPT, this);
    } catch (ClosedChannelException e) {
      throw new IllegalStateException("the listening socket closed before its acceptor", e);
    }
  }

  private void addConnection(SocketChannel socket) {
    try {
      InetAddress source = ((InetSocketAddress) socket.getRemoteAddress()).getAddress();
      TokenBucket budget = restrictedSources.get(source);
      if (budget != null && !budget.tryTake(1, BootClock.getNanos())) {
        socket.setOption(StandardSocketOptions.SO_LINGER, 0); // A reset leaves no TIME_WAIT.
        socket.close();
        return;
      }
      if (connections.size() >= limits.maxUnauthenticated()) {
        table.selectForEviction().close();
      }
      Sockets.configure(socket);
      IncomingConnection connection = new IncomingConnection(socket, source);
      connections.add(connection);
      table.put(connection.source, connection, AdmissionTable.Stage.SILENT);
    } catch (IOException e) {
      Sockets.closeQuietly(socket);
    }
  }

  private long poll(long nowNanos) {
    if (nowNanos >= resumeAcceptingAtNanos) {
      registerServer();
    }
    for (int count = 0;
        count < MAX_HANDSHAKE_STARTS_PER_ROUND
            && table.hasWaiting()
            && handshakeBudget.tryTake(1, nowNanos);
        count++) {
      table.startNextHandshake().advanceHandshake();
    }
    long deadlineNanos = Math.min(resumeAcceptingAtNanos, closeExpired(nowNanos));
    return table.hasWaiting()
        ? Math.min(deadlineNanos, nowNanos + handshakeBudget.getWaitNanos(1, nowNanos))
        : deadlineNanos;
  }

  /**
   * The rate limits floods. So the first handshake of an authorized key in each period is free, and
   * all clients can reconnect after an outage as fast as this thread works.
   */
  private void refundHandshake(VerificationKey remoteKey) {
    long nowNanos = BootClock.getNanos();
    if (nowNanos >= refundPeriodEndNanos) {
      refundPeriodEndNanos = nowNanos + REFUND_PERIOD_NANOS;
      refundedKeys.clear();
    }
    if (refundedKeys.size() < MAX_REFUNDS_PER_PERIOD && refundedKeys.add(remoteKey)) {
      handshakeBudget.returnTokens(1);
      handle.requestPoll();
    }
  }

  /** Closes the connections that have timed out, and returns the next deadline. */
  private long closeExpired(long nowNanos) {
    while (!connections.isEmpty()) {
      IncomingConnection oldest = connections.iterator().next();
      if (oldest.deadlineNanos > nowNanos) {
        return oldest.deadlineNanos;
      }
      oldest.close();
    }
    return Long.MAX_VALUE;
  }

  private final class IncomingConnection implements ChannelHandler {
    private final SocketChannel socket;
    private final InetAddress source;
    private final SelectionKey key;
    private final long deadlineNanos = BootClock.getNanos() + limits.handshakeTimeout().toNanos();
    private @Nullable Handshake handshake;

    IncomingConnection(SocketChannel socket, InetAddress source) throws IOException {
      this.socket = socket;
      this.source = source;
      this.key = handshaker.getLoop().register(socket, SelectionKey.OP_READ, this);
    }

    @Override
    public void onReady(SelectionKey readyKey) {
      if (handshake != null) {
        advanceHandshake();
      } else {
        key.interestOps(0);
        table.put(source, this, AdmissionTable.Stage.WAITING);
        handle.requestPoll();
      }
    }

    void advanceHandshake() {
      try {
        if (handshake == null) {
          handshake = new Handshake(socket, tls.createEngine(false));
        }
        if (handshake.advance(key, handshaker.getScratch())) {
          handshaker.handOver(
              key,
              handshake.getChannel(),
              remoteKey -> router.apply(remoteKey).getLoop(),
              (channel, remoteKey) ->
                  router
                      .apply(remoteKey)
                      .acceptLink(
                          channel,
                          remoteKey,
                          () -> handshaker.getLoop().execute(() -> refundHandshake(remoteKey))));
          unregister();
        }
      } catch (IOException e) {
        close();
      }
    }

    void close() {
      unregister();
      Sockets.closeQuietly(socket);
    }

    private void unregister() {
      connections.remove(this);
      table.remove(source, this);
    }
  }
}
