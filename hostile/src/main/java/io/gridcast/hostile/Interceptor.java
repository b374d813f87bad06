package io.gridcast.hostile;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Wraps the links of one thread of a replica, so that their frames can be dropped or altered. */
final class Interceptor {
  /** Decides what becomes of the frames. */
  interface Filter {
    /** Returns whether the product gets the frame. */
    boolean allowInput(Connection connection, byte[] frame, long nowNanos);

    /** Sends the product's frame, something else, or nothing. */
    void handleOutput(Connection connection, byte[] frame);

    /** Returns whether it sends all of the product's frames unchanged now. */
    default boolean passesOutput() {
      return false;
    }

    /** Returns whether it ignores all frames now, so that the product may reuse their buffers. */
    default boolean isTransparent() {
      return false;
    }
  }

  private final Filter filter;
  private final ActionCounters counters;
  private final Map<Link, Connection> connections = new LinkedHashMap<>();
  private boolean isPartitioned;

  Interceptor(Filter filter, ActionCounters counters) {
    this.filter = filter;
    this.counters = counters;
  }

  Network wrapNetwork(Network network) {
    return new Network() {
      @Override
      public Link connect(int addressIndex, LinkListener listener) {
        return addConnection(
            network.connect(addressIndex, wrapListener(listener)),
            addressIndex % Thresholds.SLOT_COUNT,
            listener);
      }

      @Override
      public void restrictHosts(int slotMask) {
        network.restrictHosts(slotMask);
      }

      @Override
      public void flush() {
        network.flush();
      }
    };
  }

  LinkListener wrapListener(LinkListener listener) {
    return new LinkListener() {
      @Override
      public void onOpen(Link link, long nowNanos) {
        Connection connection =
            connections.containsKey(link)
                ? connections.get(link)
                : addConnection(link, -1, listener);
        connection.isOpen = true;
        listener.onOpen(connection, nowNanos);
      }

      @Override
      public void onFrame(Link link, byte[] frame, long nowNanos) {
        Connection connection = connections.get(link);
        if (connection != null
            && !dropIfPartitioned(connection)
            && filter.allowInput(connection, frame, nowNanos)
            && connection.isOpen) {
          listener.onFrame(connection, frame, nowNanos);
        }
      }

      @Override
      public byte[] allocateBuffer(int frameBytes) {
        return isTransparent() ? listener.allocateBuffer(frameBytes) : new byte[frameBytes];
      }

      @Override
      public void onBuffer(Link link, byte[] buffer, int frameBytes, long nowNanos) {
        Connection connection = isTransparent() ? connections.get(link) : null;
        if (connection != null) {
          listener.onBuffer(connection, buffer, frameBytes, nowNanos);
        } else {
          onFrame(
              link,
              buffer.length == frameBytes ? buffer : Arrays.copyOf(buffer, frameBytes),
              nowNanos);
        }
      }

      @Override
      public void onClose(Link link, long nowNanos) {
        Connection connection = connections.remove(link);
        if (connection != null) {
          connection.isOpen = false;
          listener.onClose(connection, nowNanos);
        }
      }
    };
  }

  /** A partition leaves links open and silent. When it ends, those that lost a frame are reset. */
  void followOrder(AttackOrder order, long nowNanos) {
    boolean isHealed = isPartitioned && !order.partitioned();
    isPartitioned = order.partitioned();
    if (isHealed || order.isDormant()) {
      for (Connection connection : listConnections()) {
        if (connection.isTampered && connection.isOpen) {
          closeConnection(connection);
          connection.listener.onClose(connection, nowNanos);
        }
      }
    }
  }

  boolean isTransparent() {
    return !isPartitioned && filter.isTransparent();
  }

  boolean passesOutput() {
    return !isPartitioned && filter.passesOutput();
  }

  boolean isPartitioned() {
    return isPartitioned;
  }

  /** Returns a copy of the open connections. */
  List<Connection> listConnections() {
    return connections.values().stream().filter(connection -> connection.isOpen).toList();
  }

  void sendFrame(Connection connection, byte[] frame) {
    filter.handleOutput(connection, frame);
  }

  /** Puts {@code frame} on the wire, unless the replica is partitioned. */
  void transmitFrame(Connection connection, byte[] frame) {
    if (!dropIfPartitioned(connection)) {
      connection.wire.send(frame);
    }
  }

  void closeConnection(Connection connection) {
    connections.remove(connection.wire);
    connection.isOpen = false;
    connection.wire.close();
  }

  private Connection addConnection(Link wire, int slot, LinkListener listener) {
    Connection connection = new Connection(this, wire, slot, listener);
    connections.put(wire, connection);
    return connection;
  }

  private boolean dropIfPartitioned(Connection connection) {
    if (isPartitioned) {
      connection.isTampered = true;
      counters.countDroppedFrame();
    }
    return isPartitioned;
  }
}
