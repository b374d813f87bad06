package io.gridcast.client.internal.link;

import io.gridcast.base.BootClock;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs the {@link SharedLinks} of one identity in one cell over TLS, on one event loop. */
public final class CellTransport implements AutoCloseable {
  /** The groups that use it. Guarded by the {@link ClientRuntime}. */
  public final Set<Integer> groups = new HashSet<>();

  private final GroupAccess firstAccess;
  private final CoreHandle handle;
  private final TlsNetwork network;
  private final CellPlacement placement;
  private final SharedLinks links;

  public CellTransport(EventLoop loop, Identity identity, GroupAccess access) {
    firstAccess = access;
    handle = loop.createHandle();
    network = new TlsNetwork(handle, new TlsContext(identity), List.of());
    placement = new CellPlacement(access.descriptor().authorityKey(), new Ed25519Verifier());
    links = new SharedLinks(network, placement, BootClock::getNanos, handle::wake);
    handle.start(
        nowNanos -> {
          links.serveLinks(nowNanos);
          return Long.MAX_VALUE;
        });
  }

  /** A group's second client gets other links, so that it can overtake the first one's messages. */
  public boolean canServe(GroupAccess access) {
    return access.credential().key().equals(firstAccess.credential().key())
        && access.isInCellOf(firstAccess)
        && !groups.contains(access.getGroup());
  }

  public EventLoop getLoop() {
    return handle.getLoop();
  }

  public CellPlacement getPlacement() {
    return placement;
  }

  public SharedLinks getLinks() {
    return links;
  }

  public long getSentBytes() {
    return network.getSentBytes();
  }

  @Override
  public void close() {
    network.close();
    handle.close();
  }
}
