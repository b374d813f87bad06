package io.gridcast.client.internal.link;

import io.gridcast.protocol.Placement;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.protocol.multiplex.MultiplexScheduler;
import io.gridcast.protocol.multiplex.MultiplexedLink;
import io.gridcast.wormhole.api.Thresholds;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the groups of one identity in one cell a single link to each replica, on which each has a
 * channel. Loop thread only.
 */
public final class SharedLinks {
  private final Network network;
  private final CellPlacement cell;
  private final LongSupplier clock;
  private final MultiplexScheduler scheduler;
  private final List<Connection> connections = new ArrayList<>();
  private long mergedVersion = Placement.NO_VERSION;

  /** {@code slotAddress} is that of endpoint 0. */
  private static final class Connection {
    final int addressIndex;
    final InetSocketAddress slotAddress;
    final MultiplexedLink link;

    /** A core has given up on the link, which may be half dead, so no dial may return to it. */
    boolean isRetired;

    Connection(int addressIndex, InetSocketAddress slotAddress, MultiplexedLink link) {
      this.addressIndex = addressIndex;
      this.slotAddress = slotAddress;
      this.link = link;
    }
  }

  SharedLinks(Network network, CellPlacement cell, LongSupplier clock, Runnable pollRequester) {
    this.network = network;
    this.cell = cell;
    this.clock = clock;
    this.scheduler =
        new MultiplexScheduler(
            network,
            pollRequester,
            closed -> connections.removeIf(other -> other.link.equals(closed)));
    cell.addListener(pollRequester);
  }

  /** {@code pollRequester} runs after each event of the network's links, and each placement. */
  public GroupNetwork createNetwork(List<InetSocketAddress> addresses, Runnable pollRequester) {
    return new GroupNetwork(addresses, pollRequester);
  }

  /** Call it as {@link MultiplexScheduler#serveLinks} says. */
  void serveLinks(long nowNanos) {
    if (mergedVersion != cell.getVersion()) {
      mergedVersion = cell.getVersion();
      closeDuplicates(nowNanos);
    }
    scheduler.serveLinks(nowNanos);
  }

  /** Only a placement shows which ports belong to one replica. The cores redial the kept link. */
  private void closeDuplicates(long nowNanos) {
    connections.sort(Comparator.comparing(connection -> !connection.link.isOpen()));
    for (Connection connection : List.copyOf(connections)) {
      if (!connection.isRetired
          && !connection.equals(findConnection(connection.addressIndex, connection.slotAddress))) {
        connection.link.failLink(nowNanos);
      }
    }
  }

  private @Nullable Connection findConnection(int addressIndex, InetSocketAddress slotAddress) {
    int slot = addressIndex % Thresholds.SLOT_COUNT;
    Placement.Shard shard = cell.findShardAt(slot, slotAddress);
    for (Connection other : connections) {
      if (other.addressIndex == addressIndex
          && !other.isRetired
          && other.link.canOpenChannel()
          && (other.slotAddress.equals(slotAddress)
              || (shard != null && shard.equals(cell.findShardAt(slot, other.slotAddress))))) {
        return other;
      }
    }
    return null;
  }

  /** The network of one group's core. */
  public final class GroupNetwork implements Network, AutoCloseable {
    private final Runnable pollRequester;
    private List<InetSocketAddress> addresses;
    private boolean isClosed;

    private GroupNetwork(List<InetSocketAddress> addresses, Runnable pollRequester) {
      this.addresses = addresses;
      this.pollRequester = pollRequester;
      cell.addListener(pollRequester);
    }

    @Override
    public Link connect(int addressIndex, LinkListener listener) {
      InetSocketAddress slotAddress = addresses.get(addressIndex % Thresholds.SLOT_COUNT);
      Connection connection = findConnection(addressIndex, slotAddress);
      if (connection == null) {
        network.setAddresses(addresses);
        connection =
            new Connection(
                addressIndex,
                slotAddress,
                MultiplexedLink.dialLink(scheduler, addressIndex, clock.getAsLong()));
        connections.add(connection);
      }
      Connection used = connection;
      return used.link.openChannel(new CoreListener(listener), () -> used.isRetired |= !isClosed);
    }

    @Override
    public void setAddresses(List<InetSocketAddress> value) {
      addresses = value;
    }

    @Override
    public void flush() {
      network.flush();
    }

    /** Call it before the core closes its links for good, which says nothing about them. */
    @Override
    public void close() {
      isClosed = true;
      cell.removeListener(pollRequester);
    }

    private final class CoreListener implements LinkListener {
      private final LinkListener target;

      CoreListener(LinkListener target) {
        this.target = target;
      }

      @Override
      public void onOpen(Link link, long nowNanos) {
        pollRequester.run();
        target.onOpen(link, nowNanos);
      }

      @Override
      public void onFrame(Link link, byte[] frame, long nowNanos) {
        pollRequester.run();
        target.onFrame(link, frame, nowNanos);
      }

      @Override
      public void onClose(Link link, long nowNanos) {
        pollRequester.run();
        target.onClose(link, nowNanos);
      }
    }
  }
}
