package io.gridcast.hostile;

import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.storage.transfer.TransferHandler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.function.Function;

/**
 * Turns one incarnation of the product's replica hostile on order, by standing between it and its
 * ports. It has no I/O, thread or clock, so it runs in a process and in the simulator alike.
 */
public final class HostileReplica {
  private final ActionCounters counters = new ActionCounters();
  private volatile AttackOrder order = AttackOrder.NONE;
  private volatile int slot;
  private final HostileTransfer transfer = new HostileTransfer(() -> order, () -> slot, counters);
  private final Collection<SignedRequest> recordedOrders;

  public HostileReplica() {
    this(new ArrayList<>());
  }

  /** Accomplices in several shards share {@code recordedOrders}, if they run on one thread. */
  public HostileReplica(Collection<SignedRequest> recordedOrders) {
    this.recordedOrders = recordedOrders;
  }

  /** Returns the ordering thread's handler. {@code factory} creates the product's core. */
  public ReplicaHandler createCore(
      ReplicaSettings settings,
      ReplicaPorts ports,
      Function<ReplicaPorts, ReplicaHandler> factory) {
    slot = settings.slot();
    return new HostileCore(
        new Attacker(settings, ports, counters, recordedOrders), () -> order, factory);
  }

  /** Returns the transfer thread's handler. {@code factory} creates the product's service. */
  public TransferHandler createTransfer(
      StatePorts ports, Function<StatePorts, TransferHandler> factory) {
    return transfer.wrapHandler(
        factory.apply(
            new StatePorts(
                ports.disk(),
                ports.predecessorDisk(),
                transfer.wrapNetwork(ports.network()),
                ports.workers(),
                ports.readers(),
                ports.wakeOrdering(),
                ports.wakeTransfer(),
                ports.seed())));
  }

  /** Replaces the order, from any thread. Each handler follows it from its next event or poll. */
  public void setOrder(AttackOrder newOrder) {
    order = newOrder;
  }

  public AttackReport createReport(long incarnation) {
    return counters.createReport(incarnation);
  }

  ActionCounters getCounters() {
    return counters;
  }

  HostileTransfer getTransfer() {
    return transfer;
  }
}
