package io.gridcast.protocol.transport;

import io.gridcast.base.BootClock;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The TLS links of one core, which is polled after every round with an event on one of them. Any
 * thread may call the constructor, {@link #listen}, {@link #getSentBytes} and {@link #close}; all
 * else belongs to the loop's thread.
 */
public final class TlsNetwork implements Network, AutoCloseable {
  private static final int LISTEN_BACKLOG = 1024;

  /** Checking is spread over rounds, so that a burst of heartbeats does not delay frames. */
  private static final int MAX_CHECKS_PER_ROUND = 16;

  /** The network that serves an accepted link, and that link's listener. */
  public record Receiver(TlsNetwork network, LinkListener listener) {
    EventLoop getLoop() {
      return network.scheduler.getLoop();
    }

    void acceptLink(TlsChannel channel, VerificationKey remoteKey, Runnable onAuthorized) {
      network.acceptLink(channel, remoteKey, listener, onAuthorized);
    }
  }

  private final CoreHandle core;
  private final TlsContext tls;

  private final TransportLimits limits;
  private final LinkScheduler scheduler;
  private final CoreHandle monitor;
  private final List<Acceptor> acceptors = new CopyOnWriteArrayList<>();
  private final Set<TlsLink> links = new LinkedHashSet<>();
  private final InputBacklog inputBacklog;
  private final int maxUnauthorizedCount;
  private final Queue<TlsLink> uncheckedLinks = new ArrayDeque<>();

  /** Accepted links that await authorization, oldest first, with their deadlines. */
  private final Map<TlsLink, Long> helloDeadlines = new LinkedHashMap<>();

  private volatile long sentBytes;
  private volatile @Nullable InetAddress sourceAddress;
  private List<InetSocketAddress> addresses;
  private boolean closed;

  /**
   * Creates a network in which {@link #connect} reaches {@code addresses}, which are indexed by
   * {@code endpoint * SLOT_COUNT + slot}.
   */
  public TlsNetwork(CoreHandle core, TlsContext tls, List<InetSocketAddress> addresses) {
    this(core, tls, addresses, TransportLimits.DEFAULT);
  }

  public TlsNetwork(
      CoreHandle core, TlsContext tls, List<InetSocketAddress> addresses, TransportLimits limits) {
    this(core, tls, addresses, limits, 1);
  }

  private TlsNetwork(
      CoreHandle core,
      TlsContext tls,
      List<InetSocketAddress> addresses,
      TransportLimits limits,
      int partCount) {
    this.inputBacklog = new InputBacklog(links, InputBacklog.MAX_BYTES / partCount);
    this.maxUnauthorizedCount = limits.maxUnauthenticated() / partCount;
    this.core = core;
    this.tls = tls;
    this.addresses = List.copyOf(addresses);
    this.limits = limits;
    this.scheduler = core.getLoop().getLinkScheduler();
    this.monitor = core.getLoop().createHandle();
    monitor.start(new LinkMonitor());
  }

  /** Returns one of {@code partCount} networks that divide this one's accepted links and limits. */
  public TlsNetwork createPart(CoreHandle partCore, int partCount) {
    return new TlsNetwork(partCore, tls, List.of(), limits, partCount);
  }

  /**
   * Accepts links for {@code listener} on every local address of the host. Resolving it may block.
   *
   * @return the first bound address
   */
  public InetSocketAddress listen(InetSocketAddress address, LinkListener listener)
      throws IOException {
    Receiver receiver = new Receiver(this, listener);
    return listenAndRoute(address, remoteKey -> receiver);
  }

  /** The same, but {@code router} chooses each link's receiver, on any thread. */
  public InetSocketAddress listenAndRoute(
      InetSocketAddress address, Function<VerificationKey, Receiver> router) throws IOException {
    List<ServerSocketChannel> servers = new ArrayList<>();
    try {
      int port = address.getPort();
      for (InetAddress host : HostAddresses.listLocal(address.getHostString())) {
        ServerSocketChannel server = ServerSocketChannel.open();
        servers.add(server);
        server.setOption(StandardSocketOptions.SO_REUSEADDR, true);
        // The host reserves a replica's port with a socket of the same user.
        server.setOption(StandardSocketOptions.SO_REUSEPORT, address.getPort() != 0);
        server.bind(new InetSocketAddress(host, port), LISTEN_BACKLOG);
        server.configureBlocking(false);
        port = server.socket().getLocalPort();
      }
    } catch (IOException e) {
      servers.forEach(Sockets::closeQuietly);
      throw new IOException(
          "cannot listen on "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + e.getMessage(),
          e);
    }
    InetSocketAddress boundAddress = (InetSocketAddress) servers.get(0).getLocalAddress();
    if (boundAddress.getAddress().isLoopbackAddress()) {
      // Otherwise all hosts on loopback dial from one address.
      sourceAddress = boundAddress.getAddress();
    }
    servers.forEach(server -> startAcceptor(server, router));
    return boundAddress;
  }

  private void startAcceptor(
      ServerSocketChannel server, Function<VerificationKey, Receiver> router) {
    Acceptor acceptor = new Acceptor(scheduler.getHandshaker(), server, tls, limits, router);
    acceptors.add(acceptor);
    acceptor.start();
  }

  @Override
  public Link connect(int addressIndex, LinkListener listener) {
    TlsLink link = new TlsLink(this, scheduler, listener);
    if (closed) {
      link.close();
    } else {
      links.add(link);
      scheduler
          .selectDialer()
          .dial(
              new Handshaker.Dial(
                  addresses.get(addressIndex),
                  sourceAddress,
                  tls,
                  limits.handshakeTimeout(),
                  link::open,
                  link::fail));
    }
    return link;
  }

  @Override
  public void setAddresses(List<InetSocketAddress> addresses) {
    this.addresses = List.copyOf(addresses);
  }

  /** An address that several slots share does not identify a host, and stays unrestricted. */
  @Override
  public void restrictHosts(int slotMask) {
    List<String> hosts =
        addresses.stream()
            .limit(Thresholds.SLOT_COUNT)
            .map(InetSocketAddress::getHostString)
            .toList();
    List<InetSocketAddress> restricted = new ArrayList<>();
    for (int slot = 0; slot < hosts.size(); slot++) {
      if ((slotMask & 1 << slot) != 0 && Collections.frequency(hosts, hosts.get(slot)) == 1) {
        restricted.add(addresses.get(slot));
      }
    }
    acceptors.forEach(acceptor -> acceptor.restrictSources(restricted));
  }

  @Override
  public void flush() {
    scheduler.getLoop().flushLinks();
  }

  /** Returns the bytes of TLS records that links have written, handshakes excluded. */
  public long getSentBytes() {
    return sentBytes;
  }

  /** Stops listening and closes every link, without calls of their listeners. */
  @Override
  public void close() {
    scheduler
        .getLoop()
        .dispatch(
            () -> {
              closed = true;
              monitor.close();
              acceptors.forEach(Acceptor::close);
              List.copyOf(links).forEach(TlsLink::close);
            });
  }

  void requestPoll() {
    core.requestPoll();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop's thread writes it.
  void countSentBytes(int byteCount) {
    sentBytes += byteCount;
  }

  /** See {@link InputBacklog#addBytes}. */
  void countInputBytes(int byteCount) {
    inputBacklog.addBytes(byteCount);
  }

  void markAuthorized(TlsLink link) {
    helloDeadlines.remove(link);
  }

  void removeLink(TlsLink link) {
    links.remove(link);
    helloDeadlines.remove(link);
  }

  private void acceptLink(
      TlsChannel channel, VerificationKey remoteKey, LinkListener listener, Runnable onAuthorized) {
    if (closed) {
      Sockets.closeQuietly(channel.getSocket());
      return;
    }
    // The handshake rate is limited, so under a lasting flood the oldest has had seconds.
    if (helloDeadlines.size() >= maxUnauthorizedCount) {
      helloDeadlines.keySet().iterator().next().fail();
    }
    TlsLink link = new TlsLink(this, scheduler, listener);
    link.markAccepted(onAuthorized);
    links.add(link);
    helloDeadlines.put(link, BootClock.getNanos() + limits.helloTimeout().toNanos());
    link.open(channel, remoteKey);
  }

  /** Checks every link once per heartbeat interval. */
  private final class LinkMonitor implements Pollable {
    private final long intervalNanos = limits.heartbeatInterval().toNanos();

    /** The random phase keeps the networks of one loop from all checking in the same round. */
    private long nextIntervalNanos =
        BootClock.getNanos() + ThreadLocalRandom.current().nextLong(intervalNanos);

    @Override
    public long poll(long nowNanos) {
      if (uncheckedLinks.isEmpty() && nowNanos >= nextIntervalNanos) {
        nextIntervalNanos = nowNanos + intervalNanos;
        uncheckedLinks.addAll(links);
      }
      for (int count = 0; count < MAX_CHECKS_PER_ROUND && !uncheckedLinks.isEmpty(); count++) {
        TlsLink link = uncheckedLinks.remove();
        if (helloDeadlines.getOrDefault(link, Long.MAX_VALUE) <= nowNanos) {
          link.fail();
        } else {
          link.checkLiveness(limits.maxSilentIntervals());
        }
      }
      return uncheckedLinks.isEmpty() ? nextIntervalNanos : nowNanos;
    }
  }
}
