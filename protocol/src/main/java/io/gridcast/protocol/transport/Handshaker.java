package io.gridcast.protocol.transport;

import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The thread that connects, accepts and authenticates sockets for one event loop, so that no
 * handshake and no connection flood takes time from that loop's established links.
 */
final class Handshaker {
  /** Handshakes in progress go before new ones, so a burst of dials does not time them all out. */
  private static final int MAX_DIALS_PER_ROUND = 8;

  /** A request for a connection. Exactly one of its callbacks runs, on the links' loop. */
  record Dial(
      InetSocketAddress address,
      @Nullable InetAddress source,
      TlsContext tls,
      Duration timeout,
      BiConsumer<TlsChannel, VerificationKey> onSuccess,
      Runnable onFailure) {}

  private final EventLoop linkLoop;

  /** With a replica's {@code -XX:ThreadPriorityPolicy=1}, HotSpot maps this priority to nice 4. */
  private final EventLoop loop = EventLoop.start("gridcast-handshake", Thread.MIN_PRIORITY);

  private final ScratchBuffers scratch = new ScratchBuffers();
  private final NameResolver resolver = new NameResolver(loop);
  private final Queue<Dial> queuedDials = new ArrayDeque<>();
  private final AtomicInteger dialCount = new AtomicInteger();
  private final CoreHandle dialHandle = loop.createHandle();

  /** Sockets that no selector holds, which would otherwise leak if a loop ended. */
  private final Set<Closeable> unregisteredSockets = ConcurrentHashMap.newKeySet();

  private final CompletableFuture<Void> cleanup;

  Handshaker(EventLoop linkLoop) {
    this.linkLoop = linkLoop;
    dialHandle.start(this::startDials);
    this.cleanup =
        loop.getTermination()
            .whenComplete(
                (result, failure) -> {
                  unregisteredSockets.forEach(Sockets::closeQuietly);
                  if (failure != null) {
                    linkLoop.execute(
                        () -> {
                          throw new IllegalStateException(
                              "the handshake thread failed: " + failure, failure);
                        });
                  }
                });
  }

  EventLoop getLoop() {
    return loop;
  }

  NameResolver getResolver() {
    return resolver;
  }

  ScratchBuffers getScratch() {
    return scratch;
  }

  /** Returns the number of dials that have not started. Thread-safe. */
  int getDialCount() {
    return dialCount.get();
  }

  void dial(Dial dial) {
    dialCount.incrementAndGet();
    loop.execute(
        () -> {
          queuedDials.add(dial);
          dialHandle.requestPoll();
        });
  }

  /** Runs {@code registration} on {@code target}, and closes the socket if that loop ends first. */
  void transferSocket(Closeable socket, EventLoop target, Runnable registration) {
    unregisteredSockets.add(socket);
    target.execute(
        () -> {
          unregisteredSockets.remove(socket);
          registration.run();
        });
  }

  /** Moves an authenticated channel to the links' loop, where {@code receiver} takes it. */
  void handOver(
      SelectionKey key, TlsChannel channel, BiConsumer<TlsChannel, VerificationKey> receiver)
      throws IOException {
    handOver(key, channel, remoteKey -> linkLoop, receiver);
  }

  /** The same, to the loop that {@code loopSelector} returns for the remote key. */
  void handOver(
      SelectionKey key,
      TlsChannel channel,
      Function<VerificationKey, EventLoop> loopSelector,
      BiConsumer<TlsChannel, VerificationKey> receiver)
      throws IOException {
    VerificationKey remoteKey = TlsContext.getPeerKey(channel.getEngine().getSession());
    key.cancel();
    transferSocket(
        channel.getSocket(),
        loopSelector.apply(remoteKey),
        () -> receiver.accept(channel, remoteKey));
  }

  void reportFailure(Dial dial) {
    linkLoop.execute(dial.onFailure());
  }

  /** Ends the thread and waits until its sockets are closed. */
  void close() {
    loop.close();
    cleanup.exceptionally(failure -> null).join();
  }

  private long startDials(long nowNanos) {
    for (int count = 0; count < MAX_DIALS_PER_ROUND && !queuedDials.isEmpty(); count++) {
      dialCount.decrementAndGet();
      new OutgoingConnection(this, queuedDials.remove()).start();
    }
    return queuedDials.isEmpty() ? Long.MAX_VALUE : nowNanos;
  }
}
