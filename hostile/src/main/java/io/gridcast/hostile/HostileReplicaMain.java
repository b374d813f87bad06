package io.gridcast.hostile;

import io.gridcast.protocol.link.Network;
import io.gridcast.replica.ReplicaCore;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.process.ReplicaAssembly;
import io.gridcast.replica.process.ReplicaMain;
import io.gridcast.replica.process.ReplicaProcess;
import io.gridcast.storage.transfer.TransferHandler;

/**
 * The product's replica, wrapped in a {@link HostileReplica} that an {@link OrderChannel} controls.
 */
public final class HostileReplicaMain implements ReplicaAssembly {
  private final ReplicaProcess process;
  private final HostileReplica replica = new HostileReplica();

  private HostileReplicaMain(ReplicaProcess process) {
    this.process = process;
  }

  public static void main(String[] arguments) {
    ReplicaMain.startReplica(arguments, HostileReplicaMain::new);
  }

  /** For a main class that wraps this one. */
  public static ReplicaAssembly createAssembly(ReplicaProcess process) {
    return new HostileReplicaMain(process);
  }

  @Override
  public ReplicaHandler createHandler(
      ReplicaSettings settings, ReplicaPorts ports, Applications applications) {
    Thread watcher = new Thread(new OrderWatcher(process, replica), "order-watcher");
    watcher.setDaemon(true);
    watcher.start();
    return replica.createCore(
        settings, ports, wrappedPorts -> new ReplicaCore(settings, wrappedPorts, applications));
  }

  @Override
  public Network decorateNetwork(Network network) {
    return replica.getTransfer().wrapNetwork(network);
  }

  @Override
  public TransferHandler decorateHandler(TransferHandler handler) {
    return replica.getTransfer().wrapHandler(handler);
  }
}
