package io.gridcast.simulator.attack;

import io.gridcast.hostile.HostileReplica;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.storage.transfer.TransferHandler;
import java.util.function.Function;

/** Puts {@code replica} between a simulated incarnation's production code and its ports. */
public record HostileWrapper(HostileReplica replica) implements ReplicaWrapper {
  @Override
  public ReplicaHandler createCore(
      ReplicaSettings settings,
      ReplicaPorts ports,
      Function<ReplicaPorts, ReplicaHandler> factory) {
    return replica.createCore(settings, ports, factory);
  }

  @Override
  public TransferHandler createTransfer(
      StatePorts ports, Function<StatePorts, TransferHandler> factory) {
    return replica.createTransfer(ports, factory);
  }
}
