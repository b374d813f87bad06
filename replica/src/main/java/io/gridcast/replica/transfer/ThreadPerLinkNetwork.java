package io.gridcast.replica.transfer;

import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import io.gridcast.wormhole.api.BootClock;
import io.gridcast.wormhole.api.VerificationKey;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Gives each outgoing link its own event loop for as long as it is open, because one thread cannot
 * decrypt as fast as a disk writes. Listeners still run on the owner's loop.
 */
final class ThreadPerLinkNetwork implements Network, AutoCloseable {
  /** Beyond this, a link stops reading until the owner has taken its frames. */
  private static final int MAX_UNDELIVERED_BYTES = 1 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 64;

  private final CoreHandle owner;
  private final TlsContext tls;
  private final List<InetSocketAddress> addresses;
  private final Set<EventLoop> linkLoops = ConcurrentHashMap.newKeySet();

  ThreadPerLinkNetwork(CoreHandle owner, TlsContext tls, List<InetSocketAddress> addresses) {
    this.owner = owner;
    this.tls = tls;
    this.addresses = addresses;
  }

  @Override
  public Link connect(int slot, LinkListener listener) {
    ProxyLink link = new ProxyLink(listener);
    linkLoops.add(link.loop);
    link.loop.execute(() -> link.forwarder.connect(slot));
    return link;
  }

  @Override
  public void flush() {
    // Each link's loop writes as soon as it gets a frame.
  }

  @Override
  public void close() {
    linkLoops.forEach(EventLoop::close);
  }

  /** The owner's end of a link. */
  private final class ProxyLink implements Link {
    final EventLoop loop = EventLoop.start("state-link");
    final Forwarder forwarder = new Forwarder(this);
    final LinkListener listener;
    final AtomicInteger queuedBytes = new AtomicInteger();
    volatile VerificationKey remoteKey = VerificationKey.NONE;
    private boolean closed;

    ProxyLink(LinkListener listener) {
      this.listener = listener;
    }

    @Override
    public VerificationKey getRemoteKey() {
      return remoteKey;
    }

    @Override
    public void send(byte[] frame) {
      queuedBytes.addAndGet(frame.length);
      loop.execute(
          () -> {
            forwarder.getLink().send(frame);
            queuedBytes.addAndGet(-frame.length);
          });
    }

    /** Counts only frames that the link's loop has not taken. A request window bounds the rest. */
    @Override
    public int getQueuedBytes() {
      return queuedBytes.get();
    }

    @Override
    public void setMaxFrameBytes(int maxFrameBytes) {
      loop.execute(() -> forwarder.getLink().setMaxFrameBytes(maxFrameBytes));
    }

    /** Frames that are on their way to the owner are still delivered. */
    @Override
    public void setReading(boolean reading) {
      loop.execute(() -> forwarder.setOwnerReading(reading));
    }

    @Override
    public void close() {
      closed = true;
      loop.close();
      linkLoops.remove(loop);
    }

    void postEvent(Runnable event) {
      owner
          .getLoop()
          .execute(
              () -> {
                if (!closed) {
                  event.run();
                  owner.wake();
                }
              });
    }
  }

  /** The end of a link that runs on the link's loop. */
  private final class Forwarder implements LinkListener {
    private final ProxyLink proxy;
    private final AtomicInteger undeliveredBytes = new AtomicInteger();
    private @Nullable Link tlsLink;
    private boolean ownerReading = true;

    Forwarder(ProxyLink proxy) {
      this.proxy = proxy;
    }

    void connect(int slot) {
      tlsLink = new TlsNetwork(proxy.loop.createHandle(), tls, addresses).connect(slot, this);
    }

    Link getLink() {
      return Objects.requireNonNull(tlsLink);
    }

    void setOwnerReading(boolean reading) {
      ownerReading = reading;
      getLink().setReading(reading);
    }

    @Override
    public void onOpen(Link link, long nowNanos) {
      proxy.remoteKey = link.getRemoteKey();
      proxy.postEvent(() -> proxy.listener.onOpen(proxy, BootClock.getNanos()));
    }

    @Override
    public void onFrame(Link link, byte[] frame, long nowNanos) {
      int byteCount = frame.length + FRAME_OVERHEAD_BYTES;
      boolean full = undeliveredBytes.addAndGet(byteCount) > MAX_UNDELIVERED_BYTES;
      if (full) {
        link.setReading(false);
      }
      proxy.postEvent(
          () -> {
            undeliveredBytes.addAndGet(-byteCount);
            if (full) {
              proxy.loop.execute(() -> link.setReading(ownerReading));
            }
            proxy.listener.onFrame(proxy, frame, BootClock.getNanos());
          });
    }

    @Override
    public void onClose(Link link, long nowNanos) {
      proxy.postEvent(
          () -> {
            proxy.close();
            proxy.listener.onClose(proxy, BootClock.getNanos());
          });
    }
  }
}
