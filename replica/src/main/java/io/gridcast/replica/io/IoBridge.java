package io.gridcast.replica.io;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.wormhole.api.VerificationKey;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The ordering thread's end of the queues to a replica's {@link IoCore}s. */
public final class IoBridge {
  public static final int CORE_COUNT = 2;

  /** A round's time for urgent events, and again for the others, so each gets at most half. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final LongSupplier clock;
  private final List<IoCore> cores = new ArrayList<>();

  /** A link for each undelivered event, in the order of arrival, so that members vote alike. */
  private final ArrayDeque<LinkProxy> deliveries = new ArrayDeque<>();

  /** The links with urgent events, which take turns. */
  private final ArrayDeque<LinkProxy> urgentTurns = new ArrayDeque<>();

  public IoBridge(LongSupplier clock) {
    this.clock = clock;
  }

  /** Returns the core of all connections of {@code remoteKey}, which share that key's limits. */
  public static int getCoreIndex(VerificationKey remoteKey) {
    return Math.floorMod(remoteKey.hashCode(), CORE_COUNT);
  }

  /**
   * Adds the core that serves the accepted links of {@code network}.
   *
   * @param toCore runs a task and then has that core polled; the ordering thread calls it
   * @param toOrdering runs a task and then has {@link #pollHandler} called; the core's thread calls
   *     it
   */
  public IoCore addCore(Network network, Executor toCore, Executor toOrdering) {
    IoCore core = new IoCore(this, network, toCore, toOrdering);
    cores.add(core);
    return core;
  }

  /** Returns {@code network}, with a flush that also covers the accepted links. */
  public Network wrapNetwork(Network network) {
    return new Network() {
      @Override
      public Link connect(int slot, LinkListener listener) {
        return network.connect(slot, listener);
      }

      @Override
      public void restrictHosts(int slotMask) {
        network.restrictHosts(slotMask);
      }

      @Override
      public void setAddresses(List<InetSocketAddress> addresses) {
        network.setAddresses(addresses);
      }

      @Override
      public void flush() {
        publishCommands();
        network.flush();
      }
    };
  }

  /**
   * Gives {@code handler} the links' events and polls it. {@link #publishCommands} must follow.
   *
   * @return when to call it again if nothing happens before
   */
  public long pollHandler(ReplicaHandler handler) {
    for (int index = 0; index < cores.size(); index++) {
      for (List<LinkEvent> batch; (batch = cores.get(index).events.pollBatch()) != null; ) {
        batch.forEach(event -> event.link().addEvent(event));
      }
    }
    long nowNanos = clock.getAsLong();
    for (long endNanos = nowNanos + SLICE_NANOS; !urgentTurns.isEmpty() && nowNanos < endNanos; ) {
      urgentTurns.remove().deliverUrgentEvent(handler, nowNanos);
      nowNanos = clock.getAsLong();
    }
    for (long endNanos = nowNanos + SLICE_NANOS; !deliveries.isEmpty() && nowNanos < endNanos; ) {
      deliveries.remove().deliverEvent(handler, nowNanos);
      nowNanos = clock.getAsLong();
    }
    publishCommands(); // An answer to a ping or a retry must not wait for a poll that blocks.
    long deadlineNanos = handler.poll(nowNanos);
    return deliveries.isEmpty() && urgentTurns.isEmpty() ? deadlineNanos : nowNanos;
  }

  /** Hands the cores what the handler has done with their links. */
  public void publishCommands() {
    for (int index = 0; index < cores.size(); index++) {
      cores.get(index).commands.publishBatch();
    }
  }

  void scheduleUrgentTurn(LinkProxy link) {
    urgentTurns.add(link);
  }

  void scheduleDelivery(LinkProxy link) {
    deliveries.add(link);
  }
}
